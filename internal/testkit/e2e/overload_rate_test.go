package e2e

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/api/service"
	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	overloadFactor = 3
	// overloadBatchSize is the number of entries in a batch, and of warrants in an issue.
	overloadBatchSize = 1000
)

// overloadRun submits overloadFactor new orders for each one that the ledger
// commits, so it offers that multiple of the sustainable rate on any machine.
type overloadRun struct {
	requests   []*client.Request
	sendTimes  []time.Time
	isAccepted []bool
	// The latencies are in order of arrival.
	acceptLatencies, errorLatencies []time.Duration
}

// submitAll returns once every request has a response. It calls onError for each OVERLOADED error.
func (o *overloadRun) submitAll(stream service.Replica_ExchangeClient, onError func()) error {
	o.isAccepted = make([]bool, len(o.requests))
	for len(o.acceptLatencies)+len(o.errorLatencies) < len(o.requests) {
		// One batch stays in flight, or the run would wait forever once all the open requests are shed.
		answeredCount := len(o.acceptLatencies) + len(o.errorLatencies)
		for len(o.sendTimes) < min(len(o.requests), max(answeredCount+1, overloadBatchSize+overloadFactor*len(o.acceptLatencies))) {
			batch := new(api.RequestBatch)
			for _, request := range o.requests[len(o.sendTimes):][:overloadBatchSize] {
				batch.Submits = append(batch.Submits, &api.Submit{Tag: uint64(len(o.sendTimes)), Request: request.AppendTo(nil)})
				o.sendTimes = append(o.sendTimes, time.Now())
			}
			if err := stream.Send(batch); err != nil {
				return err
			}
		}
		response, err := stream.Recv()
		if err != nil {
			return fmt.Errorf("after %d requests, %d accepted and %d errors: %w", len(o.sendTimes), len(o.acceptLatencies), len(o.errorLatencies), err)
		}
		for _, tag := range response.AcceptedTags {
			o.isAccepted[tag], o.acceptLatencies = true, append(o.acceptLatencies, time.Since(o.sendTimes[tag]))
		}
		for _, entry := range response.Errors {
			if entry.Code != api.ErrorCode_OVERLOADED {
				return fmt.Errorf("error is %v, expected OVERLOADED", entry)
			}
			o.errorLatencies = append(o.errorLatencies, time.Since(o.sendTimes[entry.Tag]))
			onError()
		}
	}
	return nil
}

func computeMedian(latencies []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(latencies))[len(latencies)/2]
}

func TestOverloadIsRejectedAndDrains(t *testing.T) {
	// The ledger accepts a third of the orders, plus up to 26,000 that are pending when the last one arrives, and as many whose
	// responses the client has yet to read. A whole window of blocks can commit at once, so the run must be several times that.
	const orderCount = 160 * overloadBatchSize
	authority, network := startDevnet(t, "--ledgers", "2")
	heavyUser, holder := newProfile(t), authority.newOwner()
	enrollClient(authority, heavyUser, "--name", "heavy")
	credentials, err := identity.Profile{Directory: heavyUser.directory}.LoadCredentials()
	requireNoError(t, err)
	var run overloadRun
	var ids []receipt.ID
	for len(ids) < orderCount {
		for _, view := range holder.issueReceipts(0, overloadBatchSize) {
			run.requests, ids = append(run.requests, holder.signTransfer(view.State, 1)), append(ids, view.State.ID)
		}
	}
	state := holder.issueReceipt(0)
	stream, err := openStream(t, network.Manifest, credentials)
	requireNoError(t, err)
	// The other client does not use the SDK, whose retries would hide an error.
	otherCredentials, err := identity.Profile{Directory: authority.directory}.LoadCredentials()
	requireNoError(t, err)
	otherStream, err := openStream(t, network.Manifest, otherCredentials)
	requireNoError(t, err)

	overloaded, markOverloaded := context.WithCancel(t.Context())
	start, result := time.Now(), make(chan error, 1)
	go func() {
		defer markOverloaded()
		result <- run.submitAll(stream, markOverloaded)
	}()
	var otherLatencies []time.Duration
	for <-overloaded.Done(); len(result) == 0; {
		request, sendTime := holder.signTransfer(state, 0), time.Now()
		requireNoError(t, otherStream.Send(newSubmitBatch(request.AppendTo(nil))))
		if response, err := otherStream.Recv(); err != nil || len(response.Outcomes) != 1 {
			t.Fatalf("the other client's response is %v with error %v, expected an outcome", response, err)
		}
		otherLatencies = append(otherLatencies, time.Since(sendTime))
		state = holder.requireSaved(request).Receipts[0].State
	}
	requireNoError(t, <-result)
	if len(run.errorLatencies) < orderCount/4 || len(otherLatencies) == 0 {
		t.Fatalf("%d errors and %d transfers of the other client, expected at least %d and 1", len(run.errorLatencies), len(otherLatencies), orderCount/4)
	}
	t.Logf("in %v: %d accepted (median %v), %d errors (median %v); latencies of the other client: %v", time.Since(start),
		len(run.acceptLatencies), computeMedian(run.acceptLatencies), len(run.errorLatencies), computeMedian(run.errorLatencies), otherLatencies)
	if computeMedian(run.errorLatencies) >= computeMedian(run.acceptLatencies) {
		t.Error("errors take as long as commits, expected them not to wait behind the backlog")
	}

	retriedIndex := slices.Index(run.isAccepted, false)
	holder.requireSaved(run.requests[retriedIndex])
	run.isAccepted[retriedIndex] = true
	for ledger, expected := range []map[bool]message.Status{
		{true: message.StatusMoved, false: message.StatusActive},
		{true: message.StatusActive, false: message.StatusUnknown},
	} {
		waitUntil(t, func() error {
			views, err := holder.sdk.Read(newContext(t), label.LedgerID(ledger), ids...)
			for index := range views {
				if actual, expected := views[index].Status, expected[run.isAccepted[index]]; actual != expected {
					return fmt.Errorf("receipt %d is %v at ledger %d, expected %v", index, actual, ledger, expected)
				}
			}
			return err
		})
	}
}
