package main

import (
	"slices"

	"github.com/tevora-clearing/tessera/client"
)

// checkOldDisks checks a call to a ledger that had replicas on old disks from before the call until after it.
func (c *checker) checkOldDisks(recorded *call) {
	if recorded.OldDiskCount > 1 {
		c.require(recorded.Status == client.Pending && len(recorded.Views) == 0, ruleOldDisk, recorded,
			"the ledger answered with %d old disks, expected it to wait for its operator", recorded.OldDiskCount)
	} else if recorded.OldDiskCount == 1 && recorded.Kind == callClaims {
		c.require(len(recorded.Views) > 0, ruleOldDisk, recorded, "the ledger did not answer with one old disk: %s", recorded.Error)
	}
}

// isCompacted reports whether no log had the block of decided when the final phase began.
func (c *checker) isCompacted(decided *decision) bool {
	return decided.height > 0 && decided.height < c.logStarts[decided.Ledger]
}

// checkArchive requires that a network without a retention size still serves everything in the final phase.
func (c *checker) checkArchive(recorded *call) {
	if !c.keepsAllHistory || !recorded.IsFinal || !slices.Contains([]callKind{callStatus, callHistory, callFeed, callPayment}, recorded.Kind) {
		return
	}
	c.require(!recorded.IsPruned, ruleRetention, recorded, "the answer is pruned, although the network has no retention size: %s", recorded.Error)
	decided := c.decisions[recorded.OrderID]
	if decided != nil && c.isCompacted(decided) {
		c.require(recorded.Status == client.Saved, ruleCompaction, recorded,
			"order %v of the compacted block %d is %v, expected SAVED", recorded.OrderID, decided.height, recorded.Status)
	}
}

// selectEventRule returns the rule that recorded breaks if it omits the event that created o.
func (c *checker) selectEventRule(general rule, recorded *call, o *output) rule {
	if recorded.IsFinal && c.isCompacted(o.producer) {
		return ruleCompaction
	}
	return general
}
