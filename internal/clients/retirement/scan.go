package retirement

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/reclaim"
	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// maxRecentStatements is how many of an archive's latest statements are kept although every issuer
	// should have received them. They matter only if a retired ledger withheld some.
	maxRecentStatements = 2048
	// pagesPerCheckpoint is also the interval of the progress reports.
	pagesPerCheckpoint = 64
)

// archiveScan is what a run knows of one remaining ledger. Its size follows the
// stranded receipts, because the registry discards the rest page by page.
type archiveScan struct {
	*run
	ledger  label.LedgerID
	heights reclaim.Heights
	// firstTime is that of the lowest block that was read.
	firstTime receipt.Timestamp
	// registry holds the unconsumed digests that a retired ledger holds or has produced.
	registry   map[receipt.Digest]*reclaim.Preimage
	statements []*statement
	// droppedHeight is the highest block of the page or the order of a statement that is not in statements, or 0.
	droppedHeight uint64
	// orderStatements holds the statements of open orders up to droppedHeight.
	orderStatements []*statement
	// sharedStatements have preimages for other issuers, whose archives are pruned.
	sharedStatements []*statement
	// settledOrders and knownHeldDigests hold the claimed orders and states that the archive or a planned relay has.
	settledOrders    map[receipt.OrderID]bool
	knownHeldDigests map[receipt.Digest]bool
	isOutdated       bool

	// checkedHeight is the height up to which the scan covers all relays.
	checkedHeight uint64
	// usedOrigins holds those of the statements that a checkpoint must keep.
	usedOrigins   []origin
	checkpoint    checkpoint
	checkpointKey []byte
}

// candidate is a digest that may be in the registry.
type candidate struct {
	digest   receipt.Digest
	form     reclaim.Form
	state    *receipt.State
	position receipt.Position
	// source is nil for a HeldState.
	source *statement
}

// scanArchives replaces the scans of ledgers. Each phase reads what the one before it has left in the other scans.
func (r *run) scanArchives(ctx context.Context, ledgers label.Set) error {
	err := r.deleteCheckpoints(ledgers.Intersect(r.selectScans(func(scan *archiveScan) bool { return scan != nil })))
	if err != nil {
		return err
	}
	err = r.callLedgers(ctx, ledgers, func(ctx context.Context, ledger label.LedgerID) error {
		heights, err := r.Network.GetArchivedHeights(ctx, ledger)
		r.scans[ledger] = &archiveScan{
			run: r, ledger: ledger, heights: heights, checkedHeight: heights.Through, registry: map[receipt.Digest]*reclaim.Preimage{},
			settledOrders: map[receipt.OrderID]bool{}, knownHeldDigests: map[receipt.Digest]bool{},
		}
		return err
	})
	if err != nil {
		return err
	}
	pruned := r.listPrunedLedgers()
	err = r.callLedgers(ctx, ledgers, func(ctx context.Context, ledger label.LedgerID) error { return r.scans[ledger].scanPages(ctx, pruned) })
	if err != nil {
		return err
	}
	return r.callLedgers(ctx, ledgers, func(ctx context.Context, ledger label.LedgerID) error {
		scan := r.scans[ledger]
		err := scan.addRegisteredDigests(ctx, scan.listSuppliedCandidates())
		if err != nil {
			return err
		}
		return scan.detectConcurrentRelay(ctx)
	})
}

func (s *archiveScan) scanPages(ctx context.Context, pruned label.Set) error {
	reader, err := s.restoreCheckpoint(ctx, pruned)
	if err != nil {
		return err
	}
	for pageCount := 1; reader.hasUnreadBlocks(); pageCount++ {
		err := s.scanPage(ctx, reader, pruned)
		if err != nil {
			return err
		}
		if pageCount%pagesPerCheckpoint == 0 && reader.hasUnreadBlocks() {
			s.captureCheckpoint(reader)
			s.saveCheckpoint()
			s.ReportProgress("Ledger %d has searched %d of %d blocks.", s.ledger, s.heights.Through-reader.unread.Through, s.heights.Through-s.heights.After)
		}
	}
	s.firstTime = reader.time
	s.captureCheckpoint(reader)
	return s.fetchRegistrations(ctx)
}

// detectConcurrentRelay sets s.isOutdated if a relay of another run, possibly an interrupted one, was committed
// during the scan. The scan may then have neither the digest that it consumed nor the one that it produced.
func (s *archiveScan) detectConcurrentRelay(ctx context.Context) error {
	latest, err := s.Network.GetArchivedHeights(ctx, s.ledger)
	for err == nil && s.checkedHeight < latest.Through && !s.isOutdated {
		endHeight := min(s.checkedHeight+reclaim.MaxPageBlocks, latest.Through)
		reader := s.newArchiveReader(reclaim.Heights{After: s.checkedHeight, Through: endHeight}, selectAllOrders)
		for reader.hasUnreadBlocks() && !s.isOutdated {
			records, err := reader.readRecords(ctx)
			if err != nil {
				return err
			}
			s.isOutdated = slices.ContainsFunc(records, func(record reclaim.Record) bool { return record.IsAuthorized })
		}
		s.checkedHeight = endHeight
		if !s.isOutdated && endHeight < latest.Through {
			s.saveCheckpoint()
		}
	}
	return err
}

