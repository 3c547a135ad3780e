package ledger

import (
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// missedDisputeDuration outlasts the disputes of a forgery that visits every fast destination in turn.
const missedDisputeDuration = BacklogTimeout

// recordMissedDispute takes a Dispute whose receipt has been split or exported. Among
// fast destinations, a forgery could otherwise move ahead of each one.
func (l *Ledger) recordMissedDispute(issuer label.LedgerID) {
	if l.rulesVersion >= rulesVersion3 {
		endTime := int(l.block.Time.Add(missedDisputeDuration))
		l.addToLedgerCounter(settingMissedDisputes, issuer, endTime-l.getLedgerCounter(settingMissedDisputes, issuer))
	}
}

// hasMissedDispute reports whether an order must wait for one of pendingIssuers, because its
// last Dispute may concern this input. One that has already disputed the input, or is down, delays nothing.
func (l *Ledger) hasMissedDispute(pendingIssuers, disputedBy label.Set) bool {
	for issuer := range pendingIssuers.Subtract(disputedBy).Subtract(l.block.Unresponsive).All() {
		if l.block.Time < receipt.Timestamp(l.getLedgerCounter(settingMissedDisputes, issuer)) {
			return true
		}
	}
	return false
}

// separatesIssuers reports whether each output of an input has fewer issuers, which a forgery cannot repeat for long.
func (s *settlement) separatesIssuers(inputIndex int) bool {
	input, issuers := &s.inputs[inputIndex], s.transits[inputIndex].issuers
	for outputIndex := range input.OutputCount {
		if issuers.IsSubsetOf(s.records[input.FirstOutput+outputIndex].state.Backing.Issuers()) {
			return false
		}
	}
	return true
}
