package query

import (
	"errors"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/statement"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// statementCacheSize is the number of statements of several pages that stay in memory until their last page is read.
const statementCacheSize = 4

func (s *Service) handleCut(q request, query api.CutQuery) (response, error) {
	ledger, committedHeight := s.loop.ID().Ledger, s.config.Engine.CommittedHeight()
	if count := len(query.MaxTimes); count <= int(ledger) || count > label.MaxLedgers || query.MaxTimes[ledger] < 0 || query.MaxTimes[ledger] == receipt.Never {
		return response{}, newError(api.ErrorCode_INVALID, "max_times has %d values, expected at most %d, with a time from 1970 on for ledger %d", count, label.MaxLedgers, ledger)
	}
	return newArchiveResponse(func() (api.CutResult, error) { return statement.FindCut(q.meter, ledger, committedHeight, query) }), nil
}

// handleSettled needs no role: an order ID gives access to its outcome.
func (s *Service) handleSettled(q request, query api.SettledQuery) (response, error) {
	if len(query.OrderIDs) > api.MaxSettledOrders {
		return response{}, newError(api.ErrorCode_INVALID, "order_ids has %d values, limit is %d", len(query.OrderIDs), api.MaxSettledOrders)
	}
	return newArchiveResponse(func() ([]bool, error) { return statement.ListSettled(q.meter, query) }), s.checkHeight(query.MaxHeight)
}

func (s *Service) handlePastHoldings(q request, query api.StatementQuery) (response, error) {
	selector := statement.Selector{Owner: query.Owner, AsHolder: query.AsHolder}
	return newArchiveResponse(func() (api.StatementPage, error) { return s.readStatementPage(q, query, selector) }), s.checkHeight(query.Height)
}

// handleStock starts a checkpoint if the blocks since the last one are pruned, so that the current stock stays available.
func (s *Service) handleStock(q request, query api.StatementQuery) (response, error) {
	isPruned := false
	result := newArchiveResponse(func() (api.StatementPage, error) {
		page, err := s.readStatementPage(q, query, statement.Selector{IsStock: true})
		isPruned = errors.Is(err, storagetypes.ErrPruned)
		return page, err
	})
	result.finish = func() {
		if isPruned {
			s.maybeStartCheckpoint()
		}
	}
	return result, s.checkHeight(query.Height)
}

// readStatementPage is safe on any thread.
func (s *Service) readStatementPage(q request, query api.StatementQuery, selector statement.Selector) (_ api.StatementPage, err error) {
	selector.Network, selector.Ledger, selector.Height, selector.Retired = s.config.Keyring.Network(), s.loop.ID().Ledger, query.Height, query.Retired
	pages, isCached := s.statements.Get(selector)
	if !isCached {
		pages, err = statement.ComputePages(q.meter, s.config.Checkpoints, selector)
		if err != nil {
			return api.StatementPage{}, err
		}
	}
	page := pages[min(int(query.PageIndex), len(pages)-1)]
	if page.IsLast {
		s.statements.Remove(selector)
	} else {
		s.statements.Add(selector, pages)
	}
	return page, nil
}
