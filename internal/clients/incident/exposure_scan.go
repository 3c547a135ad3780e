package incident

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tevora-clearing/tessera/internal/clients/listing"
	"github.com/tevora-clearing/tessera/internal/clients/termsform"
	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// maxReplicaLag is how long a scan waits for a replica to commit a block that others have.
const maxReplicaLag = 500 * time.Millisecond

// exposureSource implements listing.PartSource for the receipts whose labels name ledger.
type exposureSource struct {
	ledgerClient
	// manifest may be nil if the kinds of the results are not used.
	manifest *proof.Manifest
	ledger   label.LedgerID
	window   *listing.Window
	// scansAllReceipts makes ScanRange ignore ledger.
	scansAllReceipts bool
	// spareReplicas holds, by controller, the replica that is asked last: the
	// first leader, and later the one that failed last.
	spareReplicas [label.MaxLedgers]atomic.Uint32
}

// rangeAnswer is one replica's claim about one range of its receipt table.
type rangeAnswer struct {
	encodedViews [][]byte
	isLastRange  bool
	err          error
}

func (s *exposureSource) SelectReceipt(controller label.LedgerID, view *message.ReceiptView) (*ExposedReceipt, bool) {
	if !view.Label.Ledgers().Contains(s.ledger) || !s.window.Contains(view.State.ID) {
		return nil, false
	}
	state := &view.State
	kind, quantity := s.manifest.GetBalanceKind(view), state.Backing.Total()
	var warrant *message.WarrantDetails
	if state.Terms.IsIndivisible() {
		warrant = &message.WarrantDetails{Number: state.Terms.Warrant}
	}
	return &ExposedReceipt{
		state.ID, state.Version, classifyReceipt(view, s.ledger), kind, quantity, s.manifest.GetAmount(kind, quantity), state.Owner, state.Owner.Address(),
		controller, view.Status.String(), listing.ComputeSlotKey(view), listing.ComputeVariant(state), termsform.NewTerms(state.Terms), warrant,
	}, true
}

// AcquiresReceipt returns false because ReadEvents visits all events.
func (*exposureSource) AcquiresReceipt(*message.Event) bool { return false }

func (s *exposureSource) GetHeight(ctx context.Context, controller label.LedgerID) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	heights, err := s.GetFeedEnd(ctx, label.NewSet(controller))
	return heights[controller], err
}

// ScanRange compares two replicas, one of which is honest, and reads from a
// quorum the receipts on which they differ.
func (s *exposureSource) ScanRange(ctx context.Context, controller label.LedgerID, minHeight uint64, rangeIndex uint32, visit func(*message.ReceiptView)) (bool, error) {
	first, second, err := s.queryTwoReplicas(ctx, controller, minHeight, rangeIndex)
	if err != nil {
		return false, err
	}
	common, differing := compareViews(first.encodedViews, second.encodedViews)
	views, err := s.readAllCopies(ctx, controller, differing)
	receiptCount := len(common)
	for index := range views {
		view := &views[index]
		if _, isSelected := s.SelectReceipt(controller, view); isSelected && view.Status.IsLive() { // A liar can name any ID.
			receiptCount++
		}
		visit(view)
	}
	return first.isLastRange, cmp.Or(err, s.window.AddReceipts(ctx, controller, receiptCount), visitViews(common, visit))
}

// readAllCopies returns the records of ids in every slot, so that a replica cannot hide one behind another. It may repeat a record.
func (s *exposureSource) readAllCopies(ctx context.Context, controller label.LedgerID, ids []receipt.ID) ([]message.ReceiptView, error) {
	views, err := s.ReadClaims(ctx, controller, ids...)
	for index := 0; err == nil && index < len(ids); index++ {
		if views[index].Slot == receipt.NoSlot {
			continue
		}
		keys := []receipt.ID{ids[index].ComputeSlotKey(receipt.PrimarySlot)}
		for issuer := range label.MaxLedgers {
			keys = append(keys, ids[index].ComputeSlotKey(receipt.GetIssuerSlot(label.LedgerID(issuer))))
		}
		var copies []message.ReceiptView
		copies, err = s.ReadClaims(ctx, controller, keys...)
		views = append(views, slices.DeleteFunc(copies, func(view message.ReceiptView) bool { return !view.Status.IsLive() })...)
	}
	return views, err
}

// compareViews returns the encoded views that both lists have, and the IDs of the others.
func compareViews(first, second [][]byte) (common [][]byte, differing []receipt.ID) {
	if slices.EqualFunc(first, second, bytes.Equal) {
		return first, nil
	}
	isInList := map[string][2]bool{}
	for listIndex, list := range [][][]byte{first, second} {
		for _, encoded := range list {
			flags := isInList[string(encoded)]
			flags[listIndex] = true
			isInList[string(encoded)] = flags
		}
	}
	isDiffering := map[receipt.ID]bool{}
	for encoded, flags := range isInList {
		if flags[0] && flags[1] {
			common = append(common, []byte(encoded))
		} else if view, err := message.ParseReceiptView([]byte(encoded)); err == nil && !isDiffering[view.State.ID] { // Only a liar's view is malformed.
			differing, isDiffering[view.State.ID] = append(differing, view.State.ID), true
		}
	}
	return common, differing
}

