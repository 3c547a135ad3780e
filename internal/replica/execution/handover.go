package execution

import (
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/replica/legacy"
)

// Package legacy executes the blocks of a ledger from an earlier release, up to and including its
// upgrade block, and package ledger all others. The two share the tables whose format is unchanged.

// version1TableNames lists all tables of storage format version 1, in its order.
var version1TableNames = append(legacy.ListVersion1Tables(), "channel/peers", "channel/outbox", "channel/links", "replica.log_bytes")

// RulesVersion returns the version of the rules after the last committed block, or 0 at genesis.
func (e *Engine) RulesVersion() uint8 { return e.committedSummary.RulesVersion }

// NeedsUpgrade reports whether the committed state is that of an earlier release, which Ledger
// cannot read whole. It is safe on any thread.
func (e *Engine) NeedsUpgrade() bool { return e.needsUpgrade.Load() }

// UsesFormatVersion1 reports whether the ledger has yet to execute the block that switches its storage format.
func (e *Engine) UsesFormatVersion1() bool { return legacy.UsesFormatVersion1(e.RulesVersion()) }

func isLegacyBlock(parent *Summary, inputs *Inputs) bool {
	return parent.needsUpgrade() || parent.Header.Height == 0 && inputs.RulesVersion < legacy.UpgradeRulesVersion
}

// executeLegacyBlock gives the frozen rules the encoded inputs, because the live ones decode them differently.
func (e *Engine) executeLegacyBlock(block *consensus.Block, inputs *Inputs) {
	e.prepareBatches(inputs, func() {})
	encoded := legacy.Block{Height: block.Height, Time: block.Time, RulesVersion: inputs.RulesVersion}
	for _, batch := range e.applyDeliveries(inputs) {
		encoded.Batches = append(encoded.Batches, legacy.Batch{Sender: batch.Sender, SendTime: batch.SendTime, SenderHeight: batch.SenderHeight, Encoded: batch.Encoded})
	}
	for index := range inputs.Requests {
		encoded.Requests = append(encoded.Requests, inputs.Requests[index].Encoded)
	}
	encoded.Unresponsive = e.channels.Unresponsive()
	e.executed.OwnerKeys = e.legacy.ExecuteBlock(encoded, e.executed)
	e.tables.InvalidateCaches()
}
