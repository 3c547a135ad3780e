// Package ledgersim runs the production rules of five ledgers on FIFO queues, without replicas. It has the schedules and
// the invariants of experiments/commit-model, and checks them after every block. docs/simulator.md describes it.
package ledgersim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/internal/testkit/sim"
	"github.com/tevora-clearing/tessera/internal/testkit/soundness"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	ledgerCount  = 5
	stepsPerSeed = 500
	// minWorkBytes is a budget that still exceeds the largest record, as the rules require.
	minWorkBytes = 700
	startTime    = receipt.Timestamp(1_800_000_000_000_000)
)

var allLedgers = label.NewRangeSet(ledgerCount)

// world is one seeded schedule. A crashed ledger never returns; a stalled channel stands for a temporary outage.
type world struct {
	minParallelBytes int
	random           *rand.Rand
	trace            io.Writer
	coverage         sim.Coverage
	client           *client
	manifest         *proof.Manifest
	nodes            [ledgerCount]*node
	channels         [ledgerCount][ledgerCount][]queuedBatch
	// stalled has, by sender, the receivers whose channels deliver nothing.
	stalled                     [ledgerCount]label.Set
	dishonest, crashed, retired label.Set
	// retirements has the encoded proof.Retirement of each of retired.
	retirements map[label.LedgerID][]byte
	// statements has every statement that a ledger has certified, for relays.
	statements []sentStatement
	orders     []*knownOrder
	// requestCount makes the references unique.
	requestCount int
	// dropPercent of a dishonest ledger's messages are lost. basketPercent is the chance of each further input.
	dropPercent, basketPercent int
	// With few issuers and owners, receipts return to their sources more often, and more baskets can be fast.
	issuerCount, ownerCount int
	// hasTerms adds locks, freezes and indivisible lots to the workload.
	hasTerms bool
	// hasAccounts adds owners and holders that are accounts, and requests that lack their thresholds.
	hasAccounts bool
	// hasKinds makes some ledgers issue cash, and the others try to.
	hasKinds bool
	observations
}

// violation is the value of the panic that ends a run.
type violation struct{ error }

// convertPanic needs the stack of the panic.
func convertPanic(cause any) violation {
	if converted, isViolation := cause.(violation); isViolation {
		return converted
	}
	return violation{fmt.Errorf("%w: panic: %v\n%s", soundness.ErrViolation, cause, debug.Stack())}
}

// RunSeed runs the schedule of seed, which has seed modulo 3 dishonest ledgers, and crashes
// or retires up to three ledgers at random steps. An odd seed executes every block in partitions.
// Receipts get terms from sim.FirstTermsSeed on, accounts from sim.FirstAccountSeed on, and cash from sim.FirstKindSeed on. trace may be nil.
func RunSeed(seed uint64, trace io.Writer) (sim.Coverage, error) {
	return runWorld(seed, trace, func(w *world) {
		w.minParallelBytes, w.hasTerms, w.hasAccounts = int(seed%2), seed >= sim.FirstTermsSeed, seed >= sim.FirstAccountSeed
		w.hasKinds = seed >= sim.FirstKindSeed
		w.runRandomSchedule(int(seed % 3))
	})
}

// runWorld returns the first violation in body.
func runWorld(seed uint64, trace io.Writer, body func(*world)) (coverage sim.Coverage, err error) {
	w := &world{
		random: rand.New(rand.NewPCG(seed, 0)), trace: trace, coverage: sim.Coverage{},
		retirements: map[label.LedgerID][]byte{}, client: newClient(), observations: makeObservations(),
	}
	defer func() {
		if cause := recover(); cause != nil {
			coverage, err = w.coverage, fmt.Errorf("seed %d: %w", seed, convertPanic(cause).error)
		}
		for _, created := range w.nodes {
			if created != nil {
				w.coverage["partitions.executed"] += created.ParallelInputCount
				w.coverage["partitions.discarded"] += created.DiscardedInputCount
				created.store.Close()
			}
		}
	}()
	body(w)
	return w.coverage, nil
}