// queryTwoReplicas returns the answers of two replicas that agree on isLastRange.
// After each failure or disagreement it asks another replica, and also if the second answer takes much longer than the first.
func (s *exposureSource) queryTwoReplicas(ctx context.Context, controller label.LedgerID, minHeight uint64, rangeIndex uint32) (first, second rangeAnswer, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	spare, answers := &s.spareReplicas[controller], make(chan rangeAnswer, proof.ReplicaCount)
	spareIndex, queriedCount := uint8(spare.Load()), uint8(0)
	queryNextReplica := func() {
		if queriedCount == proof.ReplicaCount {
			return
		}
		queriedCount++
		replica := proof.ReplicaID{Ledger: controller, Index: (spareIndex + proof.ReplicaCount - queriedCount) % proof.ReplicaCount}
		go func() {
			answer := s.queryRange(ctx, replica, minHeight, rangeIndex)
			if answer.err != nil {
				spare.Store(uint32(replica.Index))
			}
			answers <- answer
		}()
	}
	queryNextReplica()
	queryNextReplica()
	byLastRange := map[bool]rangeAnswer{}
	var overdue <-chan time.Time
	for startedAt, answerCount := time.Now(), 0; answerCount < proof.ReplicaCount; {
		var answer rangeAnswer
		select {
		case <-overdue:
			queryNextReplica()
			continue
		case answer = <-answers:
			answerCount++
		}
		if answer.err != nil {
			err = answer.err
		} else if other, isFound := byLastRange[answer.isLastRange]; isFound {
			return other, answer, nil
		} else {
			byLastRange[answer.isLastRange] = answer
			overdue = time.Tick(max(queryTimeout, time.Since(startedAt)))
		}
		if answer.err != nil || len(byLastRange) > 1 {
			queryNextReplica()
		}
	}
	return first, second, err
}

func (s *exposureSource) queryRange(ctx context.Context, replica proof.ReplicaID, minHeight uint64, rangeIndex uint32) (answer rangeAnswer) {
	ctx, cancel := s.NewReplicaContext(ctx, replica, queryTimeout)
	defer cancel()
	scan := auditquery.ReceiptScan{Cursor: uint64(rangeIndex) * auditquery.ScanRangeSize, Ledger: &s.ledger, Window: s.window.IDWindow}
	if s.scansAllReceipts {
		scan.Ledger = nil
	}
	startedAt := time.Now()
	for end := scan.Cursor + auditquery.ScanRangeSize; scan.Cursor < end && !answer.isLastRange; {
		page, err := queryReceipts(ctx, s.ledgerClient, replica, scan)
		if err == nil && page.Height < minHeight {
			timing.Sleep(ctx, overloadDelay)
			if time.Since(startedAt) < maxReplicaLag {
				continue
			}
			err = fmt.Errorf("replica %s is at height %d, expected at least %d", replica, page.Height, minHeight)
		}
		if err != nil {
			return rangeAnswer{err: err}
		}
		answer.encodedViews, answer.isLastRange, scan.Cursor = append(answer.encodedViews, page.Items...), page.IsLast, page.Cursor
	}
	return answer
}

// newMatchingContext returns a context that ends once too few replicas of controller keep sending for a QueryMatching.
func (s *exposureSource) newMatchingContext(ctx context.Context, controller label.LedgerID) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	var idleCount atomic.Int32
	for index := range uint8(proof.ReplicaCount) {
		replicaContext, cancelReplica := s.NewReplicaContext(ctx, proof.ReplicaID{Ledger: controller, Index: index}, queryTimeout)
		context.AfterFunc(replicaContext, func() {
			cancelReplica()
			if idleCount.Add(1) >= proof.QuorumSize {
				cancel()
			}
		})
	}
	return ctx, cancel
}

func (s *exposureSource) ReadEvents(ctx context.Context, controller label.LedgerID, afterHeight, maxHeight uint64, visit func(uint64, *message.Event)) (uint64, error) {
	ctx, cancel := s.newMatchingContext(ctx, controller)
	defer cancel()
	body, _ := json.Marshal(auditquery.HeightRange{After: afterHeight, Through: maxHeight}) // A HeightRange always marshals.
	for height := afterHeight; ctx.Err() == nil; time.Sleep(overloadDelay) {
		answer, err := s.QueryMatching(ctx, controller, auditquery.QueryEvents, body)
		if err != nil {
			return height, err
		}
		page, err := auditquery.ParsePage(answer)
		for _, block := range page.Items {
			height++
			err = cmp.Or(err, visitEvents(block, func(event *message.Event) { visit(height, event) }))
		}
		if err != nil || len(page.Items) > 0 { // Two lagging replicas agree on an empty page.
			return height, err
		}
	}
	return afterHeight, fmt.Errorf("read the events of ledger %d after height %d: %w", controller, afterHeight, ctx.Err())
}
