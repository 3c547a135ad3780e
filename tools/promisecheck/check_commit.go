package main

import (
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// checkCommits checks what each outcome says about registrations, fast orders and cancellations.
func (c *checker) checkCommits(calls []call) {
	firstStarts := map[callKind]map[receipt.OrderID]time.Duration{callSubmit: {}, callCancel: {}}
	for _, recorded := range calls {
		if starts := firstStarts[recorded.Kind]; starts != nil {
			if start, isKnown := starts[recorded.OrderID]; !isKnown || recorded.Start < start {
				starts[recorded.OrderID] = recorded.Start
			}
		}
	}
	for index := range calls {
		recorded := &calls[index]
		submittedAt, isSubmitted := firstStarts[callSubmit][recorded.OrderID]
		if recorded.Status == client.Refused && recorded.Reason == message.ReasonCancelled.String() {
			cancelledAt, isCancelled := firstStarts[callCancel][recorded.OrderID]
			c.require(isCancelled && cancelledAt < recorded.End, ruleCancellation, recorded, "order %v is cancelled, and nobody had asked for that", recorded.OrderID)
		}
		if recorded.Kind == callCancel && (!isSubmitted || recorded.End < submittedAt) {
			c.require(recorded.Status != client.Saved, ruleCancellation, recorded, "order %v is SAVED before its submission", recorded.OrderID)
		}
		if recorded.hasOutcome() && recorded.Status == client.Saved && !recorded.IsRedemption {
			c.checkFastOrder(recorded)
			c.checkRegistrations(recorded, submittedAt >= recorded.Start)
		}
	}
}

func (c *checker) checkFastOrder(saved *call) {
	var expected label.Set
	for _, view := range saved.Views {
		expected = expected.Union(view.Label.Ledgers())
	}
	// A caller that has asked for a fast outcome can also get the safe one.
	c.require(saved.DependsOn.IsEmpty() || saved.AsksFast && saved.DependsOn == expected, ruleFastOrder, saved,
		"order %v depends on %v, expected %v, and only if the caller has asked for it", saved.OrderID, saved.DependsOn, expected)
	if !saved.IsFastMode {
		return
	}
	first := saved.Inputs[0]
	isLocalSplit := len(saved.Inputs) == 1 && saved.Ledger == first.Controller && saved.Owner == first.Owner
	isWhole := saved.listIssuers().Len() == 1 && !slices.ContainsFunc(saved.Inputs, func(input receipt.State) bool {
		return input.Controller != first.Controller || input.Owner != first.Owner
	})
	c.require(isWhole || isLocalSplit, ruleFastOrder, saved, "the fast order %v has several sources, issuers or owners, so it could be undone in part", saved.OrderID)
}

// checkRegistrations takes a SAVED outcome. isFirstSubmission means that the order was not sent before the call.
func (c *checker) checkRegistrations(saved *call, isFirstSubmission bool) {
	if !saved.DependsOn.IsEmpty() {
		return
	}
	required := saved.listIssuers().Subtract(c.dishonest).Subtract(label.NewSet(saved.Ledger))
	if isFirstSubmission && !saved.Stopped.IsEmpty() {
		c.require(!required.Intersects(saved.Stopped), ruleRegistration, saved, "order %v is SAVED, although the ledgers %v were stopped", saved.OrderID, saved.Stopped)
	}
	// These clients keep no proof that could stand for an issuer.
	if saved.Interface == viaSDK && !required.IsEmpty() {
		missing := required.Subtract(c.retired).Subtract(saved.RegisteredBy)
		c.require(missing.IsEmpty() || saved.isPartialSeparation(missing), ruleRegistration, saved,
			"order %v is SAVED with the certificates of %v, expected %v", saved.OrderID, saved.RegisteredBy, required)
	}
}

// isPartialSeparation reports whether c is a fast split by issuer at a retired ledger that
// another issuer than those of missing has registered, and lists none of their outputs.
func (c *call) isPartialSeparation(missing label.Set) bool {
	isMissing := func(view message.ReceiptView) bool { return view.State.Backing.Issuers().IsSubsetOf(missing) }
	return c.Change == changeSeparation && c.IsFastMode && c.IsDestinationRetired && !c.RegisteredBy.IsEmpty() && !slices.ContainsFunc(c.Views, isMissing)
}