func selectAllOrders(receipt.OrderID) bool { return true }

func (s *archiveScan) scanPage(ctx context.Context, reader *archiveReader, pruned label.Set) error {
	highestHeight := reader.unread.Through
	statements, err := reader.readPage(ctx)
	if err != nil {
		return err
	}
	err = s.checkStatements(ctx, statements, pruned)
	for _, found := range statements {
		if found.isOpen || len(s.statements) < maxRecentStatements {
			s.statements, found.isUsed = append(s.statements, found), true
		} else {
			s.droppedHeight = max(s.droppedHeight, highestHeight, found.requestHeight)
		}
		if found.isUsed && s.CheckpointDirectory != "" {
			s.usedOrigins = append(s.usedOrigins, found.origin)
		}
	}
	return err
}

// checkStatements compares statements with the registries and the claims, and sets their isOpen and isUsed.
func (s *archiveScan) checkStatements(ctx context.Context, statements []*statement, pruned label.Set) error {
	var candidates []candidate
	for _, found := range statements {
		found.isOpen, found.isUsed = s.mayBeUndelivered(found), s.tradesByOrder[found.OrderID] != nil
		candidates = s.appendCandidates(candidates, found)
		if !s.arrivedAfterSeal(found) {
			s.noteStatement(found)
		}
	}
	for index := range candidates {
		found := &candidates[index]
		s.noteDigest(found.digest)
		found.source.isUsed = found.source.isUsed || s.heldDigests[found.digest]
	}
	err := s.addRegisteredDigests(ctx, candidates)
	if err != nil {
		return err
	}
	return s.shareStatements(ctx, statements, pruned.Subtract(label.NewSet(s.ledger)))
}

// arrivedAfterSeal reports whether found is a retired ledger's channel message that the ledger has archived but ignored.
func (s *archiveScan) arrivedAfterSeal(found *statement) bool {
	if !s.retired.Contains(found.Author) {
		return false
	}
	sendTime := found.witnesses[0].record.SendTime
	return sendTime != receipt.Never && sendTime > s.progress[s.ledger].Clocks[found.Author]
}

func (s *archiveScan) noteStatement(found *statement) {
	if trade := s.tradesByOrder[found.OrderID]; trade != nil && found.isSettlement() && found.Author == trade.settle.Author {
		s.settledOrders[found.OrderID] = true
	}
}

func (s *archiveScan) noteDigest(digest receipt.Digest) {
	if s.heldDigests[digest] {
		s.knownHeldDigests[digest] = true
	}
}

func (s *archiveScan) hasOutputOf(settle *statement) bool {
	return settle.producesAny(func(digest receipt.Digest) bool { return s.registry[digest] != nil })
}

// mayBeUndelivered reports whether the channel from a retired author to one of the issuers ended before found was sent.
func (r *run) mayBeUndelivered(found *statement) bool {
	return r.retired.Contains(found.Author) && slices.ContainsFunc(collectIssuers(found.States).Intersect(r.remaining).Members(), func(issuer label.LedgerID) bool {
		return found.witnesses[0].record.SendTime >= r.progress[issuer].Clocks[found.Author]
	})
}

// appendCandidates appends the digests that any outcome of the order leaves for the inputs in
// source, since an issuer can learn of a settlement by the order ID alone.
func (s *archiveScan) appendCandidates(candidates []candidate, source *statement) []candidate {
	header := &source.Order.Header
	isDestinationRetired := s.retired.Contains(header.Destination)
	for _, step := range source.Steps {
		for index := range step.States {
			state, position := &step.States[index], receipt.Position{Item: step.Position.Item, Index: step.Position.Index + index}
			if !state.Backing.Contains(s.ledger) || !isDestinationRetired && !s.retired.Contains(state.Controller) {
				continue
			}
			candidates = s.appendInputCandidates(candidates, source, state, step.Item.Inputs[position.Index].Digest, position)
		}
		if isDestinationRetired && len(step.States) == len(step.Item.Inputs) {
			outputs, _ := receipt.ApplyDecodedItem(nil, source.OrderID, header, step.Position.Item, step.Item, step.States) // An invalid item has none.
			candidates = s.appendStateCandidates(candidates, source, outputs...)
		}
	}
	return candidates
}

