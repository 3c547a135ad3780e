package query

import (
	"encoding/json"
	"math/big"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/common/challenge"
	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// maxDecisionBlocks bounds the blocks that one query reads. A liar that moves a receipt
// through this ledger more often than that hides its first Export from auditors.
const maxDecisionBlocks = 1 << 16

func (s *Service) handleFaults(request) (response, error) {
	return newJSONResponse(s.config.Evidence.FaultyLedgers()), nil
}

func (s *Service) handleFault(_ request, accused label.LedgerID) (response, error) {
	fault, found := s.config.Ledger.FindFault(accused)
	if !found {
		return response{}, newError(api.ErrorCode_INVALID, "ledger %d has no evidence against ledger %d", s.loop.ID().Ledger, accused)
	}
	return newJSONResponse(auditquery.Fault{Kind: fault.Kind, Payload: fault.Payload, Time: fault.Time}), nil
}

func (s *Service) handleTotals(request) (response, error) {
	totals := auditquery.Totals{Height: s.config.Engine.CommittedHeight(), Outstanding: map[string]*big.Int{}, PeerHeights: s.config.Channels.ListPeerHeights()}
	for _, total := range s.config.Ledger.ListIssuerTotals() {
		totals.Outstanding[total.Kind] = new(big.Int).Sub(total.Issued, total.Redeemed)
	}
	return newJSONResponse(totals), nil
}

func (s *Service) handleDecisions(q request, subject proof.Subject) (response, error) {
	q.meter.work += evidenceReadCost
	return response{build: func() ([]byte, error) {
		relay := proof.Relay{Statements: s.config.Evidence.FindDecisions(subject, maxDecisionBlocks)}
		return relay.AppendTo(nil), nil
	}}, nil
}

func (s *Service) handleSettlements(q request, orders []receipt.OrderID) (response, error) {
	if len(orders) > auditquery.MaxSettlementOrders {
		return response{}, newError(api.ErrorCode_INVALID, "order count is %d, limit is %d", len(orders), auditquery.MaxSettlementOrders)
	}
	return response{build: func() ([]byte, error) {
		heights, err := archive.FindSettlementHeights(q.meter, orders)
		if err != nil {
			return nil, classifyArchiveError(err)
		}
		return json.Marshal(heights)
	}}, nil
}

func (s *Service) handleMoves(q request, id receipt.ID) (response, error) {
	q.meter.work += evidenceReadCost
	return response{build: func() ([]byte, error) {
		statements, err := s.config.Evidence.FindMoves(id, maxDecisionBlocks)
		return (&proof.Relay{Statements: statements}).AppendTo(nil), classifyArchiveError(err)
	}}, nil
}

func (s *Service) handleAnswer(q request, gap challenge.Gap) (response, error) {
	q.meter.work += evidenceReadCost
	if gap.Exporter != s.loop.ID().Ledger {
		return response{}, newError(api.ErrorCode_INVALID, "exporter is %d, this is ledger %d", gap.Exporter, s.loop.ID().Ledger)
	}
	return response{build: func() ([]byte, error) { return s.config.Evidence.FindAnswer(gap), nil }}, nil
}

func (s *Service) handleHeightBefore(q request, time receipt.Timestamp) (response, error) {
	committedHeight := s.config.Engine.CommittedHeight()
	return response{build: func() ([]byte, error) {
		height, err := archive.FindHeightBefore(q.meter, time, committedHeight)
		if err != nil {
			return nil, classifyArchiveError(err)
		}
		return json.Marshal(height)
	}}, nil
}
