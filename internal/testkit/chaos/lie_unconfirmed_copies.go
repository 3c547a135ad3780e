package chaos

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// copyLifetime is how long a destination waits for the confirmation of a copy before it refuses it.
	copyLifetime = 15 * time.Second
	// maxLieForgeries Exports of one receipt fit in the request of a byzantine.Lie.
	maxLieForgeries = 32
)

// runUnconfirmedCopies exports two receipts to every honest ledger: one that the liar has
// already sold, without telling the issuer, and one that it holds. It succeeds only
// under the policy require_confirmed, since no second copy may be saved.
func (s *lieScript) runUnconfirmedCopies() {
	spent, firstCopy := s.spendReceipt()
	held := s.acquireReceipt()
	s.waitForFaultEnd()
	spentOrders, spentExports := s.forgeCopies(spent)
	heldOrders, heldExports := s.forgeCopies(held, honestIssuer)
	s.sendForgeriesAtOnce(slices.Concat(spentExports, heldExports))
	s.requireSavedCopies(spentOrders, 0)
	s.requireSavedCopies(heldOrders, 1)
	s.waitForConfirmation(firstCopy)
}

// forgeCopies returns an order of state to each honest ledger, and its Export to that ledger and to otherReceivers.
func (s *lieScript) forgeCopies(state receipt.State, otherReceivers ...label.LedgerID) (orders []*client.Request, exports []byzantine.Forgery) {
	for destination := range s.honestLedgers.All() {
		order := s.signTransferWithOptions(state, destination, client.Options{Fast: true, AllowTainted: true, Lifetime: copyLifetime})
		if s.err != nil {
			return nil, nil
		}
		orders, exports = append(orders, order), append(exports, forgeExport(order, append(otherReceivers, destination)...))
	}
	return orders, exports
}

// sendForgeriesAtOnce does not wait between requests, so that evidence from the first does not overtake the last.
func (s *lieScript) sendForgeriesAtOnce(forgeries []byzantine.Forgery) {
	var group errgroup.Group
	for chunk := range slices.Chunk(forgeries, maxLieForgeries) {
		sender := *s
		group.Go(func() error {
			sender.sendForgeries(chunk...)
			return sender.err
		})
	}
	s.err = errors.Join(s.err, group.Wait())
}

// requireSavedCopies waits for the final outcome of each of orders, of which at most maxCount may be saved.
func (s *lieScript) requireSavedCopies(orders []*client.Request, maxCount int) {
	if s.err != nil {
		return
	}
	var savedBy label.Set
	refusalCounts := map[message.Reason]int{}
	for _, order := range orders {
		switch outcome, err := s.Client.Watch(s.ctx, order); {
		case err != nil || outcome.Status == client.Pending:
			s.err = errors.Join(fmt.Errorf("order %v has no final outcome", order.ID), err, outcome.Cause)
			return
		case outcome.Status == client.Saved:
			savedBy.Add(order.Order.Header.Destination)
		default:
			refusalCounts[outcome.Reason]++
		}
	}
	id := orders[0].InputStates[0].ID
	s.printProgress("receipt %v: %d copies sent, %d saved, refusals %v", id, len(orders), savedBy.Len(), refusalCounts)
	if savedBy.Len() > maxCount {
		s.err = fmt.Errorf("ledgers %v saved a copy of receipt %v, expected at most %d under --require-confirmed", savedBy, id, maxCount)
	}
}
