package loadgen

import (
	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/replica/tracing"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// maxSampledOrders keeps the line of the measurements below maxPartialResultLineSize. Later orders are not recorded.
const maxSampledOrders = 1 << 21

// SampledOrder is the client's view of a saved, timed cross-ledger transfer that the replicas trace.
type SampledOrder struct {
	Key tracing.OrderKey `json:"key"`
	// Issuers are the ledgers whose registration the client awaited.
	Issuers []int `json:"issuers"`
	// The latency runs from Ready to Finished. Submitted is that of the last attempt.
	Ready     receipt.Timestamp `json:"ready"`
	Submitted receipt.Timestamp `json:"submitted"`
	Finished  receipt.Timestamp `json:"finished"`
}

// maybeForceSample implements Options.SampleAll. It postpones the deadline by tracing.SamplePeriod microseconds on average.
func (r *runner) maybeForceSample(request *client.Request) {
	for r.SampleAll && !tracing.IsSampled(&request.ID) {
		request.Order.Header.Deadline++
		request.ID = request.ComputeID(r.client.Network())
	}
}

func (t *task) recordSubmission(request *client.Request) {
	t.sampledOrder = nil
	if !tracing.IsSampled(&request.ID) {
		return
	}
	t.sampledOrder = &SampledOrder{Key: tracing.ComputeOrderKey(&request.ID), Submitted: readClock()}
	if request.Kind == message.RequestOrder && !request.Fast {
		for issuer := range request.Order.Header.Issuers.All() {
			t.sampledOrder.Issuers = append(t.sampledOrder.Issuers, int(issuer))
		}
	}
}

// finishSampledOrder returns nil unless t is a sampled order that has been saved just now.
func (t *task) finishSampledOrder(measured *sample) *SampledOrder {
	order := t.sampledOrder
	if order == nil || measured.isFailed || measured.source == measured.destination {
		return nil
	}
	order.Finished = readClock()
	order.Ready = min(order.Finished.Add(-measured.latency), order.Submitted)
	return order
}
