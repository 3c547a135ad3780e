package query

import (
	"encoding/json"
	"errors"
	"math/big"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/common/challenge"
	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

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
	totals := auditquery.Totals{Height: s.config.Engine.GetReadPoint().Height, Outstanding: s.listOutstanding(), PeerHeights: s.config.ListPeerHeights()}
	return newJSONResponse(totals), nil
}

// listOutstanding needs the tables.
func (s *Service) listOutstanding() map[string]*big.Int {
	outstanding := map[string]*big.Int{}
	for _, total := range s.config.Ledger.ListIssuerTotals() {
		outstanding[total.Kind] = new(big.Int).Sub(total.Issued, total.Redeemed)
	}
	return outstanding
}

func (s *Service) handleDecisions(q request, subject proof.Subject) (response, error) {
	q.meter.work += evidenceReadCost
	return response{build: func() ([]byte, error) {
		q.meter.needsOlderBlocks = true
		heights, err := q.meter.FindHeights(subject.IndexKey())
		relay := proof.Relay{Statements: s.config.Evidence.FindDecisions(subject, heights)}
		if len(relay.Statements) == 0 && err != nil {
			return nil, classifyArchiveError(err)
		}
		for index := 0; len(relay.Statements) == 0 && index < len(heights); index++ { // The search skips what it cannot read.
			if _, err := q.meter.ReadArchivedBlock(heights[index]); errors.Is(err, storagetypes.ErrUnavailable) {
				return nil, classifyArchiveError(err)
			}
		}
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

func (s *Service) handleMovePage(q request, scan challenge.MoveScan) (response, error) {
	q.meter.work += evidenceReadCost
	return response{build: func() ([]byte, error) {
		page, err := s.config.Evidence.FindMoves(scan)
		q.meter.needsOlderBlocks = page.Height == 0
		return page.AppendTo(nil), classifyArchiveError(err)
	}}, nil
}

func (s *Service) handleEpochChain(_ request, ledger label.LedgerID) (response, error) {
	return response{build: func() ([]byte, error) { return s.config.Keyring.EncodeEpochChain(ledger), nil }}, nil
}

func (s *Service) handleAnswer(q request, gap challenge.Gap) (response, error) {
	q.meter.work += evidenceReadCost
	if gap.Exporter != s.loop.ID().Ledger {
		return response{}, newError(api.ErrorCode_INVALID, "exporter is %d, this is ledger %d", gap.Exporter, s.loop.ID().Ledger)
	}
	return response{build: func() ([]byte, error) { return s.config.Evidence.FindAnswer(gap), nil }}, nil
}

func (s *Service) handleWitness(q request, parameters auditquery.WitnessQuery) (response, error) {
	return response{build: func() ([]byte, error) {
		events, err := archive.ReadEvents(q.meter, parameters.Height)
		if err != nil {
			return nil, classifyArchiveError(err)
		}
		for index, encoded := range events.List {
			if event, err := message.ParseEvent(encoded); err == nil && parameters.Gap.IsContradictedBy(&event) {
				return new(events.ProveEvent(index)).AppendTo(nil), nil
			}
		}
		return nil, nil
	}}, s.checkHeight(parameters.Height)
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
