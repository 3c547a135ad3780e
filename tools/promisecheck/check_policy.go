package main

import (
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// collectPolicies requires that the saved changes of each ledger have consecutive versions. calls are in order of End.
func (c *checker) collectPolicies(calls []call) {
	for index := range calls {
		change := &calls[index]
		if change.Kind != callSetPolicy {
			continue
		}
		c.require(change.Status != client.Pending, ruleProgress, change, "policy version %d is still PENDING: %s", change.Policy.Version, change.Error)
		if change.Status == client.Saved {
			c.policyChanges[change.Ledger] = append(c.policyChanges[change.Ledger], change)
			expected := uint64(len(c.policyChanges[change.Ledger]))
			c.require(change.Policy.Version == expected, rulePolicy, change, "saved policy version is %d, expected %d", change.Policy.Version, expected)
		}
	}
}

// listPossiblePolicies returns each policy that ledger can have had at some time from start to end.
func (c *checker) listPossiblePolicies(ledger label.LedgerID, start, end time.Duration) []message.Policy {
	possible := []message.Policy{c.initialPolicy}
	for _, change := range c.policyChanges[ledger] {
		if change.End < start {
			possible = possible[:0]
		}
		if change.Start < end {
			possible = append(possible, change.Policy)
		}
	}
	return possible
}

func (c *checker) checkPolicyRead(recorded *call) {
	if recorded.Error == "" {
		possible := c.listPossiblePolicies(recorded.Ledger, recorded.Start, recorded.End)
		c.require(slices.Contains(possible, recorded.Policy), rulePolicy, recorded, "policy is %+v, expected one of %+v", recorded.Policy, possible)
	}
}

// isUnderRequireConfirmed reports whether each policy that the destination can have applied exempts no input of decided.
func (c *checker) isUnderRequireConfirmed(decided *decision) bool {
	for _, policy := range c.listPossiblePolicies(decided.Ledger, decided.submittedAt, decided.End) {
		if !policy.RequireConfirmed || slices.ContainsFunc(decided.Inputs, func(input receipt.State) bool {
			return input.Controller == decided.Ledger || policy.AcceptedSources.Contains(input.Controller)
		}) {
			return false
		}
	}
	return true
}