func (w *world) runRandomSchedule(dishonestCount int) {
	for w.dishonest.Len() < dishonestCount {
		w.dishonest.Add(w.drawMember(allLedgers))
	}
	w.dropPercent, w.basketPercent = w.random.IntN(3)*15, 15+w.random.IntN(3)*30
	w.issuerCount, w.ownerCount = drawElement(w, 1, 2, 4, 4, 5), drawElement(w, 1, 3, 3)
	w.tracef("the dishonest ledgers are %v", w.dishonest)
	policies := make([]proof.Policies, ledgerCount)
	for index := range policies {
		policies[index] = proof.Policies{RequireConfirmed: w.drawPercent(30), ManualEndorsement: w.drawPercent(30)}
	}
	// Small limits move records to the disk, and make blocks defer their work.
	w.createNodes(policies, drawElement(w, 0, 0, 256), drawElement(w, 0, minWorkBytes, 1500, 3000))
	w.issueReceipts()
	failureStep, failureCount := w.random.IntN(stepsPerSeed), w.random.IntN(4)
	for step := range stepsPerSeed {
		if step >= failureStep && failureCount > 0 && w.maybeInjectFailure() {
			failureCount--
		}
		w.runRandomStep()
	}
	w.checkTermination()
}

func (w *world) createNodes(policies []proof.Policies, memoryBytes, workBytes int) {
	w.manifest = prooftest.NewManifest(ledgerCount)
	for id := range allLedgers.All() {
		info := &w.manifest.Ledgers[id]
		info.OperatorKey = sim.OperatorSigner(id).PublicKey()
		info.Policies = policies[id]
	}
	if w.hasKinds {
		sim.RegisterCash(w.manifest)
	}
	w.manifest.Sign(prooftest.Authority)
	genesis := w.createGenesis()
	w.outcomes.RecordManifest(w.manifest)
	w.genuineness.RecordManifest(w.manifest)
	w.tracef("the memory limit is %d bytes, and the budget %d", memoryBytes, workBytes)
	for id := range allLedgers.All() {
		w.nodes[id] = newNode(id, genesis, w.manifest, memoryBytes, workBytes, w.minParallelBytes)
	}
}

func (w *world) runRandomStep() {
	id := w.drawMember(allLedgers)
	switch draw := w.random.IntN(100); {
	case draw < 12 || len(w.orders) == 0:
		w.submitRandomOrder()
	case draw < 16:
		order := w.drawRecentOrder()
		w.submitOrder(w.drawMember(order.Request.Order.Sources()), order)
	case draw < 18:
		w.cancelOrder(w.drawRecentOrder())
	case draw < 24:
		w.advanceClock(id)
	case draw < 27:
		w.stalled[id] = label.NewBitmapSet(w.random.Uint64() & w.random.Uint64()).Intersect(allLedgers)
	case draw < 30:
		w.runOperatorStep(id)
	case draw < 32:
		w.relayStatement()
	case draw < 35:
		w.updateExcludedLedgers(id)
		if order := w.drawRecentOrder(); !order.isForged && w.drawPercent(30) {
			w.watchOrder(order, w.drawPercent(50))
		}
	case draw < 43 && !w.dishonest.IsEmpty():
		w.forgeMessages(w.drawMember(w.dishonest))
	case draw < 55 && w.nodes[id].isTimerDue():
		w.runBlock(id, nil, nil)
	default:
		w.deliverMessages()
	}
}

// advanceClock sets the clock of id a little past another ledger's, and rarely past the rules' longer timeouts.
func (w *world) advanceClock(id label.LedgerID) {
	step := w.drawDuration(time.Second)
	if w.drawPercent(2) {
		step = drawElement(w, 4*time.Second, 12*time.Second, 70*time.Second, 3*time.Hour)
	}
	target := w.nodes[id]
	target.clock = max(target.clock, w.nodes[w.drawMember(allLedgers)].clock.Add(step))
	// A leader's opinion of its peers can be wrong in both directions.
	target.unresponsive = label.Set{}
	if w.drawPercent(15) {
		target.unresponsive = w.stalled[id].Union(w.crashed).Subtract(label.NewSet(id))
	}
	w.runBlock(id, nil, nil)
}

func (w *world) getHealthyLedgers() label.Set {
	return allLedgers.Subtract(w.dishonest).Subtract(w.crashed).Subtract(w.retired)
}

func (w *world) drawPercent(percent int) bool { return w.random.IntN(100) < percent }

func (w *world) drawMember(ledgers label.Set) label.LedgerID {
	return drawElement(w, ledgers.Members()...)
}

func (w *world) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(1 + w.random.Int64N(int64(limit)))
}

// drawRecentIndex prefers the last few of count elements.
func (w *world) drawRecentIndex(count int) int { return max(0, count-1-int(w.random.ExpFloat64()*4)) }

func drawElement[T any](w *world, elements ...T) T { return elements[w.random.IntN(len(elements))] }

func (w *world) tracef(format string, arguments ...any) {
	if w.trace != nil {
		_, _ = fmt.Fprintf(w.trace, format+"\n", arguments...)
	}
}

// requireNoError ends the run unless err is nil.
func (w *world) requireNoError(err error) {
	if err != nil {
		w.tracef("%v", err)
		panic(violation{err})
	}
}
