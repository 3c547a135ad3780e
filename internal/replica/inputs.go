package replica

import (
	"cmp"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	// parallelChunkSize is the number of requests or messages that is worth a thread's wake-up.
	parallelChunkSize = 256
	// parallelPayloadBytes is the size from which a block's independent tasks are worth one.
	parallelPayloadBytes = 256 << 10
	// receiptViewWeight estimates the event bytes that one receipt ID or warrant of a request causes.
	receiptViewWeight = 256
)

// blockInputs is a payload after the stateless work of decoding and hashing.
type blockInputs struct {
	payload      []byte
	requests     []ledger.PreparedRequest
	deliveries   []*proof.Delivery
	rulesVersion uint8
	// parseErr is the error of ParsePayload.
	parseErr error
	// batches holds every batch of every delivery, in order. It is nil until deferBatches.
	batches []ledger.PreparedBatch
	// preparations are the unfinished stateless work on batches, in chunks.
	preparations []func()
}

// isFor reports whether i was made from the memory of payload.
func (i *blockInputs) isFor(payload []byte) bool {
	return i != nil && len(payload) > 0 && len(i.payload) == len(payload) && &i.payload[0] == &payload[0]
}

// release recycles the memory of a committed block's inputs.
func (i *blockInputs) release() {
	for index := range i.batches {
		i.batches[index].Release()
	}
}

// weighRequest bounds the size of a block's events along with that of its payload.
func weighRequest(request *ledger.PreparedRequest) int {
	body := request.Request()
	return len(request.Encoded) + receiptViewWeight*(len(body.ReceiptIDs)+len(body.Warrants))
}

func (r *Replica) runTasks(tasks ...func()) {
	r.host.RunParallel(len(tasks), func(index int) { tasks[index]() })
}

// runBlockTasks runs independent tasks, in parallel if their block's payload is large.
func (r *Replica) runBlockTasks(payload []byte, tasks ...func()) {
	if len(payload) >= parallelPayloadBytes {
		r.runTasks(tasks...)
		return
	}
	for _, task := range tasks {
		task()
	}
}

// decodeInputs decodes payload and, with verify, reports why no honest leader would
// have proposed it. A payload that does not decode yields empty inputs and an error.
func (r *Replica) decodeInputs(encoded []byte, verify bool) (*blockInputs, error) {
	inputs := &blockInputs{payload: encoded}
	payload, err := ParsePayload(encoded)
	if err != nil {
		inputs.parseErr = err
		return inputs, err
	}
	if inputs.deliveries, err = payload.parseDeliveries(); err != nil {
		return inputs, err
	}
	inputs.rulesVersion = payload.RulesVersion
	if !verify {
		inputs.requests = r.prepareRequests(payload.Requests, false)
		return inputs, nil
	}
	r.runBlockTasks(encoded,
		func() { inputs.requests = r.prepareRequests(payload.Requests, true) },
		func() { err = r.endpoint.VerifyDeliveries(inputs.deliveries) })
	return inputs, cmp.Or(checkRequests(inputs.requests), err)
}

func checkRequests(requests []ledger.PreparedRequest) error {
	weight := 0
	for index := range requests {
		request := &requests[index]
		if request.Err != nil {
			return fmt.Errorf("request %d: %w", index, request.Err)
		}
		weight += weighRequest(request)
	}
	if weight > maxBlockRequestWeight && len(requests) > 1 {
		return fmt.Errorf("request weight is %d, limit is %d", weight, maxBlockRequestWeight)
	}
	return nil
}

func (r *Replica) prepareRequests(encoded [][]byte, verify bool) []ledger.PreparedRequest {
	chunkCount := len(encoded) / parallelChunkSize
	if chunkCount < 2 {
		return r.ledger.PrepareRequests(encoded, verify)
	}
	requests := make([]ledger.PreparedRequest, len(encoded))
	r.host.RunParallel(chunkCount, func(chunk int) {
		start, end := chunk*len(encoded)/chunkCount, (chunk+1)*len(encoded)/chunkCount
		copy(requests[start:], r.ledger.PrepareRequests(encoded[start:end], verify))
	})
	return requests
}

// prepareBatches finishes the stateless work on the channel messages of inputs.
// It calls use meanwhile, which waits only for the messages that it reads.
func (r *Replica) prepareBatches(inputs *blockInputs, use func()) {
	r.deferBatches(inputs)
	tasks := inputs.preparations
	inputs.preparations = nil
	// The thread of use needs the first chunk at once, so it prepares that itself.
	r.host.RunParallel(max(len(tasks), 1), func(index int) {
		if index < len(tasks) {
			tasks[index]()
		}
		if index == 0 {
			use()
		}
	})
}

// deferBatches sets inputs.batches and inputs.preparations, once.
func (r *Replica) deferBatches(inputs *blockInputs) {
	if inputs.batches != nil {
		return
	}
	batchCount := 0
	for _, delivery := range inputs.deliveries {
		batchCount += len(delivery.Batches)
	}
	inputs.batches = make([]ledger.PreparedBatch, 0, batchCount)
	chunkStart, messageCount := 0, 0
	for _, delivery := range inputs.deliveries {
		for _, batch := range delivery.Batches {
			inputs.batches = append(inputs.batches, ledger.PreparedBatch{
				Sender: delivery.Sender(), SendTime: batch.Time,
				SenderHeight: delivery.Certified.Header.Height, Encoded: batch.Messages,
			})
			if messageCount += len(batch.Messages); messageCount >= 2*parallelChunkSize || len(inputs.batches) == batchCount {
				inputs.preparations = append(inputs.preparations, r.ledger.DeferBatches(inputs.batches[chunkStart:]))
				chunkStart, messageCount = len(inputs.batches), 0
			}
		}
	}
}
