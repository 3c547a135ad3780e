package ledgersim

import (
	"bytes"
	"fmt"
	"reflect"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/internal/testkit/sim"
	"github.com/tevora-clearing/tessera/internal/testkit/sim/symbolic"
	"github.com/tevora-clearing/tessera/internal/testkit/soundness"
	"github.com/tevora-clearing/tessera/internal/testkit/threads"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const requestLifetime = time.Minute

// node is the state that all replicas of one ledger would share.
type node struct {
	*ledger.Ledger
	store  *table.Store
	runner *threads.Runner
	height uint64
	// clock is the time of the next block, and blockTime that of the last.
	clock, blockTime receipt.Timestamp
	unresponsive     label.Set
}

func newNode(id label.LedgerID, genesis, latest *proof.Manifest, memoryBytes, workBytes, minParallelBytes int) *node {
	store, runner := table.NewStore(table.Options{}), new(threads.Runner)
	config := ledger.Config{
		ID: id, Genesis: genesis, Keyring: proof.NewKeyring(latest, symbolic.Verifier{}),
		TombstoneMemoryBytes: memoryBytes, ParkedStepMemoryBytes: memoryBytes, PhaseWorkBytes: workBytes,
		MinParallelBytes: minParallelBytes, RunParallel: runner.RunParallel,
	}
	return &node{Ledger: ledger.New(config, store, symbolic.Verifier{}), store: store, runner: runner, clock: startTime}
}

func (n *node) isTimerDue() bool { return n.NextTimer() <= n.clock }

// blockOutput implements ledger.Output.
type blockOutput struct {
	messages    [ledgerCount][][]byte
	events      [][]byte
	writeDigest [32]byte
}

func (o *blockOutput) SendMessage(to label.LedgerID, encoded []byte, _ bool) {
	if to < ledgerCount {
		o.messages[to] = append(o.messages[to], bytes.Clone(encoded))
	}
}
func (o *blockOutput) EmitEvent(encoded []byte) { o.events = append(o.events, bytes.Clone(encoded)) }
func (*blockOutput) AddIndexKey(uint64)         {}

// runBlock commits one block of a ledger that has not crashed, checks the safety invariants, and returns its events.
func (w *world) runBlock(id label.LedgerID, encodedRequests [][]byte, batches []ledger.PreparedBatch) (events []message.Event) {
	if w.crashed.Contains(id) {
		return nil
	}
	target := w.nodes[id]
	target.height, target.blockTime = target.height+1, target.clock
	w.coverage["blocks"]++
	w.traceInputs(target, encodedRequests, batches)
	output := w.executeBlock(target, encodedRequests, batches)
	for _, encoded := range output.events {
		event, err := message.ParseEvent(encoded)
		w.requireNoError(err)
		events = append(events, event)
	}
	w.traceOutput(id, events, output)
	w.observeBlock(id, events, output)
	for receiver := range allLedgers.All() {
		w.enqueueBatch(id, receiver, target.clock, output.messages[receiver])
	}
	w.checkSafety(id, events)
	return events
}

// executeBlock sometimes executes the block before a rollback too, as a replica does after a view change, and then on other threads.
func (w *world) executeBlock(target *node, encodedRequests [][]byte, batches []ledger.PreparedBatch) *blockOutput {
	block := ledger.BlockContext{Height: target.height, Time: target.clock, Unresponsive: target.unresponsive, RulesVersion: ledger.LatestRulesVersion}
	requests := target.PrepareRequests(encodedRequests, true)
	target.PrepareBatches(batches)
	execute := func() (output *blockOutput) {
		output = new(blockOutput)
		target.store.Begin()
		target.ExecuteBlock(block, requests, batches, output)
		var err error
		output.writeDigest, err = target.store.WriteDigest()
		w.requireNoError(err)
		return output
	}
	target.runner.ThreadCount = 1
	output := execute()
	if w.drawPercent(10) {
		target.store.Rollback()
		target.runner.ThreadCount = ledger.PartitionCount
		if !reflect.DeepEqual(output, execute()) {
			w.requireNoError(fmt.Errorf("%w: block %d of ledger %d has other effects after a rollback, on more threads", soundness.ErrViolation, block.Height, target.ID()))
		}
	}
	w.requireNoError(target.store.Commit())
	for _, request := range target.ListExecutedRequests(requests) {
		isUndecided := target.CheckRequest(&request, block.Time) == nil && target.HasUnconfirmedInput(request.Encoded)
		if isUndecided && !target.HasUndecidedOrder() {
			w.requireNoError(fmt.Errorf("%w: block %d of ledger %d does not report its undecided order %v", soundness.ErrViolation, block.Height, target.ID(), request.ID))
		}
	}
	for index := range batches {
		batches[index].Release()
	}
	return output
}

// completeRequest addresses a request that is not an order to id, and signs it as the operator or the authority.
func (w *world) completeRequest(id label.LedgerID, request *message.Request) receipt.OrderID {
	w.requestCount++
	request.Ledger, request.Deadline, request.Reference = id, w.nodes[id].clock.Add(requestLifetime), fmt.Sprint(w.requestCount)
	requestID := request.ComputeID(prooftest.Network)
	request.OperatorSignature = sim.OperatorSigner(id).Sign(requestID)
	if request.Kind.NeedsAuthoritySignature() {
		request.OperatorSignature = prooftest.Authority.Sign(requestID)
	}
	return requestID
}

// submitRequest returns the outcome of a request that is not an order, or nil if it has none.
func (w *world) submitRequest(id label.LedgerID, request message.Request) *message.Event {
	requestID := w.completeRequest(id, &request)
	return findOutcome(w.runRequestBlock(id, &request), requestID)
}

// runRequestBlock sometimes adds deliveries to the block of request.
func (w *world) runRequestBlock(id label.LedgerID, request *message.Request) []message.Event {
	var batches []ledger.PreparedBatch
	if w.drawPercent(20) {
		batches = w.takeBatches(id, allLedgers)
	}
	encoded := request.EncodeAbbreviations()[id]
	if encoded == nil {
		encoded = request.AppendTo(nil)
	}
	return w.runBlock(id, [][]byte{encoded}, batches)
}

func findOutcome(events []message.Event, id receipt.OrderID) *message.Event {
	for index := range events {
		if events[index].ID == id && events[index].Kind.IsOutcome() {
			return &events[index]
		}
	}
	return nil
}
