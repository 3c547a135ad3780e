package ledger

import (
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/ledger/block"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// prefetchWindow is the number of inputs whose records are prefetched together. Those of more would not fit in the first-level cache and TLB.
const prefetchWindow = 16

// inputList numbers the inputs of a block: the start and the messages of each batch, and then the
// requests. Its methods are safe for concurrent use with different ledgers.
type inputList struct {
	batches           []blockBatch
	requests          []PreparedRequest
	firstRequestIndex int32
	// routes has the route of each input, if the block uses partitions.
	routes []route
}

type blockBatch struct {
	*PreparedBatch
	// The batch's messages are the inputs from firstIndex up to endIndex.
	firstIndex, endIndex int32
	// channelClock is the highest send time of the block's batches from its sender so far.
	channelClock receipt.Timestamp
}

// blockInput is a request if it has one, a message if it has a summary, and otherwise the start of batch.
type blockInput struct {
	index   int32
	request *PreparedRequest
	batch   *blockBatch
	summary *messageSummary
}

// getOrderID takes an input whose route is a partition.
func (i *blockInput) getOrderID() *receipt.OrderID {
	if i.request != nil {
		return &i.request.ID
	}
	return &i.summary.orderID
}

func (i *blockInput) getPhase() block.Phase {
	if i.request != nil {
		return block.RequestPhase
	}
	return block.MessagePhase
}

// getMessageIndex returns the position of a message in its batch.
func (i *blockInput) getMessageIndex() int { return int(i.index - i.batch.firstIndex) }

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
	var endIndex int32
	for index := range batches {
		batch, firstIndex := &batches[index], endIndex+1
		clocks[batch.Sender], endIndex = max(clocks[batch.Sender], batch.SendTime), firstIndex+int32(len(batch.Encoded))
		i.batches = append(i.batches, blockBatch{batch, firstIndex, endIndex, clocks[batch.Sender]})
	}
	i.requests, i.firstRequestIndex = requests, endIndex
	return int(endIndex) - len(batches)
}

func (i *inputList) clearInputs() {
	clear(i.batches)
	i.batches, i.requests, i.routes = i.batches[:0], nil, i.routes[:0]
}

func (i *inputList) countInputs() int32 { return i.firstRequestIndex + int32(len(i.requests)) }

func (i *inputList) listRoutes() {
	for _, batch := range i.batches {
		i.routes = append(append(i.routes, routeSerial), batch.getRoutes()...)
	}
	for index := range i.requests {
		i.routes = append(i.routes, selectRequestRoute(&i.requests[index]))
	}
}

// visitInputs calls visit for each of the ascending indexes, after it has prepared l for that input.
func (i *inputList) visitInputs(l *Ledger, indexes []int32, visit func(*blockInput)) {
	if len(indexes) == 0 {
		return
	}
	batchIndex, _ := slices.BinarySearchFunc(i.batches, indexes[0], func(batch blockBatch, index int32) int { return int(batch.endIndex - 1 - index) })
	for windowIndexes := range slices.Chunk(indexes, prefetchWindow) {
		window := l.window[:len(windowIndexes)]
		for position, index := range windowIndexes {
			input := &window[position]
			*input = blockInput{index: index}
			if index >= i.firstRequestIndex {
				input.request = &i.requests[index-i.firstRequestIndex]
				continue
			}
			for i.batches[batchIndex].endIndex <= index {
				batchIndex++
			}
			input.batch = &i.batches[batchIndex]
			if index >= input.batch.firstIndex {
				input.summary = input.batch.getSummary(input.getMessageIndex())
			}
		}
		l.prefetchInputs(window)
		for position := range window {
			l.context.SelectPhase(window[position].getPhase())
			visit(&window[position])
		}
	}
	clear(l.window[:])
}

func (i *inputList) applyInput(l *Ledger, input *blockInput) {
	if input.request != nil {
		l.applyOrDeferRequest(input.request, input.index-i.firstRequestIndex)
	} else {
		l.applyBatchInput(input)
	}
}
