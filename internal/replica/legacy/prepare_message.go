package legacy

import (
	"sync"

	"github.com/tevora-clearing/tessera/internal/replica/legacy/internal/transition"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
	"github.com/tevora-clearing/tessera/signing"
)

// preparedMessage is a decoded, well-formed message and this ledger's roles in it.
type preparedMessage struct {
	transition.Statement
	encoded []byte
	issuers label.Set
	// isForDestination marks a complete Export or Decline of an order to this ledger.
	isForDestination bool
	// sources is set if isForDestination is.
	sources label.Set
	// An Export may have its outputs at an issuer.
	outputs preparedOutputs
}

// messagePool holds the messages that are decoded outside a batch: held Exports and those to oneself.
var messagePool = sync.Pool{New: func() any { return new(preparedMessage) }}

// parseOwnMessage decodes a message that this ledger has encoded or already accepted.
func (p *preparer) parseOwnMessage(author label.LedgerID, encoded []byte) *preparedMessage {
	m := messagePool.Get().(*preparedMessage)
	checkStoredValue("message", p.parseMessage(m, author, encoded))
	return m
}

func (m *preparedMessage) release() { messagePool.Put(m) }

func (m *preparedMessage) hasInvalidStep() bool {
	for index := range m.Steps {
		if m.Steps[index].Err != nil {
			return true
		}
	}
	return false
}

// parseMessage does everything except signature verification.
func (p *preparer) parseMessage(m *preparedMessage, author label.LedgerID, encoded []byte) error {
	err := m.Parse(p.genesis.Network, author, encoded)
	if err == nil {
		p.assignRoles(m, encoded)
	}
	return err
}

func (p *preparer) assignRoles(m *preparedMessage, encoded []byte) {
	isExport := m.Kind == message.KindExport
	m.encoded, m.issuers = encoded, collectIssuers(m.States)
	m.outputs = nil
	m.isForDestination = (isExport || m.Kind == message.KindDecline) && m.Order.Header.Destination == p.id && m.Order.IsComplete() &&
		(!isExport || (len(m.Labels) == len(m.States) && len(m.States) == countInputs(&m.Order.Order, m.Author)))
	if m.isForDestination {
		m.sources = m.Order.Sources()
	}
}

func countInputs(order *receipt.Order, source label.LedgerID) int {
	count := 0
	for _, input := range order.Inputs {
		if input.Source == source {
			count++
		}
	}
	return count
}

// addExportSignatures adds the owner's signature of each Export step of m that
// carries this issuer's backing to batch.
func (p *preparer) addExportSignatures(batch *signatureBatch, m *preparedMessage, messageIndex int) {
	if m.Kind != message.KindExport || !m.issuers.Contains(p.id) {
		return
	}
	// Per signature of the message: its index in batch.items plus 1.
	itemNumbers := append(make([]int, 0, 4), make([]int, len(m.Signatures))...)
	for stepIndex := range m.Steps {
		step := &m.Steps[stepIndex]
		if step.Err != nil || !step.States[0].Backing.Contains(p.id) {
			continue
		}
		if signed := &m.Signatures[step.SignatureIndex]; itemNumbers[step.SignatureIndex] == 0 {
			batch.items = append(batch.items, signing.Item{PublicKey: signed.Owner, Digest: m.OrderID, Signature: signed.Signature})
			itemNumbers[step.SignatureIndex] = len(batch.items)
		}
		batch.uses = append(batch.uses, signatureUse{itemNumbers[step.SignatureIndex] - 1, messageIndex, stepIndex})
	}
}
