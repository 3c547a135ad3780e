package execution

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tevora-clearing/tessera/internal/common/signature"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/signing"
)

// signatureChunkSize is the number of signatures that is worth a thread's wake-up.
const signatureChunkSize = 128

// uncheckedParts holds, by part, what decoding a block has assumed to be valid. The key or the sending ledger selects the part.
type uncheckedParts struct {
	mutex      sync.Mutex
	signatures [consensus.PartCount][]signing.Item
	deliveries [consensus.PartCount][]*proof.Delivery
	selected   []signing.Item
}

var uncheckedPartsPool = sync.Pool{New: func() any { return new(uncheckedParts) }}

// signatureRecorder adds signatures to the consensus.FollowerCount parts from firstPartIndex on.
type signatureRecorder struct {
	*uncheckedParts
	firstPartIndex uint8
}

// VerifyBatch implements signing.Verifier. It only records items, and reports them as valid.
func (r signatureRecorder) VerifyBatch(items []signing.Item, valid []bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index := range items {
		part := &r.signatures[r.firstPartIndex+items[index].PublicKey[0]%consensus.FollowerCount]
		*part, valid[index] = append(*part, items[index]), true
	}
}

// selectParts returns the content of parts. The next call overwrites signatures.
func (u *uncheckedParts) selectParts(parts consensus.PartSet) (signatures []signing.Item, deliveries []*proof.Delivery) {
	u.selected = u.selected[:0]
	for index := range consensus.PartCount {
		if parts.Contains(index) {
			u.selected, deliveries = append(u.selected, u.signatures[index]...), append(deliveries, u.deliveries[index]...)
		}
	}
	return u.selected, deliveries
}

func (u *uncheckedParts) release() {
	for index := range consensus.PartCount {
		u.signatures[index], u.deliveries[index] = u.signatures[index][:0], nil
	}
	uncheckedPartsPool.Put(u)
}

// CheckParts implements that method of consensus.Application. block.Decoded is nil, the
// result of an earlier call, or the verified requests and deliveries of a leader's new block.
func (e *Engine) CheckParts(block *consensus.Block, parts consensus.PartSet, verifyDeliveries DeliveryVerifier) bool {
	inputs, err := e.splitIntoParts(block)
	if err != nil {
		return false
	}
	signatures, deliveries := inputs.unchecked.selectParts(parts)
	var hasInvalidSignature atomic.Bool
	tasks := []func(){func() { err = verifyDeliveries(deliveries) }, func() { block.Hash() }}
	for chunk := range slices.Chunk(signatures, signatureChunkSize) {
		tasks = append(tasks, func() {
			if !signature.VerifyAll(e.config.Verifier, chunk) {
				hasInvalidSignature.Store(true)
			}
		})
	}
	e.runBlockTasks(block.Payload, tasks...)
	return err == nil && !hasInvalidSignature.Load()
}

// splitIntoParts finishes the stateless work on block, once, but leaves all verification in Inputs.unchecked.
func (e *Engine) splitIntoParts(block *consensus.Block) (*Inputs, error) {
	inputs, isDecoded := block.Decoded.(*Inputs)
	if isDecoded && inputs.unchecked != nil {
		return inputs, nil
	}
	unchecked := uncheckedPartsPool.Get().(*uncheckedParts)
	if !isDecoded {
		var requests [][]byte
		var err error
		inputs, requests, err = parsePayload(block.Payload)
		if err != nil {
			return nil, err
		}
		inputs.Requests = e.prepareProposedRequests(requests, signatureRecorder{unchecked, 0})
		for _, delivery := range inputs.Deliveries {
			part := &unchecked.deliveries[delivery.Sender()%consensus.FollowerCount]
			*part = append(*part, delivery)
		}
	}
	e.deferBatches(inputs, signatureRecorder{unchecked, consensus.FollowerCount})
	e.prepareBatches(inputs, func() {})
	block.Decoded, inputs.unchecked = inputs, unchecked
	return inputs, checkRequests(inputs.Requests)
}
