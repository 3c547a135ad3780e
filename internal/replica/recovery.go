package replica

import (
	"errors"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
)

var errBlocksSkipped = errors.New("the replica skipped blocks by installing a snapshot")

// recoveryStatus is what the log last said about the replica's recovery.
type recoveryStatus struct {
	cause       error
	lacksQuorum bool
}

// advanceRecovery gives a pending adoption the answers of other ledgers, and logs each change of the recovery.
func (r *Replica) advanceRecovery() {
	if r.core.IsAdoptionPending() {
		r.core.SetSilentLedgers(r.detector.PollUnansweredLedgers(r.core.LastVotedHeight()))
	}
	status := recoveryStatus{r.core.RecoveryCause(), r.core.LacksProvenQuorum()}
	if status == r.loggedRecovery {
		return
	}
	r.loggedRecovery = status
	if status == (recoveryStatus{}) {
		r.loop.Logger().Info("recovery has ended", "height", r.engine.CommittedHeight())
		return
	}
	r.loop.Logger().Warn("waiting for the ledger's latest state", "cause", r.core.CheckReady())
}

// advanceRepair replaces Advance during a repair of the log.
func (r *Replica) advanceRepair() clock.Instant {
	isComplete := r.repair.ContinueReplay()
	if isComplete {
		r.repair, r.repairSnapshotCount = nil, r.core.Counters().SnapshotsInstalled
		r.loop.Logger().Info("repaired the log", "height", r.engine.CommittedHeight())
		r.loop.Halt(r.startConsensus(r.store))
	}
	if isComplete || r.loop.Err() != nil {
		return r.loop.Now()
	}
	r.flushResponses()
	return r.repair.FetchMissing()
}

// prepareSnapshotInstall takes the log and the tables from consensus.
func (r *Replica) prepareSnapshotInstall() {
	r.core.FinishStages()
	r.core.RevertExecution()
}

// adoptSnapshot continues from a snapshot of the peers, which has replaced the state.
func (r *Replica) adoptSnapshot() {
	r.adoptState(nil)
	r.watches.FailAll(errBlocksSkipped)
	r.core.InstallSnapshot(r.loop.Reading(), r.engine.Committed())
	r.pool.RemoveDecided()
	r.detector.HandleSnapshot()
}
