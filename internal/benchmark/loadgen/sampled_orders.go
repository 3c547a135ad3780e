package loadgen

import (
	"slices"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/replica/tracing"
	"github.com/tevora-clearing/tessera/receipt"
)

// maxSampledOrders keeps the line of the measurements below maxPartialResultLineSize. Later orders are not recorded.
const maxSampledOrders = 1 << 21

// SampledOrder is the client's view of a saved, timed cross-ledger transfer that the replicas trace.
type SampledOrder struct {
	Key     tracing.OrderKey `json:"key"`
	Issuers []int            `json:"issuers"`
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

func (t *task) recordSubmission(id *receipt.OrderID) {
	t.sampledOrder = nil
	if tracing.IsSampled(id) {
		t.sampledOrder = &SampledOrder{Key: tracing.ComputeOrderKey(id), Submitted: readClock()}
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
	for index := range t.inputs {
		for _, share := range t.inputs[index].state.Backing {
			order.Issuers = append(order.Issuers, int(share.Issuer))
		}
	}
	slices.Sort(order.Issuers)
	order.Issuers = slices.Compact(order.Issuers)
	return order
}
