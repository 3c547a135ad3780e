package checker

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tevora-clearing/tessera/internal/benchmark/calllog"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// chain is everything that the history says about one receipt ID.
type chain struct {
	id           receipt.ID
	creation     step
	attempts     []step
	reads        []read
	archiveReads []read

	isResolved bool
	// isConsistent is false if the orders imply no single sequence of versions,
	// which has then been reported.
	isConsistent bool
	// versions is indexed by version number.
	versions []version
	// finalStep is the saved merge, split or redeem of the last version, if any.
	finalStep *step
}

// version is the ground truth about one state of a receipt.
type version struct {
	// state has the kind, backing, owner and controller. After a restoration it is that of an earlier version.
	state *calllog.Receipt
	// order produced the version: it was saved, or it was refused and its input restored.
	order *order
	// attempts are the orders that named the version as an input.
	attempts []step
	ancestry
	// phase was entered by the event of order lastEventID.
	phase       eventPhase
	lastEventID receipt.OrderID
}

// resolveChain computes chain.versions, after those of the receipts that it was merged or split from.
func (c *Checker) resolveChain(chain *chain) {
	if chain.isResolved {
		return
	}
	chain.isResolved = true
	if !c.resolveCreation(chain) {
		return
	}
	getVersion := func(attempt step) uint64 { return attempt.item.Inputs[attempt.index].Version }
	slices.SortStableFunc(chain.attempts, func(a, b step) int {
		return cmp.Or(cmp.Compare(getVersion(a), getVersion(b)), cmp.Compare(a.order.start, b.order.start))
	})
	for remaining := chain.attempts; len(remaining) > 0; {
		number, count := getVersion(remaining[0]), 1
		for count < len(remaining) && getVersion(remaining[count]) == number {
			count++
		}
		if !c.applyAttempts(chain, number, remaining[:count]) {
			return
		}
		remaining = remaining[count:]
	}
	chain.isConsistent = true
}

func (c *Checker) resolveCreation(chain *chain) bool {
	creation := chain.creation
	if creation.order == nil {
		c.checkNeverCreated(chain)
		return false
	}
	created := version{state: &creation.item.Outputs[creation.index], order: creation.order}
	for _, input := range creation.item.Inputs {
		parent := c.chainByID[input.ID]
		c.resolveChain(parent)
		if input.Version >= uint64(len(parent.versions)) {
			c.reportViolation(SingleControl, creation.order.call,
				"receipt %v descends from version %d of %v, which no saved order produced", chain.id, input.Version, input.ID)
			return false
		}
		created.addParent(&parent.versions[input.Version])
	}
	c.appendSavedVersion(chain, created, creation.item)
	return true
}

func (c *Checker) checkNeverCreated(chain *chain) {
	for _, attempt := range chain.attempts {
		if attempt.order.outcome == calllog.Saved {
			c.reportViolation(SingleControl, attempt.order.call, "the order consumed receipt %v, which no saved order created", chain.id)
		}
	}
	for _, read := range chain.reads {
		if read.view.Status != calllog.Unknown {
			c.reportViolation(Atomicity, read.call, "receipt %v is %s, but no saved order created it", chain.id, read.view.Status)
		}
	}
}

// applyAttempts extends chain by the effect of all orders on version number.
// It returns false if the later versions cannot be determined.
func (c *Checker) applyAttempts(chain *chain, number uint64, attempts []step) bool {
	var saved *step
	for index, attempt := range attempts {
		switch {
		case attempt.order.outcome == calllog.Pending:
			return false
		case attempt.order.outcome == calllog.Refused:
		case saved != nil:
			c.reportViolation(SingleControl, attempt.order.call, "version %d of receipt %v was already consumed at %s",
				number, chain.id, c.formatLocation(saved.order.call))
			return false
		default:
			saved = &attempts[index]
		}
	}
	if chain.finalStep != nil || number != uint64(len(chain.versions)-1) {
		if saved != nil {
			c.reportViolation(SingleControl, saved.order.call,
				"the order consumed version %d of receipt %v, which no order produced", number, chain.id)
		}
		return saved == nil
	}
	current := &chain.versions[number]
	current.attempts = attempts
	if saved == nil {
		// The restored version exists only if the source had exported. Reads and later orders decide that.
		chain.versions = append(chain.versions, newRestoredVersion(current))
		return true
	}
	if source := saved.item.Inputs[saved.index].Source; source != current.state.Controller {
		c.reportViolation(SingleControl, saved.order.call, "the order consumed receipt %v at ledger %d, but its controller is %d",
			chain.id, source, current.state.Controller)
	}
	return c.applySavedStep(chain, current, saved)
}

func (c *Checker) applySavedStep(chain *chain, current *version, saved *step) bool {
	item := saved.item
	if (item.Type == calllog.Redeem) != (len(item.Outputs) == 0) || (item.Type == calllog.Transfer && item.Outputs[0].ID != chain.id) {
		c.reportViolation(Atomicity, saved.order.call, "the saved %s of receipt %v lacks its output", item.Type, chain.id)
		return false
	}
	if item.Type != calllog.Transfer {
		chain.finalStep = saved
		return true
	}
	next := version{state: &item.Outputs[0], order: saved.order}
	next.addParent(current)
	c.appendSavedVersion(chain, next, item)
	return true
}

// appendSavedVersion checks a saved output of item against the request.
func (c *Checker) appendSavedVersion(chain *chain, next version, item *calllog.Item) {
	output, order := next.state, next.order
	next.addController(order.destination)
	if output.Status != calllog.Active || output.Version != uint64(len(chain.versions)) || output.Controller != order.destination {
		c.reportViolation(SingleControl, order.call,
			"output %v is %s with version %d and controller %d; expected ACTIVE, %d and %d",
			chain.id, output.Status, output.Version, output.Controller, len(chain.versions), order.destination)
	}
	if len(item.Inputs) > 0 && output == &item.Outputs[0] {
		if !slices.EqualFunc(item.Outputs, item.Owners, func(saved calllog.Receipt, owner receipt.PublicKey) bool {
			return saved.Owner == owner && saved.Holder == item.Holder
		}) {
			c.reportViolation(SingleControl, order.call, "the outputs of the %s do not have the requested owners %v and lock", item.Type, item.Owners)
		}
		c.checkConservation(order, item)
	}
	c.checkLabel(order.call, output, next.ancestry)
	chain.versions = append(chain.versions, next)
}

func (c *Checker) checkConservation(order *order, item *calllog.Item) {
	type totalKey struct {
		kind   string
		issuer label.LedgerID
	}
	addState := func(totals map[totalKey]uint64, state *calllog.Receipt) {
		for _, share := range state.Backing {
			totals[totalKey{state.Kind, share.Issuer}] += share.Quantity
		}
	}
	consumed, produced := map[totalKey]uint64{}, map[totalKey]uint64{}
	for _, input := range item.Inputs {
		addState(consumed, c.chainByID[input.ID].versions[input.Version].state)
	}
	for index := range item.Outputs {
		addState(produced, &item.Outputs[index])
	}
	if !maps.Equal(consumed, produced) {
		c.reportViolation(Atomicity, order.call, "the %s of receipt %v does not conserve the quantity of each kind and issuer",
			item.Type, item.Inputs[0].ID)
	}
}
