package ledger_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	roundInterval = 50 * time.Millisecond
	// workloadLifetime is short, so that pruning reaches its steady state soon.
	workloadLifetime = 3 * time.Second
	// settlementRounds is how long a receipt waits between two orders.
	settlementRounds = 4
	basketItemCount  = 5
	issueSize        = 500
)

var workloadKinds = []string{"copper/A", "zinc/SHG", "nickel/P"}

// workload has the shape of the standard workload, on one replica of each ledger:
// Zipf-distributed ledgers, a hot set, merges, splits, and some baskets. In a
// round, every ledger executes one block.
type workload struct {
	*network
	random      *rand.Rand
	ledgerRanks *rand.Zipf
	mix         workloadMix
	// mode applies to the orders that allow it.
	mode   receipt.Mode
	round  int
	states []receipt.State
	// freeRounds holds, for each of states, the first round in which an order may use it.
	freeRounds []int
	merges     []workloadMerge
	requests   [][][]byte   // by ledger
	inboxes    [][][][]byte // by receiver and sender
	// requestBytes is the total size of the executed requests.
	requestBytes int
	// recordBlock, unless nil, gets each block before its preparation.
	recordBlock func(id label.LedgerID, block workloadBlock)
	// prepareBlock runs the stateless stage of a block.
	prepareBlock func(prepare func())
	// runBlock executes a block, and passes its messages to receiveMessage.
	runBlock func(id label.LedgerID, execute func(ledger.Output) [32]byte)
}

// workloadMix says how many transfers there are per basket and per merge. A period of 0 means none.
type workloadMix struct {
	// transferItemCount is the number of receipts in each transfer. They come from one source.
	transferItemCount         int
	basketPeriod, mergePeriod int
	mergeInputCount           int
	// hasStandardCycle takes a merge's inputs from distinct ledgers that issued them, and splits at the controller.
	hasStandardCycle bool
	// extraHopCount is added to the three transfers of a merged receipt.
	extraHopCount int
}

var standardMix = workloadMix{transferItemCount: 1, basketPeriod: 1000, mergePeriod: 200, mergeInputCount: 10}

// workloadMerge is a merged receipt, at indexes[0], that is transferred three times and then split.
type workloadMerge struct {
	indexes []int
	round   int
}

func newWorkload(t testing.TB, policies []proof.Policies) *workload {
	random := rand.New(rand.NewPCG(1, 2))
	w := &workload{
		network: newNetwork(t, policies, label.Set{}, 0), random: random, ledgerRanks: rand.NewZipf(random, 1.1, 1, uint64(len(policies)-1)),
		mix: standardMix, requests: make([][][]byte, len(policies)), prepareBlock: func(prepare func()) { prepare() },
	}
	for range policies {
		w.inboxes = append(w.inboxes, make([][][]byte, len(policies)))
	}
	return w
}

func (w *workload) drawLedger() label.LedgerID   { return label.LedgerID(w.ledgerRanks.Uint64()) }
func (w *workload) drawOwner() receipt.PublicKey { return receipt.PublicKey{1, byte(w.random.IntN(4))} }

func (w *workload) receiveMessage(from, to label.LedgerID, encoded []byte) {
	w.inboxes[to][from] = append(w.inboxes[to][from], encoded)
}

func (w *workload) issueReceipts(count int) {
	for len(w.states) < count {
		request := &message.Request{Kind: message.RequestIssue, Warrants: make([]message.Warrant, issueSize)}
		for index := range request.Warrants {
			number := len(w.states) + index
			request.Warrants[index] = message.Warrant{
				Number: fmt.Sprint(number), Kind: workloadKinds[number%len(workloadKinds)], Quantity: 25e9, Owner: w.drawOwner(),
			}
		}
		issuer := w.drawLedger()
		w.states = append(w.states, request.ComputeIssuedStates(w.addressRequest(issuer, request))...)
		w.requests[issuer] = append(w.requests[issuer], request.AppendTo(nil))
		w.executeInputs(issuer)
	}
	w.freeRounds = make([]int, len(w.states))
}

// reserveReceipt returns the index of an idle receipt. The index is a multiple of stride.
func (w *workload) reserveReceipt(stride, roundCount int) int {
	for {
		if index := w.random.IntN(len(w.states)/stride) * stride; w.freeRounds[index] <= w.round {
			w.freeRounds[index] = w.round + roundCount
			return index
		}
	}
}

