package ledger

import (
	"fmt"
	"sync"

	"github.com/tevora-clearing/tessera/internal/signature"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// PreparedBatch is one channel batch, decoded and ready for ExecuteBlock.
type PreparedBatch struct {
	Sender   label.LedgerID
	SendTime receipt.Timestamp
	// SenderHeight is the height of the sender's header that certified the batch.
	SenderHeight uint64
	// Encoded holds the batch's messages. They must not change until Release.
	Encoded [][]byte

	messages []*preparedMessage
}

// Release recycles the batch's memory. It is optional, and must be called at
// most once among all copies of b, none of which may be used afterwards.
func (b *PreparedBatch) Release() {
	for _, prepared := range b.messages {
		prepared.release()
	}
	b.messages = nil
}

// preparedMessage is a message with everything that can be computed without state.
type preparedMessage struct {
	message.Statement
	encoded []byte
	// err means that the whole message is ignored.
	err error
	// isInvalid marks a statement that, or a step of which, is invalid in itself.
	isInvalid bool
	issuers   label.Set
	// isForDestination marks a well-formed Export or Decline of an order to this ledger.
	isForDestination bool
	sources          label.Set
	// outputs is set for such an Export from the order's only source.
	outputs orderOutputs
}

// maxRecycledSize is the encoded size above which decoded buffers are too large to keep.
const maxRecycledSize = 4 << 10

// Statements have their own pool, because only they grow the nested slices.
var statementPool, noticePool sync.Pool

func selectMessagePool(encoded []byte) *sync.Pool {
	if message.PeekKind(encoded).IsStatement() {
		return &statementPool
	}
	return &noticePool
}

func (m *preparedMessage) release() {
	if encoded := m.encoded; len(encoded) <= maxRecycledSize {
		m.encoded, m.Payload = nil, nil
		selectMessagePool(encoded).Put(m)
	}
}

// PrepareBatches decodes the Encoded messages of each batch, whose exported
// fields the caller has set, and verifies all their signatures in one call.
// Replay must call it too: an invalid signature changes what a block does.
func (p *preparer) PrepareBatches(batches []PreparedBatch) {
	messageCount := 0
	for index := range batches {
		messageCount += len(batches[index].Encoded)
	}
	messages := make([]*preparedMessage, 0, messageCount)
	for index := range batches {
		batch, start := &batches[index], len(messages)
		for _, encoded := range batch.Encoded {
			messages = append(messages, p.prepareMessage(batch.Sender, encoded))
		}
		batch.messages = messages[start:]
	}
	p.verifyExportSignatures(messages)
}

// prepareMessage does everything except signature verification.
func (p *preparer) prepareMessage(sender label.LedgerID, encoded []byte) *preparedMessage {
	m, isRecycled := selectMessagePool(encoded).Get().(*preparedMessage)
	if !isRecycled {
		m = new(preparedMessage)
	}
	m.encoded, m.issuers, m.isForDestination = encoded, label.Set{}, false
	m.err = m.Parse(p.genesis.Network, sender, encoded)
	if m.isInvalid = m.err != nil && m.Kind.IsStatement(); m.err != nil {
		return m
	}
	for index := range m.Steps {
		m.isInvalid = m.isInvalid || m.Steps[index].Err != nil
	}
	m.issuers = collectIssuers(m.States)
	isExport := m.Kind == message.KindExport
	if (!isExport && m.Kind != message.KindDecline) || m.Order.Header.Destination != p.id || !m.Order.IsComplete() {
		return m
	}
	m.sources = m.Order.Sources()
	m.isForDestination = !isExport || (len(m.Labels) == len(m.States) && len(m.States) == countInputs(&m.Order.Order, sender))
	if isExport && m.isForDestination && m.sources.Len() == 1 {
		m.outputs.applyOrder(m.OrderID, &m.Order.Order, m.States)
	}
	return m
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

// verifyExportSignatures invalidates each Export step that carries this
// issuer's backing and has an invalid owner signature.
func (p *preparer) verifyExportSignatures(messages []*preparedMessage) {
	batch := newSignatureBatch()
	defer batch.release()
	var itemIndexes []int // per signature of the message: its index in batch.items plus 1
	for messageIndex, m := range messages {
		if m.Kind != message.KindExport || !m.issuers.Contains(p.id) {
			continue
		}
		itemIndexes = append(itemIndexes[:0], make([]int, len(m.Signatures))...)
		for stepIndex := range m.Steps {
			step := &m.Steps[stepIndex]
			if step.Err != nil || !step.States[0].Backing.Contains(p.id) {
				continue
			}
			if signed := &m.Signatures[step.SignatureIndex]; itemIndexes[step.SignatureIndex] == 0 {
				batch.items = append(batch.items, signature.Item{PublicKey: signed.Owner, Digest: m.OrderID, Signature: signed.Signature})
				itemIndexes[step.SignatureIndex] = len(batch.items)
			}
			batch.uses = append(batch.uses, signatureUse{itemIndexes[step.SignatureIndex] - 1, messageIndex, stepIndex})
		}
	}
	for _, use := range batch.findInvalidUses(p.verifier) {
		m := messages[use.inputIndex]
		m.isInvalid = true
		m.Steps[use.stepIndex].Err = fmt.Errorf("%w: owner of an input of order %v", ErrInvalidSignature, m.OrderID)
	}
}

// signatureBatch collects signatures for one call of the verifier.
type signatureBatch struct {
	items []signature.Item
	valid []bool
	uses  []signatureUse
}

// signatureUse says that a request, or a step of a message, depends on an item.
type signatureUse struct{ itemIndex, inputIndex, stepIndex int }

var signatureBatchPool = sync.Pool{New: func() any { return new(signatureBatch) }}

func newSignatureBatch() *signatureBatch {
	batch := signatureBatchPool.Get().(*signatureBatch)
	batch.items, batch.uses = batch.items[:0], batch.uses[:0]
	return batch
}

func (b *signatureBatch) release() { signatureBatchPool.Put(b) }

func (b *signatureBatch) findInvalidUses(verifier signature.Verifier) (invalid []signatureUse) {
	if len(b.items) == 0 {
		return nil
	}
	b.valid = append(b.valid[:0], make([]bool, len(b.items))...)
	verifier.VerifyBatch(b.items, b.valid)
	for _, use := range b.uses {
		if !b.valid[use.itemIndex] {
			invalid = append(invalid, use)
		}
	}
	return invalid
}
