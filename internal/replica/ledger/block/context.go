// Package block is what the roles of a ledger share while they execute a block: its state, the
// messages and events that they emit, and its work budget.
package block

import (
	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// Inputs holds the inputs of a block besides its requests and batches.
type Inputs struct {
	Height uint64
	Time   receipt.Timestamp
	// Unresponsive holds the ledgers that have stopped acknowledging their channels.
	Unresponsive label.Set
	// RulesVersion applies from this block on, if it is above the one in effect.
	RulesVersion uint8
	// IsSerial means that the leader has chosen no partitions, however large the block is.
	IsSerial bool
}

// Output receives the effects of a block. It must copy its arguments. The calls can be on any thread.
// They are sequential, except that SendMessage may run concurrently with the other methods.
type Output interface {
	// SendMessage appends a message to the channel to another ledger, which
	// may be missing from the manifest. A client is waiting for an urgent one.
	SendMessage(to label.LedgerID, encoded []byte, urgent bool)
	// EmitEvent appends an encoded message.Event to the block.
	EmitEvent(encoded []byte)
	// AddIndexKey makes the archive find the block under key. Keys may repeat.
	AddIndexKey(key uint64)
}

// Context is the block that a ledger is executing.
type Context struct {
	*state.State
	// PhaseWorkBytes is the budget of each phase.
	PhaseWorkBytes int
	// Block.Unresponsive includes the retired ledgers.
	Block  Inputs
	Output Output
	// OwnerKeys holds the index key of every owner whose feed may have an event of the block.
	OwnerKeys []uint64
	// HasUndecidedOrder is set if the block may have left one of its orders undecided at this source.
	HasUndecidedOrder bool

	phase Phase
	// remainingBytes starts at PhaseWorkBytes, and in a partition at its share of that, initialBytes.
	remainingBytes, initialBytes Budgets
	// prunedDecisionCount counts the decisions of the groups that the block has deleted.
	prunedDecisionCount int
	// localMessages holds the messages to this ledger. Those from nextLocalIndex on are not yet applied.
	localMessages  []localMessage
	nextLocalIndex int

	// Reused buffers. None keeps its contents from one step to the next.
	encodeBuffer []byte
	indexKeys    []uint64
	views        []message.ReceiptView
	digests      transition.DigestQueue
}

// BeginBlock starts the block with inputs.
func (c *Context) BeginBlock(inputs Inputs, output Output) {
	c.RefreshCache()
	c.Block, c.Output, c.OwnerKeys = inputs, output, c.OwnerKeys[:0]
	c.Block.Unresponsive = inputs.Unresponsive.Union(c.Retired)
	c.remainingBytes, c.prunedDecisionCount, c.HasUndecidedOrder = Budgets{c.PhaseWorkBytes, c.PhaseWorkBytes}, 0, false
	c.BeginPhase()
	c.AdvanceChannelClock(c.ID, inputs.Time)
}

// FinishBlock stores what the block has kept in memory.
func (c *Context) FinishBlock() {
	c.FlushChanges(c.Block.Height)
	c.Output = nil
}

// AdvanceChannelClock precedes the messages of a batch.
func (c *Context) AdvanceChannelClock(sender label.LedgerID, sendTime receipt.Timestamp) {
	channel := c.ModifyChannel(sender)
	channel.Clock, channel.AppliedAt = max(channel.Clock, sendTime), c.Block.Time
}

// MaybeChargeFaultyBytes keeps the use of a faulty ledger's quota in replicated state, where it outlasts restarts and leaders.
func (c *Context) MaybeChargeFaultyBytes(sender label.LedgerID, byteCount int) {
	if c.Faulty.Contains(sender) {
		c.AddToLedgerCounter(state.SettingFaultyBytes, sender, byteCount)
	}
}
