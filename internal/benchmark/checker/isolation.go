package checker

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/tevora-clearing/tessera/internal/benchmark/calllog"
	"github.com/tevora-clearing/tessera/label"
)

// Limits below which a fault gives too small a sample to evaluate progress.
const (
	minIsolationDuration   = 5 * time.Second
	minIsolationOrderCount = 10
)

// recoveryDuration is how long a ledger counts as affected after its fault ends.
const recoveryDuration = 10 * time.Second

// checkIsolation checks that unrelated receipts keep moving: of the orders that
// start in the first half of a fault and involve no affected ledger, most must
// finish before the fault ends.
func (c *Checker) checkIsolation() {
	orders := slices.Concat(c.orders, c.shedOrders)
	slices.SortFunc(orders, func(a, b *order) int { return cmp.Compare(a.start, b.start) })
	for _, current := range c.faults {
		duration := current.end.Sub(current.start)
		if duration < minIsolationDuration {
			continue
		}
		var affected label.Set
		for _, other := range c.faults {
			if other.start <= current.end && other.end.Add(recoveryDuration) >= current.start {
				affected = affected.Union(other.ledgers)
			}
		}
		first := sort.Search(len(orders), func(index int) bool { return orders[index].start >= current.start })
		startedCount, finishedCount := 0, 0
		for _, order := range orders[first:] {
			if order.start > current.start.Add(duration/2) {
				break
			}
			if c.findInvolvedLedgers(order).Intersects(affected) {
				continue
			}
			startedCount++
			if order.outcome != calllog.Pending && order.outcome != calllog.Shed && order.end < current.end {
				finishedCount++
			}
		}
		if startedCount < minIsolationOrderCount {
			continue
		}
		c.result.IsolationCheckCount++
		if 2*finishedCount < startedCount {
			c.reportViolation(Atomicity, current.call, "only %d of %d orders that avoid ledgers %v finished during fault %q",
				finishedCount, startedCount, affected, current.description)
		}
	}
}

// findInvolvedLedgers returns the destination, sources and issuers of order.
func (c *Checker) findInvolvedLedgers(order *order) label.Set {
	involved := label.NewSet(order.destination)
	for _, item := range order.items {
		for _, input := range item.Inputs {
			involved.Add(input.Source)
			if versions := c.getChain(input.ID).versions; len(versions) > 0 {
				for _, share := range versions[0].state.Backing {
					involved.Add(share.Issuer)
				}
			}
		}
	}
	return involved
}
