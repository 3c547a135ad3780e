package auditor

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tevora-clearing/tessera/internal/clients/incident"
	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// scanDelayPerReceipt limits all scanners together to 25,000 receipts a second.
	scanDelayPerReceipt = 40 * time.Microsecond
	// scanRangeInterval separates two ranges of one ledger, and scanPassInterval two passes.
	scanRangeInterval = 50 * time.Millisecond
	scanPassInterval  = 5 * time.Second
	// maxRangeTimeout bounds scanner.rangeTimeout.
	maxRangeTimeout = 10 * time.Minute
)

var errRangeTimeout = errors.New("the replica did not send a range of receipts within its timeout")

// scanner reads one ledger's live receipts in repeated passes, to find IDs that
// are live twice. It uses no observations and has no queue, so neither the version of
// a copy nor a flood of suspects hides that copy.
type scanner struct {
	*auditor
	ledger    label.LedgerID
	queryPage func(context.Context, proof.ReplicaID, auditquery.ReceiptScan) (auditquery.Page, error)
	// cursor is the first table slot of the next range.
	cursor uint64
	// rangeTimeout bounds one replica's pages of a range. It doubles only after
	// two replicas have exceeded it, so a slow link extends it, but a lying replica does not.
	rangeTimeout time.Duration
}

func newScanner(a *auditor, ledger label.LedgerID) *scanner {
	queryPage := func(ctx context.Context, replica proof.ReplicaID, scan auditquery.ReceiptScan) (auditquery.Page, error) {
		return incident.QueryPage(ctx, a.feeds, replica, auditquery.QueryReceipts, scan)
	}
	return &scanner{auditor: a, ledger: ledger, queryPage: queryPage, rangeTimeout: investigationTimeout}
}

func (s *scanner) scanLedger(ctx context.Context) {
	for timing.Sleep(ctx, scanPassInterval); ctx.Err() == nil; timing.Sleep(ctx, scanRangeInterval) {
		// A lying replica can omit a receipt only in the passes in which it is drawn. The leader has the least spare time.
		candidates, isPassComplete := s.scanNextRange(ctx, s.feeds.GetLeaderIndex(s.ledger)+1+uint8(rand.IntN(proof.ReplicaCount-1)))
		if len(candidates) > 0 {
			s.checkLiveCopies(ctx, candidates...)
			timing.Sleep(ctx, investigationInterval)
		}
		if isPassComplete {
			s.scanPassCount.WithLabelValues(fmt.Sprint(int(s.ledger))).Inc()
			timing.Sleep(ctx, scanPassInterval)
		}
	}
}

// scanNextRange returns the IDs in the next range that may be live twice. It asks
// the replicas in turn from firstReplica. Only two of them together can end a pass.
func (s *scanner) scanNextRange(ctx context.Context, firstReplica uint8) (candidates []receipt.ID, isPassComplete bool) {
	lastRangeVotes, timeoutCount := 0, 0
	for offset := range uint8(proof.ReplicaCount) {
		isLast, err := s.visitRange(ctx, (firstReplica+offset)%proof.ReplicaCount, func(view *message.ReceiptView) {
			if isUntaintedActive(view) && s.locations.addLocation(view.State.ID, s.ledger, view.State.Version) {
				candidates = append(candidates, view.State.ID)
			}
		})
		if errors.Is(err, errRangeTimeout) {
			timeoutCount++
		}
		if err != nil {
			continue
		}
		if !isLast {
			s.cursor += auditquery.ScanRangeSize
			return candidates, false
		}
		lastRangeVotes++
		if lastRangeVotes > proof.MaxFaultyReplicas {
			s.cursor = 0
			return candidates, true
		}
	}
	if timeoutCount > proof.MaxFaultyReplicas {
		s.rangeTimeout = min(2*s.rangeTimeout, maxRangeTimeout)
	}
	timing.Sleep(ctx, idlePollInterval)
	return candidates, false
}

func (s *scanner) visitRange(ctx context.Context, replicaIndex uint8, visit func(*message.ReceiptView)) (isLast bool, err error) {
	items, isLast, err := s.readRange(ctx, proof.ReplicaID{Ledger: s.ledger, Index: replicaIndex})
	if err != nil {
		return false, err
	}
	defer s.waitForScanBudget(ctx, len(items))
	var view message.ReceiptView
	for _, item := range items {
		reader := codec.NewReader(item)
		reader.Advance(view.DecodeAt(reader.Position()))
		if reader.Err() != nil {
			return false, reader.Err()
		}
		visit(&view)
	}
	return isLast, nil
}

func (s *scanner) readRange(ctx context.Context, replica proof.ReplicaID) (items [][]byte, isLast bool, err error) {
	startTime := time.Now()
	ctx, cancel := context.WithTimeoutCause(ctx, s.rangeTimeout, errRangeTimeout)
	defer cancel()
	for cursor := s.cursor; cursor < s.cursor+auditquery.ScanRangeSize && !isLast; {
		page, err := s.queryPage(ctx, replica, auditquery.ReceiptScan{Cursor: cursor})
		if err != nil {
			return nil, false, errors.Join(err, context.Cause(ctx))
		}
		if itemCount := len(items) + len(page.Items); page.Cursor <= cursor || itemCount > auditquery.ScanRangeSize {
			return nil, false, fmt.Errorf("cursor is %d after %d receipts, expected over %d after at most %d", page.Cursor, itemCount, cursor, auditquery.ScanRangeSize)
		}
		items, cursor, isLast = append(items, page.Items...), page.Cursor, page.IsLast
	}
	if time.Since(startTime) < s.rangeTimeout/4 {
		s.rangeTimeout = max(s.rangeTimeout/2, investigationTimeout)
	}
	return items, isLast, nil
}

func (a *auditor) waitForScanBudget(ctx context.Context, receiptCount int) {
	a.scanBudgetMutex.Lock()
	defer a.scanBudgetMutex.Unlock()
	timing.Sleep(ctx, time.Duration(receiptCount)*scanDelayPerReceipt)
}
