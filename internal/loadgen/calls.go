package loadgen

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/history"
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

// submitRequest calls handle with the final outcome of request or with an error, and records the history.
func (r *runner) submitRequest(request *client.Request, handle func(client.Outcome, error)) {
	start := readClock()
	r.client.SubmitAsync(r.ctx, request, func(outcome client.Outcome, err error) {
		if r.History != nil {
			record := history.NewRequestRecord(request.ID, &request.Request, request.InputStates, outcome.Receipts)
			record.Start, record.End, record.Outcome = start, max(start, readClock()), outcome.Status.String()
			if outcome.Status == client.Refused {
				record.Reason = outcome.Reason.String()
			}
			r.History.WriteRecord(record)
		}
		if r.shouldRepeatCall(err) {
			time.AfterFunc(transientErrorDelay, func() { r.submitRequest(request, handle) })
			return
		}
		if err == nil && outcome.Status == client.Pending {
			err = fmt.Errorf("order %v is PENDING: %w", request.ID, cmp.Or(outcome.Cause, context.Cause(r.ctx)))
		}
		handle(outcome, err)
	})
}

// readReceipt calls handle with ledger's view of id or with an error, and records the history.
func (r *runner) readReceipt(ledger label.LedgerID, id receipt.ID, handle func(message.ReceiptView, error)) {
	start := readClock()
	r.client.ReadAsync(r.ctx, ledger, id, func(view message.ReceiptView, err error) {
		if r.shouldRepeatCall(err) {
			time.AfterFunc(transientErrorDelay, func() { r.readReceipt(ledger, id, handle) })
			return
		}
		if err == nil && r.History != nil {
			r.History.WriteRecord(history.NewReadRecord(start, max(start, readClock()), ledger, view))
		}
		handle(view, err)
	})
}
