package execution

import (
	"cmp"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/signing"
)

const (
	// ParallelChunkSize is the number of requests or messages that is worth a thread's wake-up.
	ParallelChunkSize = 256
	// parallelPayloadBytes is the size from which a block's independent tasks are worth one.
	parallelPayloadBytes = 256 << 10
)

// Inputs is a payload after the stateless work of decoding and hashing.
type Inputs struct {
	Requests     []ledger.PreparedRequest
	Deliveries   []*proof.Delivery
	RulesVersion uint8
	IsSerial     bool
	// Batches holds every batch of every delivery, in order, once the block is executed.
	Batches []ledger.PreparedBatch

	// parseErr is the error of blockdata.ParsePayload.
	parseErr error
	// preparations are the unfinished stateless work on Batches, in chunks.
	preparations []func()
	// unchecked is nil until CheckParts.
	unchecked *uncheckedParts
}

// EncodePayload returns the payload that decodes to i.
func (i *Inputs) EncodePayload() []byte {
	payload := blockdata.Payload{
		Requests: make([][]byte, len(i.Requests)), Deliveries: make([][]byte, len(i.Deliveries)), RulesVersion: i.RulesVersion, IsSerial: i.IsSerial,
	}
	for index := range i.Requests {
		payload.Requests[index] = i.Requests[index].Encoded
	}
	for index, delivery := range i.Deliveries {
		payload.Deliveries[index] = delivery.Encoded
	}
	return payload.Encode()
}

// Release recycles the memory of a committed block's inputs.
func (i *Inputs) Release() {
	for index := range i.Batches {
		i.Batches[index].Release()
	}
	if i.unchecked != nil {
		i.unchecked.release()
		i.unchecked = nil
	}
}

// parsePayload returns the inputs without their requests, which are still encoded.
// After an error, both are empty.
func parsePayload(encoded []byte) (_ *Inputs, requests [][]byte, _ error) {
	payload, err := blockdata.ParsePayload(encoded)
	if err != nil {
		return &Inputs{parseErr: err}, nil, err
	}
	deliveries, err := payload.ParseDeliveries()
	if err != nil {
		return &Inputs{}, nil, err
	}
	return &Inputs{Deliveries: deliveries, RulesVersion: payload.RulesVersion, IsSerial: payload.IsSerial}, payload.Requests, nil
}

// DecodePayload decodes a payload that a quorum has verified. A malformed one yields
// empty inputs on every replica. It is safe on any thread.
func (e *Engine) DecodePayload(encoded []byte) *Inputs {
	inputs, requests, err := parsePayload(encoded)
	if err == nil {
		inputs.Requests = e.PrepareRequests(requests, false)
	}
	return inputs
}

// DeliveryVerifier checks the proofs and certificates of deliveries.
type DeliveryVerifier func(deliveries []*proof.Delivery) error

// VerifyPayload decodes a proposed payload, or reports why no honest leader would have proposed it.
func (e *Engine) VerifyPayload(encoded []byte, verifyDeliveries DeliveryVerifier) (*Inputs, error) {
	inputs, requests, err := parsePayload(encoded)
	if err != nil {
		return nil, err
	}
	e.runBlockTasks(encoded,
		func() { inputs.Requests = e.prepareProposedRequests(requests, e.config.Verifier) },
		func() { err = verifyDeliveries(inputs.Deliveries) })
	return inputs, cmp.Or(checkRequests(inputs.Requests), err)
}

func checkRequests(requests []ledger.PreparedRequest) error {
	weight := 0
	for index := range requests {
		request := &requests[index]
		if request.Err != nil {
			return fmt.Errorf("request %d: %w", index, request.Err)
		}
		weight += blockdata.WeighRequest(request)
	}
	if weight > blockdata.MaxRequestWeight && len(requests) > 1 {
		return fmt.Errorf("request weight is %d, limit is %d", weight, blockdata.MaxRequestWeight)
	}
	return nil
}

// runBlockTasks runs independent tasks, in parallel if their block's payload is large.
func (e *Engine) runBlockTasks(payload []byte, tasks ...func()) {
	if len(payload) >= parallelPayloadBytes {
		e.loop.RunTasks(tasks...)
		return
	}
	for _, task := range tasks {
		task()
	}
}

// PrepareRequests is ledger.Ledger.PrepareRequests in parallel chunks. It is safe on any thread.
func (e *Engine) PrepareRequests(encoded [][]byte, verify bool) []ledger.PreparedRequest {
	return e.prepareInChunks(encoded, func(chunk [][]byte) []ledger.PreparedRequest { return e.ledger.PrepareRequests(chunk, verify) })
}

func (e *Engine) prepareProposedRequests(encoded [][]byte, verifier signing.Verifier) []ledger.PreparedRequest {
	return e.prepareInChunks(encoded, func(chunk [][]byte) []ledger.PreparedRequest {
		return e.ledger.PrepareProposedRequests(chunk, verifier)
	})
}

func (e *Engine) prepareInChunks(encoded [][]byte, prepare func([][]byte) []ledger.PreparedRequest) []ledger.PreparedRequest {
	chunkCount := len(encoded) / ParallelChunkSize
	if chunkCount < 2 {
		return prepare(encoded)
	}
	requests := make([]ledger.PreparedRequest, len(encoded))
	e.loop.RunParallel(chunkCount, func(chunk int) {
		start, end := chunk*len(encoded)/chunkCount, (chunk+1)*len(encoded)/chunkCount
		copy(requests[start:], prepare(encoded[start:end]))
	})
	return requests
}

// prepareBatches finishes the stateless work on the channel messages of inputs.
// It calls use meanwhile, which waits only for the messages that it reads.
func (e *Engine) prepareBatches(inputs *Inputs, use func()) {
	e.deferBatches(inputs, e.config.Verifier)
	tasks := inputs.preparations
	inputs.preparations = nil
	// The thread of use needs the first chunk at once, so it prepares that itself.
	e.loop.RunParallel(max(len(tasks), 1), func(index int) {
		if index < len(tasks) {
			tasks[index]()
		}
		if index == 0 {
			use()
		}
	})
}

// deferBatches sets inputs.Batches and inputs.preparations, once.
func (e *Engine) deferBatches(inputs *Inputs, verifier signing.Verifier) {
	if inputs.Batches != nil {
		return
	}
	batchCount := 0
	for _, delivery := range inputs.Deliveries {
		batchCount += len(delivery.Batches)
	}
	inputs.Batches = make([]ledger.PreparedBatch, 0, batchCount)
	chunkStart, messageCount := 0, 0
	for _, delivery := range inputs.Deliveries {
		for _, batch := range delivery.Batches {
			inputs.Batches = append(inputs.Batches, ledger.PreparedBatch{
				Sender: delivery.Sender(), SendTime: batch.Time,
				SenderHeight: delivery.Certified.Header.Height, Encoded: batch.Messages,
			})
			messageCount += len(batch.Messages)
			if messageCount >= 2*ParallelChunkSize || len(inputs.Batches) == batchCount {
				inputs.preparations = append(inputs.preparations, e.ledger.DeferBatches(inputs.Batches[chunkStart:], verifier))
				chunkStart, messageCount = len(inputs.Batches), 0
			}
		}
	}
}
