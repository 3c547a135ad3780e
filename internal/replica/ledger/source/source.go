// Package source has the rules of a ledger as the controller of its receipts: it exports them, restores
// those that come back, and records their confirmations and endorsements.
package source

import (
	"github.com/tevora-clearing/tessera/internal/replica/ledger/block"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/faults"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// Exports answers reads of a source's open orders.
type Exports struct {
	shared *state.State
}

// NewExports returns the Exports in shared.
func NewExports(shared *state.State) *Exports { return &Exports{shared} }

// Rules executes the source's part of a block.
type Rules struct {
	*block.Context
	held     *block.HeldStatements
	disputes *faults.Rules
	// afterClose is called once an order's inputs are no longer OUTGOING.
	afterClose func(*receipt.OrderID)

	// Reused buffers. None keeps its contents from one step to the next.
	request      message.Request
	record       state.Record
	inputs       []state.Record
	states       []receipt.State
	labels       []label.Label
	versions     []message.ReceiptVersion
	encodedOrder []byte
	valueBuffer  []byte
}

// NewRules returns the rules that execute in context.
func NewRules(context *block.Context, held *block.HeldStatements, disputes *faults.Rules, afterClose func(*receipt.OrderID)) *Rules {
	return &Rules{Context: context, held: held, disputes: disputes, afterClose: afterClose}
}
