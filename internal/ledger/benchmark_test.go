package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/ledger"
	"github.com/tevora-clearing/tessera/internal/sim/symbolic"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	benchmarkBlockSize     = 500
	benchmarkBlockInterval = 20 * time.Millisecond
)

// transferBenchmark moves ledger 0's receipts between two ledgers. It is the
// ledgers' Output, and passes their messages on through reused buffers.
type transferBenchmark struct {
	*network
	random  *rand.Rand
	holders [2]label.LedgerID
	states  []receipt.State
	sender  label.LedgerID
	arena   []byte
	inboxes [3][3][][]byte // by receiver and sender

	transferCost
}

type transferCost struct {
	prepareTime, executeTime              time.Duration
	loggedBytes, stepCount, indexKeyCount int
}

func (t *transferBenchmark) SendMessage(to label.LedgerID, encoded []byte, _ bool) {
	t.arena = append(t.arena, encoded...)
	t.inboxes[to][t.sender] = append(t.inboxes[to][t.sender], t.arena[len(t.arena)-len(encoded):])
	t.loggedBytes += len(encoded)
	t.stepCount++
}
func (t *transferBenchmark) EmitEvent(encoded []byte) { t.loggedBytes += len(encoded) }
func (t *transferBenchmark) AddIndexKey(uint64)       { t.indexKeyCount++ }

func (t *transferBenchmark) runBlock(id label.LedgerID, encodedRequests [][]byte) {
	target, start := t.nodes[id], time.Now()
	var batches []ledger.PreparedBatch
	for sender, encoded := range t.inboxes[id] {
		if len(encoded) > 0 {
			batches = append(batches, ledger.PreparedBatch{Sender: label.LedgerID(sender), SendTime: t.now, Encoded: encoded})
			t.inboxes[id][sender] = encoded[:0]
		}
	}
	requests := target.PrepareRequests(encodedRequests, true)
	target.PrepareBatches(batches)
	prepared := time.Now()
	t.sender, target.height = id, target.height+1
	target.store.Begin()
	target.ExecuteBlock(ledger.BlockContext{Height: target.height, Time: t.now}, requests, batches, t)
	_, err := target.store.WriteDigest()
	t.requireNoError(err)
	t.requireNoError(target.store.Commit())
	for index := range requests {
		t.loggedBytes, t.stepCount = t.loggedBytes+len(requests[index].Encoded), t.stepCount+1
	}
	for index := range batches {
		batches[index].Release()
	}
	t.prepareTime += prepared.Sub(start)
	t.executeTime += time.Since(prepared)
}

func (t *transferBenchmark) issueReceipts(count int) {
	for len(t.states) < count {
		request := &message.Request{Kind: message.RequestIssue, Warrants: make([]message.Warrant, benchmarkBlockSize)}
		for index := range request.Warrants {
			request.Warrants[index] = message.Warrant{
				Number: fmt.Sprint(len(t.states) + index), Kind: []string{"copper/A", "zinc/SHG", "nickel/P"}[t.random.IntN(3)],
				Quantity: 25e9, Owner: receipt.PublicKey(symbolic.NewSigner("owner")),
			}
		}
		t.states = append(t.states, request.ComputeIssuedStates(t.addressRequest(0, request))...)
		t.runBlock(0, [][]byte{request.AppendTo(nil)})
		t.runTransfers(0, t.holders[0], t.buildTransfers(t.states[len(t.states)-benchmarkBlockSize:], t.holders[0]))
	}
}

// buildTransfers returns one signed order per state, and replaces the states by the orders' outputs.
func (t *transferBenchmark) buildTransfers(states []receipt.State, to label.LedgerID) (encoded [][]byte) {
	t.now = t.now.Add(benchmarkBlockInterval)
	for index := range states {
		order := receipt.Order{
			Header: receipt.OrderHeader{Destination: to, Deadline: t.now.Add(30 * time.Second), Mode: receipt.ModeFast},
			Items:  []receipt.Item{receipt.NewTransfer(&states[index], states[index].Owner)},
		}
		orderID, request := signOrder(&order)
		outputs, err := receipt.ApplyOrder(orderID, &order, states[index:index+1])
		t.requireNoError(err)
		encoded, states[index] = append(encoded, request.AppendTo(nil)), outputs[0]
	}
	return encoded
}

func (t *transferBenchmark) runTransfers(from, to label.LedgerID, encoded [][]byte) {
	t.arena = t.arena[:0]
	t.runBlock(from, encoded)
	for _, id := range []label.LedgerID{to, 0, from, to} {
		t.runBlock(id, nil)
	}
}

// BenchmarkTransfer measures whole fast transfers of random receipts on one
// replica each of the source, the destination and the issuer, with symbolic
// signatures. Execution is the serial part; preparation can run in parallel.
func BenchmarkTransfer(b *testing.B) {
	for _, test := range []struct {
		name         string
		holders      [2]label.LedgerID
		receiptCount int
	}{
		{"three_ledgers/receipts=10000", [2]label.LedgerID{1, 2}, 10_000},
		{"three_ledgers/receipts=250000", [2]label.LedgerID{1, 2}, 250_000},
		{"issuer_is_party/receipts=250000", [2]label.LedgerID{1, 0}, 250_000},
	} {
		b.Run(test.name, func(b *testing.B) {
			t := &transferBenchmark{
				network: newNetwork(b, make([]proof.Policies, 3), label.Set{}, 0), random: rand.New(rand.NewPCG(1, 2)), holders: test.holders,
			}
			t.issueReceipts(test.receiptCount)
			t.measureTransfers(b)
		})
	}
}

func (t *transferBenchmark) measureTransfers(b *testing.B) {
	var prepareTimes, executeTimes []time.Duration
	var before, after runtime.MemStats
	var allocationCount uint64
	for b.Loop() {
		for index := range benchmarkBlockSize {
			other := index + t.random.IntN(len(t.states)-index)
			t.states[index], t.states[other] = t.states[other], t.states[index]
		}
		t.transferCost = transferCost{}
		for index, from := range t.holders {
			encoded := t.buildTransfers(t.states[:benchmarkBlockSize], t.holders[1-index])
			runtime.ReadMemStats(&before)
			t.runTransfers(from, t.holders[1-index], encoded)
			runtime.ReadMemStats(&after)
			allocationCount += after.Mallocs - before.Mallocs
		}
		prepareTimes, executeTimes = append(prepareTimes, t.prepareTime), append(executeTimes, t.executeTime)
		if view := t.nodes[t.holders[0]].ReadReceipt(t.states[0].ID); !view.Confirmed || !view.State.Equal(&t.states[0]) {
			b.Fatalf("receipt is %+v, expected the confirmed state %+v", view, t.states[0])
		}
	}
	const transferCount = 2 * benchmarkBlockSize
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(findMedian(prepareTimes))/transferCount, "prepare-ns/transfer")
	b.ReportMetric(float64(findMedian(executeTimes))/transferCount, "execute-ns/transfer")
	b.ReportMetric(float64(allocationCount)/transferCount/float64(b.N), "allocs/transfer")
	b.ReportMetric(float64(t.stepCount)/transferCount, "steps/transfer")
	b.ReportMetric(float64(t.loggedBytes)/transferCount, "logged-B/transfer")
	b.ReportMetric(float64(t.indexKeyCount)/transferCount, "index-keys/transfer")
}

func findMedian(durations []time.Duration) time.Duration {
	slices.Sort(durations)
	return durations[len(durations)/2]
}
