package main

import (
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// classifyDecision reports whether the statement must include the block that saved decided, and whether it may.
// Both are equal unless that block's time is unknown.
func (c *call) classifyDecision(decided *decision) (mustInclude, mayInclude bool) {
	if decided == nil {
		return false, false
	}
	if decided.blockTime == 0 {
		return false, true
	}
	maxTime := c.AsOf
	if earlier, isEarlier := c.EarlierTimes[decided.Ledger]; isEarlier {
		maxTime = receipt.NewTimestamp(earlier)
	}
	return decided.blockTime <= maxTime, decided.blockTime <= maxTime
}

// classifyOutput reports whether o was certainly live at the statement's time, and whether it possibly was.
func (c *call) classifyOutput(o *output) (mustBeLive, mayBeLive bool) {
	mustBeProduced, mayBeProduced := c.classifyDecision(o.producer)
	mustBeConsumed, mayBeConsumed := c.classifyDecision(o.consumer)
	return mustBeProduced && !mayBeConsumed, mayBeProduced && !mustBeConsumed
}

// checkStatement replays the saved orders up to the statement's time. An incomplete statement may
// list a receipt that a missing destination had settled, and omit any.
func (c *checker) checkStatement(recorded *call) {
	isListed := map[*output]bool{}
	for index := range recorded.States {
		state := &recorded.States[index]
		origin := c.findOutput(state)
		if c.require(origin.matchesState(state) && state.Owner == recorded.Owner, ruleStatement, recorded, "no saved order produced the owner's %+v", *state) {
			c.require(!isListed[origin], ruleStatement, recorded, "receipt %v is listed twice", state.ID)
			isListed[origin] = true
		}
	}
	if !recorded.isComplete() {
		return
	}
	for _, outputs := range c.outputs {
		for _, o := range outputs {
			if mustBeLive, mayBeLive := recorded.classifyOutput(o); o.Owner == recorded.Owner && (mustBeLive || isListed[o]) {
				c.require(isListed[o], ruleStatement, recorded, "version %d of receipt %v was live at %v, and is not listed", o.Version, o.ID, recorded.AsOf)
				c.require(mayBeLive, ruleStatement, recorded, "version %d of receipt %v was not live at %v, and is listed", o.Version, o.ID, recorded.AsOf)
			}
		}
	}
}

func addStock(rows map[label.LedgerID]stockRow, state *receipt.State) {
	for _, share := range state.Backing {
		row := rows[share.Issuer]
		row.Quantity += share.Quantity
		if state.Terms.HasLock() {
			row.Locked += share.Quantity
		}
		if state.Terms.HasFreeze() {
			row.Frozen += share.Quantity
		}
		rows[share.Issuer] = row
	}
}

func (r stockRow) isAtMost(other stockRow) bool {
	return r.Quantity <= other.Quantity && r.Locked <= other.Locked && r.Frozen <= other.Frozen
}

func (c *checker) checkStock(recorded *call) {
	if !recorded.isComplete() {
		return
	}
	minRows, maxRows := map[label.LedgerID]stockRow{}, map[label.LedgerID]stockRow{}
	for _, outputs := range c.outputs {
		for _, o := range outputs {
			mustBeLive, mayBeLive := recorded.classifyOutput(o)
			if mustBeLive && o.Kind == recordedKind {
				addStock(minRows, &o.State)
			}
			if mayBeLive && o.Kind == recordedKind {
				addStock(maxRows, &o.State)
			}
		}
	}
	for issuer := range label.NewRangeSet(label.MaxLedgers).All() {
		if row := recorded.Stock[issuer]; row != (stockRow{}) || maxRows[issuer] != (stockRow{}) {
			c.require(minRows[issuer].isAtMost(row) && row.isAtMost(maxRows[issuer]), ruleStatement, recorded,
				"issuer %d has the stock %+v at %v, expected %+v to %+v", issuer, row, recorded.AsOf, minRows[issuer], maxRows[issuer])
		}
	}
}