func (w *workload) reserveReceipts(count, roundCount int) (indexes []int) {
	for range count {
		indexes = append(indexes, w.reserveReceipt(len(workloadKinds), roundCount))
	}
	return indexes
}

// reserveAtSameSource returns first and count-1 idle receipts that have its controller.
func (w *workload) reserveAtSameSource(first, count int) []int {
	indexes := []int{first}
	for len(indexes) < count {
		index := w.random.IntN(len(w.states))
		if w.freeRounds[index] <= w.round && w.states[index].Controller == w.states[first].Controller {
			w.freeRounds[index], indexes = w.round+settlementRounds, append(indexes, index)
		}
	}
	return indexes
}

func (w *workload) reserveMergeInputs(roundCount int) (indexes []int) {
	if !w.mix.hasStandardCycle {
		return w.reserveReceipts(w.mix.mergeInputCount, roundCount)
	}
	var sources label.Set
	for len(indexes) < w.mix.mergeInputCount {
		index := w.random.IntN(len(w.states)/len(workloadKinds)) * len(workloadKinds)
		if source := w.states[index].Controller; w.freeRounds[index] == 0 && !sources.Contains(source) {
			sources.Add(source)
			w.freeRounds[index], indexes = w.round+roundCount, append(indexes, index)
		}
	}
	return indexes
}

func (w *workload) drawOneIn(period int) bool { return period > 0 && w.random.IntN(period) == 0 }

func (w *workload) getStates(indexes []int) (states []receipt.State) {
	for _, index := range indexes {
		states = append(states, w.states[index])
	}
	return states
}

// submitOrder queues an order at its sources, and stores its outputs at outputIndexes.
func (w *workload) submitOrder(items []receipt.Item, inputIndexes, outputIndexes []int) {
	order := receipt.Order{Header: receipt.OrderHeader{Destination: w.drawLedger(), Deadline: w.now.Add(workloadLifetime)}, Items: items}
	for order.Header.Destination == items[0].Inputs[0].Source {
		order.Header.Destination = w.drawLedger()
	}
	if w.mix.hasStandardCycle && items[0].Type == receipt.Split {
		order.Header.Destination = items[0].Inputs[0].Source
	}
	inputs := w.getStates(inputIndexes)
	order.SetIssuers(inputs)
	if order.AllowsFastMode() {
		order.Header.Mode = w.mode
	}
	signed := signOrder(&order, inputs)
	outputs, err := receipt.ApplyOrder(signed.id, &order, inputs)
	w.requireNoError(err)
	for position, index := range outputIndexes {
		w.states[index] = outputs[position]
	}
	abbreviations := signed.request.EncodeAbbreviations()
	for source := range order.Sources().All() {
		encoded := abbreviations[source]
		if encoded == nil {
			encoded = signed.request.AppendTo(make([]byte, 0, 200))
		}
		w.requests[source] = append(w.requests[source], encoded)
	}
}

func (w *workload) submitTransfers(indexes ...int) {
	var items []receipt.Item
	for _, index := range indexes {
		items = append(items, receipt.NewTransfer(&w.states[index], w.drawOwner()))
	}
	w.submitOrder(items, indexes, indexes)
}

func (w *workload) submitSplit(indexes []int) {
	merged := &w.states[indexes[0]]
	quantities := make([]uint64, len(indexes)-1)
	for index := range quantities {
		quantities[index] = merged.Backing.Total() / uint64(len(indexes))
		if !w.mix.hasStandardCycle {
			quantities[index]-- // Most outputs then have two issuers.
		}
	}
	parts, err := merged.Backing.Divide(quantities)
	w.requireNoError(err)
	item := receipt.NewSplit(merged, nil)
	for _, part := range parts {
		item.Outputs = append(item.Outputs, receipt.Output{Owner: w.drawOwner(), Backing: part})
	}
	w.submitOrder([]receipt.Item{item}, indexes[:1], indexes)
}