// appendInputCandidates appends the digests that stand for an input of the order of source unless that is settled.
func (s *archiveScan) appendInputCandidates(candidates []candidate, source *statement, state *receipt.State, digest receipt.Digest, position receipt.Position) []candidate {
	transit := receipt.TransitDigest(digest, source.OrderID, position)
	returned := receipt.ReturnedDigest(transit)
	candidates = append(candidates,
		candidate{transit, reclaim.FormTransit, state, position, source}, candidate{returned, reclaim.FormReturned, state, position, source})
	return s.appendStateCandidates(candidates, source, *state, receipt.RestoreState(state, returned))
}

func (s *archiveScan) appendStateCandidates(candidates []candidate, source *statement, states ...receipt.State) []candidate {
	for index := range states {
		if s.retired.Contains(states[index].Controller) && states[index].Backing.Contains(s.ledger) {
			candidates = append(candidates, candidate{digest: states[index].Digest(), state: new(states[index]), source: source})
		}
	}
	return candidates
}

func (s *archiveScan) addRegisteredDigests(ctx context.Context, candidates []candidate) error {
	return s.visitRegisteredDigests(ctx, candidates, func(found *candidate) {
		s.registry[found.digest] = found.source.newPreimage(found.form, found.state, found.position)
		if found.source != nil {
			found.source.isUsed, found.source.isOpen = true, found.source.isOpen || found.form != reclaim.FormState
		}
	})
}

func (s *archiveScan) visitRegisteredDigests(ctx context.Context, candidates []candidate, visit func(*candidate)) error {
	for chunk := range slices.Chunk(candidates, reclaim.MaxQueryDigests) {
		query := reclaim.DigestsQuery{MinHeight: s.heights.Through}
		transitCount := 0
		for index := range chunk {
			if chunk[index].form == reclaim.FormTransit {
				query.OrderIDs = append(query.OrderIDs, chunk[index].source.OrderID[:]...)
				chunk[index], chunk[transitCount] = chunk[transitCount], chunk[index]
				transitCount++
			}
		}
		for index := range chunk {
			query.Digests = append(query.Digests, chunk[index].digest[:]...)
		}
		indexes, err := queryLedger[[]uint](ctx, s.Network, s.ledger, reclaim.QueryDigests, query)
		if err != nil {
			return err
		}
		for _, index := range indexes {
			if index >= uint(len(chunk)) {
				return fmt.Errorf("digest index is %d, expected less than %d", index, len(chunk))
			}
			visit(&chunk[index])
		}
	}
	return nil
}

// collectOpenOrders returns the orders to retired ledgers whose settlement would change a registry.
func (r *run) collectOpenOrders() map[receipt.OrderID]bool {
	orders := map[receipt.OrderID]bool{}
	for _, trade := range r.trades {
		orders[trade.settle.OrderID] = true
	}
	for ledger := range r.remaining.All() {
		for _, found := range r.scans[ledger].statements {
			if found.isOpen && r.retired.Contains(found.Order.Header.Destination) {
				orders[found.OrderID] = true
			}
		}
	}
	return orders
}

// fetchOrders reads again the statements of orders that the scan has dropped.
func (s *archiveScan) fetchOrders(ctx context.Context, orders map[receipt.OrderID]bool) error {
	earliestTime := receipt.Never
	for orderID := range orders {
		earliestTime = min(earliestTime, orderID.Deadline().Add(-transition.DecisionHorizon))
	}
	s.orderStatements = nil
	reader := s.newArchiveReader(reclaim.Heights{After: s.heights.After, Through: s.droppedHeight}, func(id receipt.OrderID) bool { return orders[id] })
	for reader.hasUnreadBlocks() && (reader.time > earliestTime || len(reader.awaitedInputs) > 0) {
		statements, err := reader.readPage(ctx)
		if err != nil {
			return err
		}
		s.orderStatements = append(s.orderStatements, statements...)
	}
	return nil
}

// selectDeferred returns the deferred ledgers whose claims could consume the digest of preimage.
func (r *run) selectDeferred(preimage *reclaim.Preimage) label.Set {
	return label.NewSet(preimage.GetLedgers()).Intersect(r.Deferred)
}

// takeStranded removes the stranded digests from s.registry, and returns their preimages in the order of the digests.
func (s *archiveScan) takeStranded(seals reclaim.Seals) (preimages []*reclaim.Preimage) {
	for _, digest := range slices.SortedFunc(maps.Keys(s.registry), func(a, b receipt.Digest) int { return bytes.Compare(a[:], b[:]) }) {
		if preimage := s.registry[digest]; preimage.IsStranded(seals) && !s.heldPreimages[preimage] && s.selectDeferred(preimage).IsEmpty() {
			preimages = append(preimages, preimage)
			delete(s.registry, digest)
		}
	}
	return preimages
}
