package main

import (
	"context"
	"crypto/ed25519"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	ownerCount  = 3
	callTimeout = 3 * time.Second
	retryDelay  = 100 * time.Millisecond
	// finalPhaseTimeout, plus twice the duration of the load, bounds the calls after the last fault.
	finalPhaseTimeout = 5 * time.Minute
	finalCallTimeout  = 30 * time.Second
	finalConcurrency  = 64
)

// order is a signed request, and the fields that all calls about it share.
type order struct {
	request *client.Request
	terms   call
}

// recorder makes SDK calls and records them. It is safe for concurrent use.
type recorder struct {
	ctx    context.Context
	cancel context.CancelFunc
	// The two clients share no state, so a read cannot profit from a submission.
	writer, reader *client.Client
	ledgerCount    int
	operators      []client.Signer
	owners         []client.Signer
	start          time.Time

	mutex  sync.Mutex
	calls  []call
	orders []order
}

func openRecorder(ctx context.Context, directory string) (_ *recorder, err error) {
	r := &recorder{start: time.Now()}
	config, err := client.LoadConfig(directory)
	if err != nil {
		return nil, err
	}
	r.ledgerCount = len(config.Manifest.Ledgers)
	for _, ledger := range config.Manifest.Ledgers {
		operator, err := client.LoadSigner(directory, ledger.OperatorKey)
		if err != nil {
			return nil, err
		}
		r.operators = append(r.operators, operator)
	}
	for range ownerCount {
		_, key, err := ed25519.GenerateKey(nil)
		if err != nil {
			return nil, err
		}
		r.owners = append(r.owners, client.NewSigner(key))
	}
	if r.writer, err = client.New(config); err != nil {
		return nil, err
	}
	if r.reader, err = client.New(config); err != nil {
		r.writer.Close()
		return nil, err
	}
	r.ctx, r.cancel = context.WithCancel(ctx)
	return r, nil
}

func (r *recorder) closeClients() {
	r.cancel()
	r.writer.Close()
	r.reader.Close()
}

