package main

import (
	cryptorand "crypto/rand"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	minWorkerReceipts, maxWorkerReceipts = 4, 8
	// Lifetimes up to maxRacingLifetime end around the time of the settlement.
	maxRacingLifetime     = 400 * time.Millisecond
	maxLifetime           = 4 * time.Second
	maxStepDelay          = 300 * time.Millisecond
	repeatedTransferCount = 12
)

// worker trades receipts of its own.
type worker struct {
	*recorder
	random *rand.Rand
	// It trades at the ledgers below usedLedgerCount.
	usedLedgerCount int
	// states may be stale, which only causes refusals.
	states []receipt.State
}

// loopGroup repeats functions concurrently until stopLoops.
type loopGroup struct {
	group     errgroup.Group
	isStopped atomic.Bool
}

// startLoop calls step after each random delay up to maxDelay, until step fails.
func (l *loopGroup) startLoop(maxDelay time.Duration, step func() error) {
	l.group.Go(func() error {
		for time.Sleep(rand.N(maxDelay)); !l.isStopped.Load(); time.Sleep(rand.N(maxDelay)) {
			if err := step(); err != nil {
				return err
			}
		}
		return nil
	})
}

func (l *loopGroup) stopLoops() error {
	l.isStopped.Store(true)
	return l.group.Wait()
}

func (r *recorder) startWorkers(loops *loopGroup, workerCount int, seed uint64) {
	for index := range workerCount {
		w := &worker{recorder: r, random: rand.New(rand.NewPCG(seed, uint64(index))), usedLedgerCount: r.ledgerCount}
		loops.startLoop(maxStepDelay, w.runStep)
	}
}

func (w *worker) runStep() error {
	if len(w.states) < minWorkerReceipts {
		w.issueReceipt()
		return nil
	}
	w.random.Shuffle(len(w.states), func(a, b int) { w.states[a], w.states[b] = w.states[b], w.states[a] })
	switch choice := w.random.IntN(20); {
	case w.states[0].Terms != nil:
	case choice <= 1:
		return w.transferWithKey()
	case choice == 2:
		return w.transferRepeatedly()
	case choice <= 6 && w.states[0].Owner.IsAccount():
		return w.submitBelowThreshold(w.states[0])
	}
	return w.tradeReceipts()
}

func (w *worker) drawLedger() label.LedgerID { return label.LedgerID(w.random.IntN(w.usedLedgerCount)) }
func (w *worker) drawOwner() receipt.PublicKey {
	return w.owners[w.random.IntN(ownerCount)].PublicKey()
}

func (w *worker) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(1 + w.random.Int64N(int64(limit)))
}

func (w *worker) drawLifetime() time.Duration {
	if w.random.IntN(3) == 0 {
		return w.drawDuration(maxRacingLifetime)
	}
	return maxLifetime
}

// issueReceipt submits two requests for one warrant number at once.
func (w *worker) issueReceipt() {
	issuer, owner, warrantNumber := w.drawLedger(), w.drawOwner(), cryptorand.Text()
	var results [2]call
	var group sync.WaitGroup
	for index := range results {
		signed := w.signIssuance(issuer, recordedKind, warrantNumber, owner, w.drawLifetime())
		group.Go(func() { results[index] = w.submitUntilFinal(signed, callTimeout) })
	}
	group.Wait()
	for _, result := range results {
		w.applyResult(result)
	}
}

// transferRepeatedly moves one receipt without a delay, so that it makes several hops during one listing or search.
func (w *worker) transferRepeatedly() error {
	state, options := w.states[0], client.Options{Lifetime: maxLifetime, AllowTainted: true}
	for range repeatedTransferCount {
		options.Fast = w.random.IntN(4) > 0
		signed, err := w.signTransfer(state, w.drawLedger(), w.drawOwner(), options)
		if err != nil {
			return err
		}
		result := w.submitUntilFinal(signed, callTimeout)
		w.applyResult(result)
		if len(result.outputStates) == 0 {
			break
		}
		state = result.outputStates[0]
	}
	return nil
}

