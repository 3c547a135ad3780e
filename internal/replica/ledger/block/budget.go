package block

import (
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/label"
)

// A small input can release much stored work, such as a ConfirmExport that settles a waiting order. So a
// block's batches, its requests, its timers and its retirements each have a budget. Past it, the work
// that can exceed the size of its input is deferred to the next block.
const (
	// DefaultPhaseWorkBytes counts the events and messages emitted, and the stored orders and steps processed.
	DefaultPhaseWorkBytes = 8 << 20
	// RecordWorkBytes is charged for the table operations of one order or record.
	RecordWorkBytes = 128
)

// Phase is a part of a block that has its own budget.
type Phase uint8

// Partitions interleave the two phases of the inputs.
const (
	MessagePhase Phase = iota
	RequestPhase
	// InputPhaseCount is also the index that each of the later phases uses in turn.
	InputPhaseCount
)

// Budgets holds a number of bytes by Phase.
type Budgets [InputPhaseCount + 1]int

// SelectPhase starts or resumes a phase of the inputs.
func (c *Context) SelectPhase(phase Phase) { c.phase = phase }

// BeginPhase starts a new budget, after the inputs.
func (c *Context) BeginPhase() {
	c.phase, c.remainingBytes[InputPhaseCount] = InputPhaseCount, c.PhaseWorkBytes
}

// ChargeWork counts byteCount toward the budget.
func (c *Context) ChargeWork(byteCount int) { c.remainingBytes[c.phase] -= byteCount }

// GetRemainingBudget returns the bytes that the phase may still use, which can be negative.
func (c *Context) GetRemainingBudget() int { return c.remainingBytes[c.phase] }

// GetRemainingBudgets is GetRemainingBudget for all phases.
func (c *Context) GetRemainingBudgets() Budgets { return c.remainingBytes }

// IsOverBudget reports whether deferrable work must wait for the next block. A partition
// has only a share of the budget, so it leaves that decision to the serial phase.
func (c *Context) IsOverBudget() bool {
	if c.GetRemainingBudget() > 0 {
		return false
	}
	c.RequireSerialPhase()
	return true
}

// DeferWork sets a timer that is already due. It follows all others that are, so a backlog starves none of them.
func (c *Context) DeferWork(kind state.TimerKind, argument []byte) {
	c.Deadlines.AddTimer(c.Block.Time.Add(-state.DeadlineResolution), kind, argument)
}

// DeferStatement is DeferWork for a statement of author. It also delays this ledger's Sealed for author.
func (c *Context) DeferStatement(author label.LedgerID, kind state.TimerKind, argument []byte) {
	c.AddToLedgerCounter(state.SettingDeferredStatements, author, 1)
	c.DeferWork(state.TimerDeferredStatement, append([]byte{byte(author), byte(kind)}, argument...))
}
