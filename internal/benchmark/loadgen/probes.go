package loadgen

import (
	"cmp"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// Probes are calls whose answers only the history checker evaluates.
const (
	// maxProbeCount limits the outstanding probes. Past it, probes are skipped.
	maxProbeCount = 4096
	// maxProbeDelay spreads the reads over the steps of an order in flight.
	maxProbeDelay = 100 * time.Millisecond
	// One operation in readProbeInterval gets read probes, and one in doubleSpendInterval a double spend.
	readProbeInterval   = 4
	doubleSpendInterval = 16
)

// admitProbe reports whether current gets a probe. If so, the caller must call finishProbe.
func (r *runner) admitProbe(current *task, interval int) bool {
	if !r.Probes || len(current.inputs) == 0 || current.lineNumber%interval != 0 || r.probeCount.Load() >= maxProbeCount {
		return false
	}
	r.probeCount.Add(1)
	r.probes.Add(1)
	return true
}

func (r *runner) finishProbe() {
	r.probeCount.Add(-1)
	r.probes.Done()
}

// sendReadProbes reads the first input of current at its source and at the destination, after delay.
func (r *runner) sendReadProbes(current *task, delay time.Duration) {
	for _, isSource := range [...]bool{true, false} {
		if !r.admitProbe(current, readProbeInterval) {
			return
		}
		state, ledger := current.inputs[0].state, current.destination
		if isSource {
			ledger = state.Controller
		}
		time.AfterFunc(delay, func() { r.readReceipt(ledger, state.ID, func(message.ReceiptView, error) { r.finishProbe() }) })
	}
}

// sendDoubleSpendProbe signs a second order for the first input of a saved operation.
func (r *runner) sendDoubleSpendProbe(saved *task) {
	if !r.admitProbe(saved, doubleSpendInterval) {
		return
	}
	spent := &saved.inputs[0]
	destination := label.LedgerID((int(saved.destination) + 1) % len(r.operatorKeys))
	item := receipt.NewTransfer(&spent.state, spent.state.Owner)
	item.Authorize([]receipt.State{spent.state}, readClock())
	request := client.NewOrder(r.client.Network(), receipt.Order{
		Header: receipt.OrderHeader{Destination: destination, Deadline: r.computeDeadline()},
		Items:  []receipt.Item{item},
	}, []receipt.State{spent.state.Clone()})
	request.Sign(cmp.Or(spent.holder, spent.owner).signer)
	r.submitRequest(r.client.MarkNew(request), func(client.Outcome, error) { r.finishProbe() })
}
