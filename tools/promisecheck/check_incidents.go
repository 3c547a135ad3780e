package main

import (
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
)

// collectEvidence records when each ledger was first known to hold the evidence. calls are in order of End.
func (c *checker) collectEvidence(calls []call) {
	for index := range calls {
		recorded := &calls[index]
		var accused label.Set
		for _, listed := range recorded.Incidents {
			accused.Add(listed.Accused)
			for ledger := range listed.CommittedBy.Subtract(c.dishonest).All() {
				if _, isKnown := c.detectedAt[ledger]; !isKnown {
					c.detectedAt[ledger] = recorded.End
				}
			}
		}
		if recorded.Kind == callEvidence {
			c.require(accused == c.dishonest || !recorded.IsFinal && accused.IsSubsetOf(c.dishonest), ruleTaint, recorded,
				"there is evidence against %v, expected %v", accused, c.dishonest)
		}
	}
}

func (c *checker) checkTaint(recorded *call, view *message.ReceiptView, origin *output) {
	start, decided := recorded.Start, c.decisions[recorded.OrderID]
	if decided != nil {
		start = decided.submittedAt // An outcome shows the time of the settlement.
	}
	detectedAt, isDetected := c.detectedAt[origin.Controller]
	isDetected = isDetected && detectedAt < start || recorded.IsFinal && (recorded.Kind != callClaims || !c.dishonest.Contains(origin.Controller))
	expected := view.Label.Ledgers().Intersect(c.dishonest)
	c.require(view.TaintedBy == expected || !isDetected && view.TaintedBy.IsSubsetOf(expected), ruleTaint, recorded,
		"receipt %v is tainted by %v, expected %v", origin.ID, view.TaintedBy, expected)
	if decided != nil && isDetected && !expected.IsEmpty() {
		c.require(decided.AllowsTainted, ruleOrderTerms, recorded,
			"order %v saved the tainted receipt %v without allow_tainted", recorded.OrderID, origin.ID)
	}
	c.require(view.Label.DisputedBy.IsEmpty() || origin.reached.Intersects(c.dishonest), ruleNoDispute, recorded,
		"receipt %v is disputed by %v, and reached only honest ledgers", origin.ID, view.Label.DisputedBy)
}

// checkBalances allows a difference only for the kinds that a dishonest ledger can have copied.
func (c *checker) checkBalances(recorded *call) {
	for _, listed := range recorded.Balances {
		c.require(!listed.hasDifference() || listed.Kind != recordedKind && !c.dishonest.IsEmpty(), ruleReconcile, recorded,
			"%s of issuer %d has a difference of %s, expected 0", listed.Kind, listed.Issuer, listed.Difference)
	}
}
