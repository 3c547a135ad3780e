package replica

import (
	"encoding/json"
	"fmt"
	"math/big"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// maxDecisionBlocks bounds the blocks that one query reads. A liar that moves a receipt
// through this ledger more often than that hides its first Export from auditors.
const maxDecisionBlocks = 1 << 16

func init() {
	registerQuery(auditquery.QueryFaults, func(r *Replica, q query) { r.respondWithJSON(q, r.detection.faulty) })
	registerStateQuery(auditquery.QueryFault, (*Replica).handleFaultQuery)
	registerStateQuery(auditquery.QueryTotals, (*Replica).handleTotalsQuery)
	registerQuery(auditquery.QueryDecisions, (*Replica).handleDecisionsQuery)
	registerQuery(auditquery.QuerySettlements, (*Replica).handleSettlementsQuery)
}

func (r *Replica) handleFaultQuery(q query) {
	var accused label.LedgerID
	if !r.parseQuery(q, &accused) {
		return
	}
	if fault, found := r.ledger.FindFault(accused); found {
		r.respondWithJSON(q, auditquery.Fault{Kind: fault.Kind, Payload: fault.Payload, Time: fault.Time})
	} else {
		r.respondWithError(q.replyAddress, api.ErrorCode_INVALID, fmt.Errorf("ledger %d has no evidence against ledger %d", r.config.ID.Ledger, accused))
	}
}

func (r *Replica) handleTotalsQuery(q query) {
	if !r.requireLedgerAccess(q) {
		return
	}
	totals := auditquery.Totals{Height: r.committed.Header.Height, Outstanding: map[string]*big.Int{}, PeerHeights: r.endpoint.ListPeerHeights()}
	for _, total := range r.ledger.ListIssuerTotals() {
		totals.Outstanding[total.Kind] = new(big.Int).Sub(total.Issued, total.Redeemed)
	}
	r.respondWithJSON(q, totals)
}

func (r *Replica) handleDecisionsQuery(q query) {
	var subject proof.Subject
	if r.requireLedgerAccess(q) && r.parseQuery(q, &subject) {
		r.answerInBackground(q, func() ([]byte, api.ErrorCode, error) {
			relay := proof.Relay{Statements: r.detection.archive.FindDecisions(subject, maxDecisionBlocks)}
			return relay.AppendTo(nil), 0, nil
		})
	}
}

func (r *Replica) handleSettlementsQuery(q query) {
	var orders []receipt.OrderID
	if !r.requireLedgerAccess(q) || !r.parseQuery(q, &orders) {
		return
	}
	r.answerInBackground(q, func() ([]byte, api.ErrorCode, error) {
		if len(orders) > auditquery.MaxSettlementOrders {
			return nil, api.ErrorCode_INVALID, fmt.Errorf("order count is %d, limit is %d", len(orders), auditquery.MaxSettlementOrders)
		}
		heights, err := findSettlementHeights(r.store, orders)
		if err != nil {
			return nil, classifyArchiveError(err), err
		}
		body, err := json.Marshal(heights)
		return body, api.ErrorCode_INTERNAL, err
	})
}

func findSettlementHeights(store Store, orders []receipt.OrderID) ([]uint64, error) {
	results := make([]uint64, len(orders))
	for index, order := range orders {
		heights, err := store.FindHeightsSince(message.IndexKeyOfOrder(order), getEarliestDecisionTime(order))
		if err != nil {
			return nil, err
		}
		for _, height := range heights {
			_, encoded, err := store.ReadCommit(height)
			if err != nil {
				return nil, err
			}
			events, err := SplitEvents(encoded)
			if err != nil {
				return nil, err
			}
			for _, event := range events {
				if kind, id, _ := message.PeekOutcome(event); kind == message.EventSettled && id == order {
					results[index] = height
				}
			}
		}
	}
	return results, nil
}
