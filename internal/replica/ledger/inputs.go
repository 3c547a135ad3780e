package ledger

import (
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/ledger/block"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// prefetchWindow is the number of inputs whose records are prefetched together. Those of more would not fit in the first-level cache and TLB.
const prefetchWindow = 16

// inputList numbers the messages of a block, and then its requests. Its methods are safe for concurrent use with different ledgers.
type inputList struct {
	messages []blockMessage
	requests []PreparedRequest
	// routes has the route of each input, if the block uses partitions.
	routes []route
}

func hasInputBytes(requests []PreparedRequest, batches []PreparedBatch, minBytes int) bool {
	for index := 0; minBytes > 0 && index < len(batches); index++ {
		minBytes -= batches[index].sumMessageBytes()
	}
	for index := 0; minBytes > 0 && index < len(requests); index++ {
		minBytes -= len(requests[index].Encoded)
	}
	return minBytes <= 0
}

// listInputs fills an empty list.
func (i *inputList) listInputs(batches []PreparedBatch, requests []PreparedRequest) (messageCount int) {
	var clocks [label.MaxLedgers]receipt.Timestamp
	for batchIndex := range batches {
		batch := &batches[batchIndex]
		clocks[batch.Sender] = max(clocks[batch.Sender], batch.SendTime)
		for index := batchStart; index < len(batch.Encoded); index++ {
			i.messages = append(i.messages, blockMessage{batch, index, clocks[batch.Sender]})
		}
		messageCount += len(batch.Encoded)
	}
	i.requests = requests
	return messageCount
}

func (i *inputList) clearInputs() {
	clear(i.messages)
	i.messages, i.requests, i.routes = i.messages[:0], nil, i.routes[:0]
}

func (i *inputList) getFirstRequestIndex() int32 { return int32(len(i.messages)) }

func (i *inputList) countInputs() int32 { return int32(len(i.messages) + len(i.requests)) }

// listRoutes follows listInputs with the same batches.
func (i *inputList) listRoutes(batches []PreparedBatch) {
	for index := range batches {
		i.routes = append(append(i.routes, routeSerial), batches[index].getRoutes()...)
	}
	for index := range i.requests {
		i.routes = append(i.routes, selectRequestRoute(&i.requests[index]))
	}
}

// getOrderID takes an input whose route is a partition.
func (i *inputList) getOrderID(index int32) *receipt.OrderID {
	if first := i.getFirstRequestIndex(); index >= first {
		return &i.requests[index-first].ID
	}
	return &i.messages[index].batch.getSummary(i.messages[index].index).orderID
}

// splitByPhase takes ascending indexes.
func (i *inputList) splitByPhase(indexes []int32) [block.InputPhaseCount][]int32 {
	messageCount, _ := slices.BinarySearch(indexes, i.getFirstRequestIndex())
	return [...][]int32{block.MessagePhase: indexes[:messageCount], block.RequestPhase: indexes[messageCount:]}
}

// visitInputs calls visit for each of the ascending indexes, after it has prepared l for that input.
func (i *inputList) visitInputs(l *Ledger, indexes []int32, visit func(phase block.Phase, index int32)) {
	for number, phaseIndexes := range i.splitByPhase(indexes) {
		phase := block.Phase(number)
		l.context.SelectPhase(phase)
		for window := range slices.Chunk(phaseIndexes, prefetchWindow) {
			if phase == block.MessagePhase {
				l.prefetchMessages(i.messages, window)
			} else {
				l.prefetchRequests(i.requests, window, i.getFirstRequestIndex())
			}
			for _, index := range window {
				visit(phase, index)
			}
		}
	}
}

func (i *inputList) applyInput(l *Ledger, index int32) {
	if first := i.getFirstRequestIndex(); index >= first {
		l.applyOrDeferRequest(&i.requests[index-first], index-first)
	} else {
		l.applyBlockMessage(&i.messages[index])
	}
}