// drawOrder returns an order that spends the first of w.states, and possibly others.
func (w *worker) drawOrder() (order, error) {
	first := w.states[0]
	terms := call{Ledger: w.drawLedger(), Owner: w.drawOwner(), Inputs: []receipt.State{first}}
	options := client.Options{
		Reference: cryptorand.Text(), Lifetime: w.drawLifetime(), Fast: w.random.IntN(2) == 0, AllowTainted: w.random.IntN(2) == 0,
	}
	if w.random.IntN(8) == 0 {
		options.Trusted = label.NewRangeSet(w.ledgerCount).Subtract(label.NewSet(w.drawLedger()))
	}
	terms.AllowsTainted, terms.Trusted = options.AllowTainted, options.Trusted
	request, err := w.drawTermsOrder(&terms, options)
	switch choice, canSplit := w.random.IntN(12), len(w.states) < maxWorkerReceipts; {
	case request != nil || err != nil:
	case choice == 0 && first.Backing.Issuers() == label.NewSet(first.Controller):
		terms.Ledger, terms.IsRedemption = first.Controller, true
		request = w.writer.BuildRedeem(first, options)
		request.SignAsOperator(w.operators[first.Controller])
	case choice == 1 && canSplit && first.Backing.Total() > 1:
		terms.Ledger, terms.Owner, terms.Change = first.Controller, first.Owner, changeSplit
		request, err = w.writer.BuildSplit(first, []uint64{first.Backing.Total() / 2}, options)
	case choice == 2 && canSplit:
		terms.Ledger, terms.Owner, terms.Change = first.Controller, first.Owner, changeSplit
		if len(first.Backing) > 1 {
			terms.Change = changeSeparation
		}
		request, err = w.writer.BuildSplitByIssuer(first, options)
	case choice == 3 && len(w.states) > 1:
		terms.Inputs, terms.IsMerge = w.drawInputs(), true
		request, err = w.writer.BuildMerge(terms.Inputs, terms.Ledger, terms.Owner, options)
	case choice == 6 && len(w.states) > 1 && first.Owner != w.states[1].Owner:
		terms.Inputs, terms.IsSwap = slices.Clone(w.states[:2]), true
		items := []receipt.Item{receipt.NewTransfer(&first, w.states[1].Owner), receipt.NewTransfer(&w.states[1], first.Owner)}
		request, err = w.writer.BuildOrder(items, terms.Inputs, terms.Ledger, options)
	case choice <= 5:
		terms.Inputs = w.drawInputs()
		fallthrough
	default:
		request, err = w.writer.BuildTransfer(terms.Inputs, terms.Ledger, terms.Owner, options)
	}
	if err != nil {
		return order{}, err
	}
	return w.signOrder(request, terms), nil
}

// drawInputs sometimes takes all states, so that an order has many sources, and several inputs at some.
func (w *worker) drawInputs() []receipt.State {
	if w.random.IntN(3) == 0 {
		return slices.Clone(w.states)
	}
	return slices.Clone(w.states[:min(len(w.states), 2+w.random.IntN(2))])
}

// tradeReceipts submits one order, or two that conflict. Meanwhile it reads their inputs, and cancels some.
func (w *worker) tradeReceipts() error {
	results := make([]call, 1+w.random.IntN(4)/3)
	var group sync.WaitGroup
	defer group.Wait()
	for index := range results {
		signed, err := w.drawOrder()
		if err != nil {
			return err
		}
		first, firstTimeout, readDelay := w.states[0], w.drawLifetime(), w.drawDuration(maxRacingLifetime/2)
		w.maybeCancelOrder(&group, signed)
		group.Go(func() {
			results[index] = w.submitUntilFinal(signed, firstTimeout)
			ids := []receipt.ID{first.ID}
			for _, output := range results[index].Views {
				ids = append(ids, output.State.ID)
			}
			w.readClaims(callTimeout, signed.terms.Ledger, ids...)
		})
		choice := w.random.IntN(12)
		group.Go(func() {
			time.Sleep(readDelay)
			switch choice {
			case 0:
				w.findReceipt(call{Interface: drawWeightedInterface()}, callTimeout, first.ID)
			case 1:
				w.requestStatus(drawWeightedInterface(), signed.withoutFast(), callTimeout)
			case 2:
				w.endorseReceipt(signed.terms.Ledger, first.ID)
			case 3:
				w.proveReceipt(callTimeout, first.Controller, first.ID)
			case 4:
				w.readHistory(call{Interface: drawWeightedInterface(), Ledger: first.Controller, ReceiptID: first.ID}, callTimeout)
			default:
				w.readClaims(callTimeout, signed.terms.Ledger, first.ID)
				w.readReceipt(call{Interface: drawWeightedInterface(), Ledger: first.Controller}, callTimeout, first.ID)
			}
		})
	}
	group.Wait()
	for _, result := range results {
		w.applyResult(result)
	}
	return nil
}

func (w *worker) removeState(id receipt.ID) (found bool) {
	previousCount := len(w.states)
	w.states = slices.DeleteFunc(w.states, func(state receipt.State) bool { return state.ID == id })
	return len(w.states) < previousCount
}

func (w *worker) applyResult(result call) {
	for _, input := range result.Inputs {
		views := w.readClaims(callTimeout, input.Controller, input.ID)
		if result.Status == client.Saved {
			w.removeState(input.ID)
		} else if len(views) == 1 && views[0].Status == message.StatusActive && w.removeState(input.ID) {
			w.states = append(w.states, views[0].State)
		}
	}
	if result.Status == client.Saved && !result.IsRedemption {
		w.states = append(w.states, result.outputStates...)
	}
}