func (w *workload) submitOrders(transferCount int) {
	const hotStride = 50
	splitAge := (4 + w.mix.extraHopCount) * settlementRounds
	for range transferCount {
		if w.mix.transferItemCount > 0 {
			first := w.reserveReceipt(drawElement(w.random, hotStride, hotStride, hotStride, 1), settlementRounds)
			w.submitTransfers(w.reserveAtSameSource(first, w.mix.transferItemCount)...)
		}
		if w.drawOneIn(w.mix.basketPeriod) {
			w.submitTransfers(w.reserveReceipts(basketItemCount, settlementRounds)...)
		}
		if w.drawOneIn(w.mix.mergePeriod) {
			indexes := w.reserveMergeInputs(splitAge + settlementRounds)
			w.submitOrder([]receipt.Item{receipt.NewMerge(w.getStates(indexes), w.drawOwner())}, indexes, indexes[:1])
			w.merges = append(w.merges, workloadMerge{indexes, w.round})
		}
	}
	for _, merge := range w.merges {
		if age := w.round - merge.round; age == splitAge {
			w.submitSplit(merge.indexes)
			w.merges = w.merges[1:]
		} else if age > 0 && age%settlementRounds == 0 {
			w.submitTransfers(merge.indexes[0])
		}
	}
}

func (w *workload) runRound(transferCount int) {
	w.round, w.now = w.round+1, w.now.Add(roundInterval)
	w.submitOrders(transferCount)
	for _, id := range w.random.Perm(len(w.nodes)) {
		w.executeInputs(label.LedgerID(id))
	}
}

// executeInputs commits one block with all that is queued for ledger id.
func (w *workload) executeInputs(id label.LedgerID) {
	target := w.nodes[id]
	var batches []ledger.PreparedBatch
	for sender, encoded := range w.inboxes[id] {
		if len(encoded) > 0 {
			batches = append(batches, ledger.PreparedBatch{
				Sender: label.LedgerID(sender), SendTime: w.now, SenderHeight: w.nodes[sender].height, Encoded: packInputs(encoded),
			})
		}
	}
	var requests []ledger.PreparedRequest
	encodedRequests := packInputs(w.requests[id])
	for _, encoded := range encodedRequests {
		w.requestBytes += len(encoded)
	}
	target.height++
	context := ledger.BlockContext{Height: target.height, Time: w.now, RulesVersion: ledger.LatestRulesVersion}
	if w.recordBlock != nil {
		w.recordBlock(id, workloadBlock{context, encodedRequests, slices.Clone(batches)})
	}
	w.prepareBlock(func() {
		requests = target.PrepareRequests(encodedRequests, true)
		target.PrepareBatches(batches)
	})
	w.requests[id] = nil
	clear(w.inboxes[id])
	w.runBlock(id, func(output ledger.Output) [32]byte {
		target.store.Begin()
		target.ExecuteBlock(context, requests, batches, output)
		digest, err := target.store.WriteDigest()
		w.requireNoError(err)
		w.requireNoError(target.store.Commit())
		return digest
	})
	for index := range batches {
		batches[index].Release()
	}
}

// packInputs moves inputs into one buffer, as in a block's payload.
func packInputs(inputs [][]byte) [][]byte {
	packed := bytes.Join(inputs, nil)
	for index, input := range inputs {
		inputs[index], packed = packed[:len(input)], packed[len(input):]
	}
	return inputs
}

// checkFinalStates finishes all orders, and checks that each receipt is confirmed in its expected state.
func (w *workload) checkFinalStates() {
	for range (6 + w.mix.extraHopCount) * settlementRounds {
		w.runRound(0)
	}
	for index := range w.states {
		if w.freeRounds[index] > 0 {
			w.requireConfirmed(&w.states[index])
		}
	}
}

// BenchmarkWorkload needs this result, and takes too long to run with the tests.
func TestWorkloadSettlesEveryOrder(t *testing.T) {
	t.Parallel()
	for _, mode := range []receipt.Mode{receipt.ModeConfirmed, receipt.ModeFast} {
		policies := make([]proof.Policies, 12)
		policies[2].ManualEndorsement, policies[3].RequireConfirmed = true, true
		w := newWorkload(t, policies)
		w.mode, w.runBlock = mode, func(id label.LedgerID, execute func(ledger.Output) [32]byte) {
			var output blockOutput
			execute(&output)
			for _, sent := range output.messages {
				w.receiveMessage(id, sent.to, sent.encoded)
			}
		}
		w.issueReceipts(60_000)
		for range 100 {
			w.runRound(250)
		}
		w.checkFinalStates()
	}
}
