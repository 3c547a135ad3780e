package sim

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
)

// A ledger that was endorsed away stays down, and the receipt's earlier source has never heard from it.
// The receipt then returns to that source and takes a random route. No order may be delayed.
func TestFormerControllerDelaysNoOrder(t *testing.T) {
	t.Parallel()
	const formerController, hopCount, maxDelay = 3, 8, 2 * time.Second
	for seed := range uint64(4) {
		options := DefaultOptions(seed)
		options.LedgerCount = formerController + 1
		runScenario(t, options, func(s scenario) {
			state := s.issueToSource()
			healChannel := s.DropPackets(func(p *Packet) bool {
				return p.Frame != nil && p.From.ID.Ledger == formerController && p.To.ID.Ledger == source
			})
			state = s.moveReceipt(s.moveReceipt(state, formerController), destination)
			s.RunFor(maxDelay)
			view := s.expectStatus(destination, state.ID, message.StatusActive)
			s.expect(!view.Label.Ledgers().Contains(formerController), "the label is %v, expected ledger %d to be endorsed away", view.Label, formerController)
			healLedger := s.Partition(s.Replicas(formerController)...)
			next := source
			for range hopCount {
				delay := s.measure(func() { state = s.moveReceipt(state, next) })
				s.expect(delay <= maxDelay, "the order to ledger %d took %v, expected at most %v", next, delay, maxDelay)
				next = label.LedgerID(s.Random.IntN(formerController))
				s.RunFor(s.DrawDuration(0, 5*time.Second))
			}
			healChannel()
			healLedger()
		})
	}
}
