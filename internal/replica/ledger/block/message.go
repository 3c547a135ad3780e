package block

import (
	"sync"

	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// Message is a decoded, well-formed message. Execution hashes as little as it can, so a
// statement has its Steps only after EnsureSteps, and their digests only after EnsureDigests.
type Message struct {
	transition.Statement
	Encoded []byte
	// Issuers are those of States.
	Issuers label.Set
	// SenderHeight is the height of the author's block that certified the message.
	SenderHeight uint64
	// UnsignedSteps holds the indexes of the steps of an Export that have an invalid signature.
	UnsignedSteps []int
	// PrecedesConfirmation means that the next message of the author is the ConfirmExport of this Export's order.
	PrecedesConfirmation bool

	hasSteps, hasDigests bool
}

// messagePool holds the messages that are decoded outside a batch.
var messagePool = sync.Pool{New: func() any { return new(Message) }}

// NewMessage is Message.Load into recycled memory. The caller calls Release.
func NewMessage(author label.LedgerID, senderHeight uint64, orderID *receipt.OrderID, encoded []byte) *Message {
	m := messagePool.Get().(*Message)
	m.Load(author, senderHeight, orderID, encoded)
	return m
}

// Release recycles a result of NewMessage.
func (m *Message) Release() { messagePool.Put(m) }

// Load decodes a message that this ledger has encoded or validated, and that is about orderID. m aliases encoded.
func (m *Message) Load(author label.LedgerID, senderHeight uint64, orderID *receipt.OrderID, encoded []byte) {
	state.CheckStoredValue("message", m.Reload(author, encoded, *orderID))
	m.Encoded, m.Issuers, m.SenderHeight, m.UnsignedSteps = encoded, CollectIssuers(m.States), senderHeight, nil
	m.PrecedesConfirmation, m.hasSteps, m.hasDigests = false, false, false
}

// EnsureSteps sets Steps, except for their digests and the outputs of a Restore.
func (m *Message) EnsureSteps() {
	if m.hasSteps {
		return
	}
	m.hasSteps = true
	m.BuildSteps()
	for _, index := range m.UnsignedSteps {
		m.Steps[index].Err = transition.ErrInvalidStatement
	}
}

// EnsureDigests completes Steps, and the digests of the order's inputs.
func (m *Message) EnsureDigests() {
	m.EnsureSteps()
	if !m.hasDigests {
		m.hasDigests = true
		m.HashSteps()
	}
}

// CollectIssuers returns the issuers of states.
func CollectIssuers(states []receipt.State) (issuers label.Set) {
	for index := range states {
		for _, share := range states[index].Backing {
			issuers.Add(share.Issuer)
		}
	}
	return issuers
}

// CountInputs returns the number of the inputs of order that are at source.
func CountInputs(order *receipt.Order, source label.LedgerID) (count int) {
	for _, input := range order.Inputs {
		if input.Source == source {
			count++
		}
	}
	return count
}
