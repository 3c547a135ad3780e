package checker

import (
	"github.com/tevora-clearing/tessera/internal/benchmark/calllog"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
	"math"
)

// order combines the records of one order or issue request.
type order struct {
	call
	id          receipt.OrderID
	destination label.LedgerID
	outcome     string
	// items has, for an issue request, one item without inputs.
	items []calllog.Item
	// visibleAt is the end of the first read that showed the order saved, through any of its receipts.
	visibleAt receipt.Timestamp
}

// step is one item's reference to a receipt: index selects an input of a
// consuming step, or an output of a creating step.
type step struct {
	order *order
	item  *calllog.Item
	index int
}

type read struct {
	call
	ledger  label.LedgerID
	isFinal bool
	view    *calllog.Receipt
}

type fault struct {
	call
	description string
	ledgers     label.Set
}

func (c *Checker) getChain(id receipt.ID) *chain {
	found := c.chainByID[id]
	if found == nil {
		found = &chain{id: id}
		c.chainByID[id] = found
		c.chains = append(c.chains, found)
	}
	return found
}

func (c *Checker) addRecord(at call, record *calllog.Record) {
	switch record.Type {
	case calllog.TypeIssue:
		record.Items = []calllog.Item{{Outputs: record.Receipts}}
		c.addOrder(at, record)
	case calllog.TypeOrder:
		c.addOrder(at, record)
	case calllog.TypeFault:
		c.faults = append(c.faults, fault{call: at, description: record.Reason, ledgers: record.AffectedLedgers})
	case calllog.TypeRead, calllog.TypeEndorsements:
		for index := range record.Receipts {
			added := read{call: at, ledger: record.Ledger, isFinal: record.Final, view: &record.Receipts[index]}
			chain := c.getChain(added.view.ID)
			if record.Type == calllog.TypeEndorsements {
				chain.archiveReads = append(chain.archiveReads, added)
				continue
			}
			chain.reads = append(chain.reads, added)
			c.result.ReadCount++
			if record.Final {
				c.result.FinalReadCount++
			}
		}
	}
}

// addOrder merges the retries of one order: it took effect between the first
// submission and the first final answer.
func (c *Checker) addOrder(at call, record *calllog.Record) {
	added := &order{call: at, id: record.OrderID, destination: record.Ledger, outcome: record.Outcome, items: record.Items, visibleAt: math.MaxInt64}
	if added.outcome == calllog.Shed {
		c.shedOrders = append(c.shedOrders, added)
		return
	}
	known := c.orderByID[added.id]
	if known == nil {
		c.orderByID[added.id] = added
		c.orders = append(c.orders, added)
		return
	}
	start := min(known.start, added.start)
	switch {
	case added.outcome == calllog.Pending:
	case known.outcome == calllog.Pending:
		*known = *added
	case known.outcome != added.outcome:
		c.reportViolation(SingleControl, at, "order %v is %s, but %s at %s",
			added.id, added.outcome, known.outcome, c.formatLocation(known.call))
	default:
		known.end = min(known.end, added.end)
	}
	known.start = start
}

// linkOrders attaches each order to the chains of its inputs and outputs.
func (c *Checker) linkOrders() {
	for _, order := range c.orders {
		switch order.outcome {
		case calllog.Saved:
			c.result.SavedOrderCount++
		case calllog.Refused:
			c.result.RefusedOrderCount++
		default:
			c.reportViolation(Atomicity, order.call, "order %v never got a final outcome", order.id)
		}
		for index := range order.items {
			c.linkItem(order, &order.items[index])
		}
	}
}

func (c *Checker) linkItem(order *order, item *calllog.Item) {
	for index, input := range item.Inputs {
		chain := c.getChain(input.ID)
		chain.attempts = append(chain.attempts, step{order: order, item: item, index: index})
	}
	if order.outcome != calllog.Saved || item.Type == calllog.Transfer {
		return
	}
	for index := range item.Outputs {
		chain := c.getChain(item.Outputs[index].ID)
		if chain.creation.order != nil {
			c.reportViolation(SingleControl, order.call, "receipt %v was already created at %s",
				chain.id, c.formatLocation(chain.creation.order.call))
			continue
		}
		chain.creation = step{order: order, item: item, index: index}
	}
}
