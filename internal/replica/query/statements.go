package query

import (
	"errors"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/statement"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// On a busy ledger a replay pauses this long for each byte that it has read, which leaves it about a tenth of a core.
	// Below minBusyBytesPerSecond, the pause is proportional to the load.
	busyPausePerByte = 100 * time.Nanosecond
	minReplayPause   = 2 * time.Millisecond
	// statementCacheTimeout ends the wait for a client's next page.
	statementCacheTimeout = 2 * time.Minute
)

func (s *Service) handleCut(q request, query api.CutQuery) (response, error) {
	ledger, committedHeight := s.loop.ID().Ledger, s.config.Engine.CommittedHeight()
	if count := len(query.MaxTimes); count <= int(ledger) || count > label.MaxLedgers || query.MaxTimes[ledger] < 0 || query.MaxTimes[ledger] == receipt.Never {
		return response{}, newError(api.ErrorCode_INVALID, "max_times has %d values, expected at most %d, with a time from 1970 on for ledger %d", count, label.MaxLedgers, ledger)
	}
	retired := s.config.Ledger.RetiredLedgers()
	isComplete, isKnown := s.checkRetirements()
	if !isKnown {
		return response{}, newError(api.ErrorCode_UNAVAILABLE, "the replica is searching its registry for receipts that ledgers %v have stranded", retired)
	}
	precedesRetirement := !isComplete || !query.Retired.IsSubsetOf(retired)
	for sender := range retired.All() {
		_, appliedAt := s.config.Ledger.ChannelProgress(sender)
		precedesRetirement = precedesRetirement || appliedAt > query.MaxTimes[ledger]
	}
	return newArchiveResponse(func() (api.CutResult, error) {
		result, err := statement.FindCut(q.meter, ledger, committedHeight, query)
		result.Retired, result.PrecedesRetirement = retired, result.PrecedesRetirement || precedesRetirement
		return result, err
	}), nil
}

func (s *Service) handleCheckpoint(q request, height uint64) (response, error) {
	q.meter.addWork(1, frameReadCost)
	return newArchiveResponse(func() (uint64, error) {
		if s.config.Checkpoints == nil {
			return 0, nil
		}
		checkpoints, err := s.config.Checkpoints.ListCheckpoints(height)
		if len(checkpoints) == 0 {
			return 0, err
		}
		return checkpoints[0].BaseHeight, err
	}), nil
}

// handleSettled needs no role: an order ID gives access to its outcome.
func (s *Service) handleSettled(q request, query api.SettledQuery) (response, error) {
	if len(query.OrderIDs) > api.MaxSettledOrders {
		return response{}, newError(api.ErrorCode_INVALID, "order_ids has %d values, limit is %d", len(query.OrderIDs), api.MaxSettledOrders)
	}
	return newArchiveResponse(func() ([]bool, error) { return statement.ListSettled(q.meter, query) }), s.checkHeight(query.MaxHeight)
}

func (s *Service) handlePastHoldings(q request, query api.StatementQuery) (response, error) {
	return newArchiveResponse(s.prepareReplay(q, query, statement.Selector{Owner: query.Owner, AsHolder: query.AsHolder})), s.checkHeight(query.Height)
}

// handleStock starts a checkpoint if the blocks since the last one are pruned, so that the current stock stays available.
func (s *Service) handleStock(q request, query api.StatementQuery) (response, error) {
	isPruned, readPage := false, s.prepareReplay(q, query, statement.Selector{IsStock: true})
	result := newArchiveResponse(func() (api.StatementPage, error) {
		page, err := readPage()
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

// prepareReplay returns a function that is safe on any thread. The limits of costReplay and the pauses bound its work. The
// certificate's budget cannot: it is charged afterwards, and would then refuse all archive queries of a gateway for minutes.
func (s *Service) prepareReplay(q request, query api.StatementQuery, selector statement.Selector) func() (api.StatementPage, error) {
	selector.Network, selector.Ledger, selector.Height, selector.Retired = s.config.Keyring.Network(), s.loop.ID().Ledger, query.Height, query.Retired
	s.statementsExpireAt = s.loop.Now().Add(statementCacheTimeout)
	var pause time.Duration
	source := statement.Source{Store: q.meter, Checkpoints: s.config.Checkpoints, ReportProgress: func(sizeBytes int) {
		pause += time.Duration(int64(sizeBytes)*s.load.bytesPerSecond.Load()/minBusyBytesPerSecond) * busyPausePerByte
		if pause >= minReplayPause && s.config.Sleep != nil && !q.meter.isCanceled.Load() {
			s.config.Sleep(pause)
			pause = 0
		}
	}}
	return func() (api.StatementPage, error) {
		defer func() { q.meter.work = min(q.meter.work, maxBulkDeficit/2) }()
		return s.statements.ReadPage(source, selector, query.StartID)
	}
}

// Sweep is scheduler.Sweep, and also frees the unfinished statements.
func (s *Service) Sweep() {
	s.scheduler.Sweep()
	s.load.addBytes(s.loop.Now(), 0)
	if s.statementsExpireAt != 0 && s.loop.Now() >= s.statementsExpireAt && s.replayCount == 0 {
		s.statementsExpireAt = 0
		s.statements.ClearCache()
	}
}
