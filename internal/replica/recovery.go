package replica

// recoveryStatus is what the log last said about the replica's recovery.
type recoveryStatus struct {
	cause       error
	lacksQuorum bool
}

// advanceRecovery gives a pending adoption the answers of other ledgers, and logs each change of the recovery.
func (r *Replica) advanceRecovery() {
	if r.core.IsAdoptionPending() {
		r.core.SetSilentLedgers(r.detection.gossip.ListUnansweredLedgers())
	}
	status := recoveryStatus{r.core.RecoveryCause(), r.core.LacksProvenQuorum()}
	if status == r.loggedRecovery {
		return
	}
	r.loggedRecovery = status
	if status == (recoveryStatus{}) {
		r.logger.Info("recovery has ended", "height", r.committed.Header.Height)
		return
	}
	r.logger.Warn("waiting for the ledger's latest state", "cause", r.core.CheckReady())
}
