package main

import (
	"slices"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/message"
)

// searchedLedgerCount is how many ledgers the documentation says that a search asks at least.
const searchedLedgerCount = 10

// checkOutage checks a call during which some ledgers were known to be stopped.
func (c *checker) checkOutage(recorded *call) {
	hasLiveView := slices.ContainsFunc(recorded.Views, func(view message.ReceiptView) bool { return view.Status.IsLive() })
	if recorded.MustSucceed {
		hasSucceeded := hasLiveView && (recorded.Kind != callSubmit || recorded.Status == client.Saved)
		if recorded.Kind == callCancel {
			hasSucceeded = recorded.Status == client.Refused
		}
		c.require(hasSucceeded && recorded.Error == "",
			ruleIsolation, recorded, "the call failed while only the unrelated ledgers %v were stopped: %s %s", recorded.Stopped, recorded.Reason, recorded.Error)
	}
	if len(recorded.Views) == 0 {
		return
	}
	if !recorded.Stopped.IsEmpty() && (recorded.Kind == callFind || recorded.Kind == callHoldings) {
		unaskedCount := 0
		if recorded.Kind == callFind {
			unaskedCount = max(c.ledgerCount-searchedLedgerCount, 0)
		}
		c.require(recorded.Stopped.Subtract(recorded.Unavailable).Len() <= unaskedCount, ruleUnverified, recorded,
			"unavailable ledgers are %v, expected all but %d of %v", recorded.Unavailable, unaskedCount, recorded.Stopped)
	}
	if recorded.Kind == callFind {
		c.checkControllerMark(recorded, &recorded.Views[0])
	}
	if recorded.HasOneRunningLedger && hasLiveView && slices.Contains([]callKind{callRead, callFind, callHoldings, callProof}, recorded.Kind) {
		c.require(recorded.IsTaintUnverified, ruleUnverified, recorded, "the taint counts as verified, although only the controller was running")
	}
}

// checkControllerMark checks controller_unverified of a search that has found view.
func (c *checker) checkControllerMark(recorded *call, view *message.ReceiptView) {
	if home := view.State.ID.GetHome(); view.Status.IsLive() && recorded.Stopped.Contains(home) {
		c.require(recorded.IsControllerUnverified, ruleUnverified, recorded, "the controller counts as verified, although the receipt's home %d was stopped", home)
	}
	if recorded.IsControllerUnverified && recorded.Unavailable.IsEmpty() {
		// A fault can delay the registration of a confirmed record. None is delayed in the final phase.
		c.require(view.Status == message.StatusActive && view.Confirmed && !recorded.IsFinal, ruleUnverified, recorded,
			"the controller of the %v record is unverified, although every ledger has answered", view.Status)
	}
}
