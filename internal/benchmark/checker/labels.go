package checker

import (
	"github.com/tevora-clearing/tessera/internal/benchmark/calllog"
	"github.com/tevora-clearing/tessera/label"
)

// ancestry is the ground truth for one version's label.
type ancestry struct {
	// required holds the ledgers that certainly could have affected the version.
	required label.Set
	// possible adds the destinations of refused orders that may have returned it.
	possible label.Set
	// senders passed the version to its controller. Only a confirmation can drop them.
	senders label.Set
}

func (a *ancestry) addController(ledger label.LedgerID) {
	a.required.Add(ledger)
	a.possible.Add(ledger)
}

func (a *ancestry) addParent(parent *version) {
	a.required = a.required.Union(parent.required)
	a.possible = a.possible.Union(parent.possible)
	a.senders.Add(parent.state.Controller)
}

func (v *version) getAttemptedDestinations() label.Set {
	var destinations label.Set
	for _, attempt := range v.attempts {
		destinations.Add(attempt.order.destination)
	}
	return destinations
}

// newRestoredVersion returns the successor of exported, all of whose attempts were refused.
func newRestoredVersion(exported *version) version {
	restored := version{state: exported.state, order: exported.attempts[0].order}
	restored.addParent(exported)
	destinations := exported.getAttemptedDestinations()
	restored.possible = restored.possible.Union(destinations)
	if destinations.Len() == 1 {
		restored.required = restored.required.Union(destinations)
		restored.senders = destinations
	}
	return restored
}

func convertToSet(ledgers []int) label.Set {
	var set label.Set
	for _, ledger := range ledgers {
		set.Add(label.LedgerID(ledger))
	}
	return set
}

func (c *Checker) checkLabel(at call, view *calllog.Receipt, truth ancestry) {
	graph, removed := convertToSet(view.Ledgers), convertToSet(view.Removed)
	irremovable := label.NewSet(view.Controller)
	for _, share := range view.Backing {
		irremovable.Add(share.Issuer)
	}
	if view.Status == calllog.Active && !view.Confirmed {
		irremovable = irremovable.Union(truth.senders)
	}
	if missing := irremovable.Union(truth.required.Subtract(removed)).Subtract(graph); !missing.IsEmpty() {
		c.reportViolation(CompleteLabels, at, "label %v of receipt %v, version %d, omits ledgers %v", graph, view.ID, view.Version, missing)
	}
	if len(view.Ledgers) != graph.Len() || !graph.Union(removed).IsSubsetOf(truth.possible) {
		c.reportViolation(BoundedLabels, at, "label of receipt %v has entries %v and removed %v, but the receipt reached only ledgers %v",
			view.ID, view.Ledgers, removed, truth.possible)
	}
}

// checkEndorsements checks that a controller's archive accounts for every
// ledger that its earlier answers showed as removed.
func (c *Checker) checkEndorsements(chain *chain) {
	for _, archive := range chain.archiveReads {
		c.result.ArchiveCheckCount++
		for _, read := range chain.reads {
			if read.ledger != archive.ledger || read.end > archive.start {
				continue
			}
			if missing := convertToSet(read.view.Removed).Subtract(convertToSet(archive.view.Removed)); !missing.IsEmpty() {
				c.reportViolation(CompleteLabels, archive.call, "ledger %d has recorded no endorsement that removed ledgers %v from receipt %v",
					read.ledger, missing, chain.id)
				break
			}
		}
	}
}