func (r *recorder) recordCall(recorded call, timeout time.Duration, invoke func(context.Context, *call) error) call {
	ctx, cancel := context.WithTimeout(r.ctx, timeout)
	defer cancel()
	recorded.Start = time.Since(r.start)
	err := invoke(ctx, &recorded)
	recorded.End = time.Since(r.start)
	if err != nil {
		recorded.Error = err.Error()
		recorded.IsPruned, recorded.IsDuplicate = errors.Is(err, client.ErrPruned), errors.Is(err, client.ErrDuplicateReceipt)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.calls = append(r.calls, recorded)
	return recorded
}

// requestOutcome makes a call of kind callSubmit or callStatus.
func (r *recorder) requestOutcome(kind callKind, signed order, timeout time.Duration) call {
	signed.terms.Kind = kind
	return r.recordCall(signed.terms, timeout, func(ctx context.Context, recorded *call) (err error) {
		var outcome client.Outcome
		if kind == callSubmit {
			outcome, err = r.writer.Submit(ctx, signed.request)
		} else {
			outcome, err = r.reader.GetOutcome(ctx, signed.request.ID)
		}
		recorded.Status, recorded.Reason, recorded.Views = outcome.Status, outcome.Reason.String(), outcome.Receipts
		return err
	})
}

// submitUntilFinal abandons the first attempt after firstTimeout.
func (r *recorder) submitUntilFinal(signed order, firstTimeout time.Duration) call {
	r.mutex.Lock()
	r.orders = append(r.orders, signed)
	r.mutex.Unlock()
	result := r.requestOutcome(callSubmit, signed, firstTimeout)
	for result.Status == client.Pending && !result.IsPruned && r.ctx.Err() == nil {
		time.Sleep(retryDelay)
		result = r.requestOutcome(callSubmit, signed, callTimeout)
	}
	return result
}

func (r *recorder) readReceipts(kind callKind, timeout time.Duration, ledger label.LedgerID, ids ...receipt.ID) []message.ReceiptView {
	return r.recordCall(call{Kind: kind, Ledger: ledger}, timeout, func(ctx context.Context, recorded *call) (err error) {
		recorded.Views, err = r.reader.ReadClaims(ctx, ledger, ids...)
		return err
	}).Views
}

func (r *recorder) findReceipt(id receipt.ID) {
	r.recordCall(call{Kind: callFind}, callTimeout, func(ctx context.Context, recorded *call) error {
		found, err := r.reader.FindReceipts(ctx, id)
		if err == nil {
			recorded.Ledger, recorded.Views = found[0].Ledger, []message.ReceiptView{found[0].ReceiptView}
		}
		return err
	})
}

func (r *recorder) endorseReceipt(ledger label.LedgerID, id receipt.ID) {
	r.recordCall(call{Kind: callEndorse, Ledger: ledger}, callTimeout, func(ctx context.Context, recorded *call) error {
		request := r.writer.BuildEndorse(ledger, []receipt.ID{id}, client.Options{Lifetime: maxLifetime})
		request.SignAsOperator(r.operators[ledger])
		outcome, err := r.writer.Submit(ctx, request)
		recorded.Status, recorded.Reason, recorded.Views = outcome.Status, outcome.Reason.String(), outcome.Receipts
		return err
	})
}

// recordFinalState runs after the workers. It asks for every outcome again, and
// reads every receipt at every ledger, the holdings and the histories.
func (r *recorder) recordFinalState() {
	time.Sleep(maxLifetime)
	var group errgroup.Group
	group.SetLimit(finalConcurrency)
	for _, signed := range r.orders {
		group.Go(func() error {
			r.requestOutcome(callSubmit, signed, finalCallTimeout)
			r.requestOutcome(callStatus, signed, finalCallTimeout)
			return nil
		})
	}
	_ = group.Wait() // The errors are in the record.
	isKnown := map[receipt.ID]bool{}
	for _, recorded := range r.calls {
		for _, view := range recorded.Views {
			isKnown[view.State.ID] = true
		}
	}
	ids, ledgers := slices.Collect(maps.Keys(isKnown)), label.NewRangeSet(r.ledgerCount)
	deadline := time.Now().Add(finalCallTimeout)
	for ledger := range ledgers.All() {
		for slices.ContainsFunc(r.readReceipts(callRead, callTimeout, ledger, ids...), isUnresolved) && time.Now().Before(deadline) {
			time.Sleep(time.Second)
		}
		for _, view := range r.readReceipts(callFinalRead, finalCallTimeout, ledger, ids...) {
			if view.Status.IsLive() {
				group.Go(func() error { r.readHistory(ledger, view); return nil })
			}
		}
	}
	_ = group.Wait()
	for _, owner := range r.owners {
		r.recordCall(call{Kind: callHoldings, Owner: owner.PublicKey()}, finalCallTimeout, func(ctx context.Context, recorded *call) error {
			views, _, err := r.reader.ListHoldings(ctx, client.Owner{PublicKey: owner.PublicKey(), Signer: owner}, ledgers)
			for _, view := range views {
				recorded.Views = append(recorded.Views, *view)
			}
			return err
		})
	}
}

func isUnresolved(view message.ReceiptView) bool {
	return view.Status == message.StatusOutgoing || view.Status == message.StatusActive && (!view.Confirmed || !view.Label.DisputedBy.IsEmpty())
}

func (r *recorder) readHistory(ledger label.LedgerID, view message.ReceiptView) {
	terms := call{Kind: callHistory, Ledger: ledger, Views: []message.ReceiptView{view}}
	r.recordCall(terms, finalPhaseTimeout, func(ctx context.Context, recorded *call) error {
		history, err := r.reader.GetHistory(ctx, ledger, view.State.ID)
		recorded.Events, recorded.IsPruned = history.Events, !history.Pruned.IsEmpty()
		return err
	})
}
