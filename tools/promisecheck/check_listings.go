package main

import (
	"slices"

	"github.com/tevora-clearing/tessera/receipt"
)

// listing is one call of kind callHoldings or callExposure. It is no snapshot,
// so it may show any output that was live at some time during the call.
type listing struct {
	*call
	isListed map[*output]bool
}

// isRequired reports whether o belongs in the listing for as long as it is live.
// An endorsement can remove any ledger from a label but the issuers and the controller.
func (l *listing) isRequired(o *output) bool {
	if l.Kind == callHoldings {
		return o.Owner == l.Owner
	}
	return o.Controller == l.Ledger || o.Backing.Issuers().Contains(l.Ledger)
}

// isCovered reports whether the listing has o or, if o was consumed in time, its successors.
func (l *listing) isCovered(o *output) bool {
	isMissing := func(child *output) bool { return l.isComparable(o, child) && !l.isCovered(child) }
	return l.isListed[o] || !l.isRequired(o) || o.consumer != nil && o.consumer.submittedAt < l.End && !slices.ContainsFunc(o.children, isMissing)
}

// isComparable is false if the list may show parent and child at different moments, and says so. Its word alone does not exempt it.
func (l *listing) isComparable(parent, child *output) bool {
	return !l.IsReadInParts || !l.IsInexact || parent.ID == child.ID
}

func (l *listing) hasListedAncestor(o *output) bool {
	return slices.ContainsFunc(o.parents, func(parent *output) bool {
		return l.isComparable(parent, o) && !parent.isConsumedBefore(l.Start) && (l.isListed[parent] || l.hasListedAncestor(parent))
	})
}

func (c *checker) checkListing(recorded *call) {
	l, isSeen := &listing{recorded, map[*output]bool{}}, map[receipt.ID]bool{}
	for _, view := range recorded.Views {
		state := &view.State
		c.require(!isSeen[state.ID], ruleListing, recorded, "receipt %v is listed twice", state.ID)
		isSeen[state.ID] = true
		origin := c.findOutput(state)
		isProduced := origin != nil && origin.Owner == state.Owner && origin.Controller == state.Controller && origin.producer.submittedAt < recorded.End
		if !c.require(isProduced && view.Status.IsLive(), ruleListing, recorded, "no saved order produced the listed %v %+v", view.Status, *state) {
			continue
		}
		l.isListed[origin] = true
		c.computeAncestry(origin)
		if recorded.Kind == callExposure {
			c.require(origin.getReachedLedgers(view.Status).Contains(recorded.Ledger), ruleListing, recorded, "receipt %v never reached this ledger", state.ID)
		} else if c.require(l.isRequired(origin) && origin.matchesState(state), ruleListing, recorded, "%+v is not a receipt of the owner", *state) {
			c.checkLabel(recorded, &view, origin)
		}
	}
	if !recorded.isComplete() {
		return
	}
	for listed := range l.isListed {
		c.require(!listed.isConsumedBefore(recorded.Start), ruleListing, recorded,
			"version %d of receipt %v was consumed before the call", listed.Version, listed.ID)
		c.require(!l.hasListedAncestor(listed), ruleListing, recorded, "receipt %v is listed beside one of its inputs", listed.ID)
	}
	for _, outputs := range c.outputs {
		for _, o := range outputs {
			if o.producer.End < recorded.Start && !o.isConsumedBefore(recorded.Start) {
				c.require(l.isCovered(o), ruleListing, recorded, "version %d of receipt %v is missing, and so is a successor", o.Version, o.ID)
			}
		}
	}
}
