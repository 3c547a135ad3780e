package gateway

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	json "github.com/goccy/go-json"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/clients/tradefile"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	batchPath     = "/v1/batch"
	maxBatchBytes = 256 << 20
	// maxConcurrentBatches bounds the files that compete for the ledgers.
	maxConcurrentBatches = 4
	batchFlushInterval   = 100 * time.Millisecond
	batchBufferBytes     = 256 << 10
	// A trade that the SDK has shed is repeated after a delay that doubles.
	overloadRetryDelay    = 100 * time.Millisecond
	maxOverloadRetryDelay = time.Second
)

// The outcomes that only a trade of a batch can have.
const (
	outcomeSkipped = "SKIPPED"
	outcomeError   = "ERROR"
)

var errDependencyFailed = errors.New("a trade that this one depends on is not SAVED")

// tradeResult is one line of the response to a batch.
type tradeResult struct {
	ID   string `json:"id"`
	Line int    `json:"line"`
	// Status hides the field of the same JSON name in Outcome.
	Status     string `json:"outcome"`
	IsReplayed bool   `json:"replayed,omitzero"`
	*display.Outcome
	Error errorDetails `json:"error,omitzero"`
}

// batchCall is one request that settles a trade file.
type batchCall struct {
	*call
	gateway *gateway
	// tradeTimeout runs from the start of each trade.
	tradeTimeout time.Duration
	// maxRunningCount is at most maxRunningTrades.
	maxRunningCount int
	trades          []*tradefile.Trade
	locator         chainLocator
	// reusedKeys is the set of the trades that have ended with errKeyReused.
	reusedKeys sync.Map
}

// parseBatch rejects a malformed file as a whole, because an unreadable line could be a link in any chain.
func (g *gateway) parseBatch(request *http.Request) (any, error) {
	if request.Header.Get("Idempotency-Key") != "" {
		return nil, wallet.NewInputError("a batch takes no Idempotency-Key header: the id of each trade is its key")
	}
	timeout, err := parseDuration(request, "timeout", defaultTimeout)
	if err != nil {
		return nil, err
	}
	batch := &batchCall{call: getCall(request), gateway: g, tradeTimeout: timeout}
	err = batch.readTrades(request)
	if err != nil {
		return nil, err
	}
	batch.body, batch.wallet = nil, batch.wallet.FreezeOwners()
	batch.locator.fallback, batch.wallet.Locator = g.wallet.Locator, &batch.locator
	ctx := context.WithoutCancel(request.Context()) // The timeout applies to each trade.
	findOutputs := func(trade *tradefile.Trade) ([]receipt.ID, error) { return batch.findStoredOutputs(ctx, trade) }
	return batch, tradefile.LinkTrades(batch.trades, batch.wallet.ParseOwner, findOutputs)
}

// streamResponse settles the trades. If the client disconnects or its token is revoked, no further trade starts.
func (b *batchCall) streamResponse(response http.ResponseWriter, request *http.Request) {
	ctx, cancel := context.WithCancelCause(request.Context())
	defer cancel(nil)
	response.Header().Set("Content-Type", "application/jsonl")
	response.Header().Set("X-Accel-Buffering", "no") // Otherwise nginx holds the lines back.
	controller, buffered := http.NewResponseController(response), bufio.NewWriterSize(response, batchBufferBytes)
	flush := func() {
		_ = controller.SetWriteDeadline(time.Now().Add(responseTimeout)) // If it fails, so do the writes.
		err := errors.Join(b.limits.checkRevocation(), buffered.Flush(), controller.Flush())
		if err != nil {
			cancel(err)
		}
	}
	ticker := time.NewTicker(batchFlushInterval)
	defer ticker.Stop()
	schedule := newBatchSchedule(b.trades, b.maxRunningCount, func(job batchJob) batchCompletion { return b.runJob(ctx, job) })
	defer schedule.stopWorkers()
	counts := map[string]int{client.Saved.String(): 0, client.Refused.String(): 0, client.Pending.String(): 0, outcomeSkipped: 0, outcomeError: 0}
	for schedule.startReadyJobs(); schedule.runningCount > 0; schedule.startReadyJobs() {
		select {
		case <-ticker.C:
			schedule.window.maybeGrow(time.Now(), len(schedule.ready) > 0)
			flush()
		case completion := <-schedule.completions:
			schedule.completeJob(completion)
			counts[completion.status]++
			_, _ = buffered.Write(completion.line) // Flush returns the same error.
		}
	}
	_ = json.NewEncoder(buffered).Encode(map[string]any{"summary": counts})
	flush()
}

func (b *batchCall) runJob(ctx context.Context, job batchJob) batchCompletion {
	result := tradeResult{ID: job.trade.ID, Line: job.trade.Line, Status: outcomeError}
	outcome, isReplayed, err := b.settleTrade(ctx, job)
	if err == nil {
		result.Status, result.IsReplayed = outcome.Status.String(), isReplayed
		result.Outcome = new(b.gateway.describeOutcome(ctx, &outcome))
	} else {
		_, result.Error = describeError(err)
	}
	if errors.Is(err, errDependencyFailed) {
		result.Status = outcomeSkipped
	}
	if errors.Is(err, errKeyReused) {
		b.reusedKeys.Store(job.trade, nil)
	}
	outputs := make([]receipt.ID, len(outcome.Receipts))
	for index := range outputs {
		outputs[index] = outcome.Receipts[index].State.ID
	}
	job.trade.SetOutputs(outputs)
	b.gateway.metrics.batchTrades.WithLabelValues(result.Status).Inc()
	line, _ := json.Marshal(&result) // None of its types can fail.
	return batchCompletion{job, result.Status, append(line, '\n')}
}

// settleTrade looks the key up even after a failed dependency, so that an order of an earlier call is never reported as skipped.
func (b *batchCall) settleTrade(ctx context.Context, job batchJob) (client.Outcome, bool, error) {
	if ctx.Err() != nil {
		return client.Outcome{}, false, fmt.Errorf("%w: the batch was interrupted: %w", client.ErrUnavailable, context.Cause(ctx))
	}
	ctx, cancel := context.WithTimeout(ctx, b.tradeTimeout)
	defer cancel()
	operation, err := b.newKeyedOperation(job)
	if err != nil {
		return client.Outcome{}, false, err
	}
	isBuilt := false
	operation.build = func() (*client.Request, error) {
		isBuilt = true
		return b.buildRequest(ctx, job)
	}
	settleContext := ctx
	if job.isCongested { // Sales that wait for an issuer that is down must leave slots for the file's other trades.
		settleContext, _ = client.WithFailFast(ctx)
	}
	for delay := overloadRetryDelay; ; delay = min(2*delay, maxOverloadRetryDelay) {
		outcome, isReplayed, err := b.gateway.settler.settleOnce(settleContext, operation)
		if !errors.Is(err, client.ErrOverloaded) {
			b.locator.recordOutcome(&outcome, !isReplayed && len(job.trade.Dependents) > 0)
			return outcome, isReplayed && !isBuilt, err
		}
		isActive := timing.Sleep(ctx, delay)
		if !isActive {
			return outcome, false, err
		}
	}
}

func (b *batchCall) buildRequest(ctx context.Context, job batchJob) (*client.Request, error) {
	if job.failed != nil {
		return nil, fmt.Errorf("%w: %q in line %d", errDependencyFailed, job.failed.ID, job.failed.Line)
	}
	operation, err := job.trade.ResolveOperation()
	if err != nil {
		return nil, err
	}
	return b.buildRoutableRequest(ctx, operation)
}
