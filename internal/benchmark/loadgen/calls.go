package loadgen

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/benchmark/calllog"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// transientErrorDelay is the delay before a call is repeated after a retryable error.
const transientErrorDelay = 200 * time.Millisecond

func readClock() receipt.Timestamp { return receipt.NewTimestamp(time.Now()) }

// connectTimeout limits the wait for a replica that is down.
const connectTimeout = 3 * time.Second

// connectReplicas opens a stream to every replica, so that no handshake is timed.
func (r *runner) connectReplicas() {
	ctx, cancel := context.WithTimeout(r.ctx, connectTimeout)
	defer cancel()
	var group sync.WaitGroup
	for ledger := range label.NewRangeSet(len(r.operatorKeys)).All() {
		for index := range uint8(proof.ReplicaCount) {
			group.Go(func() {
				_, _ = r.client.QueryReplica(ctx, proof.ReplicaID{Ledger: ledger, Index: index}, api.QueryStatus, nil)
			})
		}
	}
	group.Wait()
}

// shouldRepeatCall reports whether err is retryable, and if so counts the retry.
func (r *runner) shouldRepeatCall(err error) bool {
	for _, transient := range [...]error{client.ErrOverloaded, client.ErrUnavailable} {
		if errors.Is(err, transient) && r.ctx.Err() == nil {
			r.countRetry(transient.Error())
			return true
		}
	}
	return false
}

// submitRequest is SubmitAsync, and records the history. If there is one, request must not be reused.
func (r *runner) submitRequest(request *client.Request, handle func(client.Outcome, error)) {
	// The trace fixes each receipt's next destination, so a lock delays nothing that could proceed.
	request.AllowUnavailable = true
	if r.History == nil {
		r.client.SubmitAsync(r.ctx, request, handle)
		return
	}
	start := readClock()
	r.client.SubmitAsync(r.ctx, request, func(outcome client.Outcome, err error) {
		record := calllog.NewRequestRecord(request.ID, &request.Request, request.InputStates, outcome.Receipts)
		record.Start, record.End, record.Outcome = start, max(start, readClock()), outcome.Status.String()
		if outcome.Status == client.Refused {
			record.Reason = outcome.Reason.String()
		}
		if errors.Is(err, client.ErrOverloaded) {
			record.Outcome = calllog.Shed
		}
		r.History.WriteRecord(record)
		handle(outcome, err)
	})
}

// ignoreUnverifiedTaint lets a run continue while only one ledger is up. The model
// checks each view, and does not rely on the other ledgers' evidence.
func ignoreUnverifiedTaint(err error) error {
	if errors.Is(err, client.ErrTaintUnverified) {
		return nil
	}
	return err
}

// readReceipt is ReadAsync, and records the history.
func (r *runner) readReceipt(ledger label.LedgerID, id receipt.ID, handle func(message.ReceiptView, error)) {
	if r.History == nil {
		r.client.ReadAsync(r.ctx, ledger, id, handle)
		return
	}
	start := readClock()
	r.client.ReadAsync(r.ctx, ledger, id, func(view message.ReceiptView, err error) {
		if ignoreUnverifiedTaint(err) == nil {
			r.History.WriteRecord(calllog.NewReadRecord(start, max(start, readClock()), ledger, view))
		}
		handle(view, err)
	})
}
