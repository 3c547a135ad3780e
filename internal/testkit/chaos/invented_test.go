package chaos

import (
	"fmt"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/health"
	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// The receipts name an honest issuer, which never confirms them.
func TestInventedReceiptsLeaveNoRecords(t *testing.T) {
	const orderCount, receiptsPerOrder = 100, 100
	_, s := startScriptWithLiars(t, proof.DefaultPolicies(), 1)
	buyers := []label.LedgerID{firstBuyer, secondBuyer}
	var orders []*client.Request
	for orderIndex := range orderCount {
		states := make([]receipt.State, receiptsPerOrder)
		for index := range states {
			states[index] = byzantine.InventState(s.liar, honestIssuer, s.Owner.PublicKey(), uint64(orderIndex*receiptsPerOrder+index))
		}
		buyer := buyers[orderIndex%len(buyers)]
		order, err := s.Client.BuildTransfer(states, buyer, s.Owner.PublicKey(), client.Options{Lifetime: 10 * time.Second})
		expectNoError(t, err)
		order.Sign(s.Owner)
		s.sendForgeries(forgeExport(order, buyer))
		orders = append(orders, order)
	}
	expectNoError(t, s.err)
	for _, order := range orders {
		outcome, err := s.Client.Watch(s.ctx, order)
		if err != nil || outcome.Status != client.Refused {
			t.Fatalf("order %v is %v with error %v, expected %v", order.ID, outcome.Status, err, client.Refused)
		}
	}
	s.requireOutput(t, "", "evidence", "declare", fmt.Sprint(s.liar), "--reason", "invented receipts", "--yes")
	s.requireOutput(t, s.Client.Manifest().DescribeLedger(s.liar)+": 0", "exposure", fmt.Sprint(s.liar))
	for _, buyer := range buyers {
		expectNoError(t, pollUntilSuccess(s.ctx, recoveryPollInterval, func() error {
			status := health.CollectLedger(s.ctx, s.Client, buyer, 0)
			if status.BacklogError != "" || status.OpenOrderCount != 0 {
				return fmt.Errorf("ledger %d has %d open orders and error %q, expected none", buyer, status.OpenOrderCount, status.BacklogError)
			}
			return nil
		}))
	}
}
