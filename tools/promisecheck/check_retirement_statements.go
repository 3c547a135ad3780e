package main

import (
	"maps"
	"slices"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// statementPhase says how the time of a statement that was read after the retirements relates to them.
type statementPhase string

const (
	phaseBefore statementPhase = "before"
	// phaseDuring follows the last order of a recorded receipt. Only the lots trade.
	phaseDuring statementPhase = "during"
	phaseAfter  statementPhase = "after"
)

// checkRetirementStatements takes all calls, after the replay of the recorded orders.
func (c *checker) checkRetirementStatements(calls []call) {
	orders, byTime := groupLotOrders(calls), map[receipt.Timestamp][]call{}
	for index := range calls {
		recorded := &calls[index]
		if recorded.Phase == "" || !recorded.isComplete() {
			continue
		}
		c.require(recorded.Phase == phaseDuring || recorded.LacksRetired == (recorded.Phase == phaseBefore), ruleStatement, recorded,
			"a statement %s the retirement has LacksRetired %t", recorded.Phase, recorded.LacksRetired)
		switch {
		case recorded.Kind == callStock:
			c.checkStockAtRest(recorded)
		case recorded.Phase == phaseBefore:
			c.checkEarlierShares(recorded)
		default:
			c.checkSharesAtRest(recorded)
			byTime[recorded.AsOf] = append(byTime[recorded.AsOf], *recorded)
		}
	}
	for _, statements := range byTime {
		c.checkLotsCountOnce(orders, statements)
	}
}

func (c *checker) visitFinalOutputs(visit func(*output)) {
	for _, outputs := range c.outputs {
		for _, o := range outputs {
			if o.consumer == nil && o.Kind == recordedKind {
				visit(o)
			}
		}
	}
}

// checkSharesAtRest requires each remaining issuer's metal exactly once, be it stranded or replaced.
func (c *checker) checkSharesAtRest(recorded *call) {
	actual, expected := shares{}, shares{}
	for _, state := range recorded.States {
		if state.Kind == recordedKind {
			actual.addBacking(state.Owner, state.Terms.GetValue(), state.Backing, 1, c.retired)
		}
	}
	c.visitFinalOutputs(func(o *output) {
		if o.Owner == recorded.Owner {
			expected.addBacking(o.Owner, o.Terms.GetValue(), o.Backing, 1, c.retired)
		}
	})
	c.require(maps.Equal(actual, expected), ruleStatement, recorded, "the owner holds %v at %v, %s the retirement, expected %v", actual, recorded.AsOf, recorded.Phase, expected)
}

func (c *checker) checkStockAtRest(recorded *call) {
	expected := map[label.LedgerID]stockRow{}
	c.visitFinalOutputs(func(o *output) { addStock(expected, &o.State) })
	maps.DeleteFunc(expected, func(issuer label.LedgerID, _ stockRow) bool { return c.retired.Contains(issuer) })
	c.require(maps.Equal(recorded.Stock, expected), ruleStatement, recorded, "the stock is %v at %v, expected %v", recorded.Stock, recorded.AsOf, expected)
}

// checkEarlierShares lets a statement omit only the receipts that were at a retired ledger, or in an order to one.
func (c *checker) checkEarlierShares(recorded *call) {
	listedIssuers := map[*output]label.Set{}
	for _, state := range recorded.States {
		outputs := c.outputs[state.ID]
		index := slices.IndexFunc(outputs, func(o *output) bool {
			_, mayBeLive := recorded.classifyOutput(o)
			return mayBeLive && o.Owner == recorded.Owner && !slices.ContainsFunc(state.Backing, func(share receipt.Share) bool { return !slices.Contains(o.Backing, share) })
		})
		if state.Kind == recordedKind && c.require(index >= 0, ruleStatement, recorded, "the owner's %+v was not live at %v", state, recorded.AsOf) {
			c.require(!listedIssuers[outputs[index]].Intersects(state.Backing.Issuers()), ruleStatement, recorded, "receipt %v is listed twice", state.ID)
			listedIssuers[outputs[index]] = listedIssuers[outputs[index]].Union(state.Backing.Issuers())
		}
	}
	isToRetired := func(decided *decision) bool { return decided != nil && c.retired.Contains(decided.Ledger) }
	for id, outputs := range c.outputs {
		for _, o := range outputs {
			mustBeLive, _ := recorded.classifyOutput(o)
			mayBeOmitted := c.retired.Contains(o.Controller) || isToRetired(o.consumer) || slices.ContainsFunc(c.unsaved[id], isToRetired)
			if mustBeLive && o.Owner == recorded.Owner && o.Kind == recordedKind && !mayBeOmitted {
				c.require(!listedIssuers[o].IsEmpty(), ruleStatement, recorded, "version %d of receipt %v was live at %v, and is not listed", o.Version, id, recorded.AsOf)
			}
		}
	}
}

// checkLotsCountOnce takes the statements of one time. They have at most what each lot has issued, and afterwards what its orders have left.
func (c *checker) checkLotsCountOnce(orders map[receipt.OrderID]lotOrder, statements []call) {
	type lotKey struct {
		kind   string
		issuer label.LedgerID
	}
	remainders := map[lotKey]int64{}
	for _, order := range orders {
		if decided, _ := order.findDecision(c.destroyed); decided.Warrant != "" && decided.Status == client.Saved {
			share := decided.Views[0].State.Backing[0]
			remainders[lotKey{decided.getKind(), share.Issuer}] += int64(share.Quantity)
		}
	}
	for index := range statements {
		recorded := &statements[index]
		for _, state := range recorded.States {
			recorded.Views = append(recorded.Views, message.ReceiptView{Status: message.StatusActive, State: state, Confirmed: true})
			for _, share := range state.Backing {
				key := lotKey{state.Kind, share.Issuer}
				if remainder, isLot := remainders[key]; isLot && !c.retired.Contains(share.Issuer) {
					remainders[key] = remainder - int64(share.Quantity)
					c.require(remainders[key] >= 0, ruleStatement, recorded, "the owners hold more of %s at %v than issuer %d has issued", state.Kind, recorded.AsOf, share.Issuer)
				}
			}
		}
	}
	if statements[0].Phase == phaseAfter && len(statements) == ownerCount {
		c.checkLotHoldings(orders, statements)
	}
}
