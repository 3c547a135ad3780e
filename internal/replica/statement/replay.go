package statement

import (
	"fmt"
	"math/big"
	"slices"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/indexkey"
	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/internal/common/wire"
	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// searchLimit is the number of heights of one search of the index.
const searchLimit = 4096

// Source is what a replay reads.
type Source struct {
	Store archive.Store
	// Checkpoints may be nil. They change no result.
	Checkpoints storagetypes.CheckpointStore
	// ReportProgress gets the size of what has been read, and may pause the replay.
	ReportProgress func(sizeBytes int)
}

// NewHolding returns the live receipt of view, with which it shares memory. Its Upstream has all ledgers whose retirement could void it.
func NewHolding(view *message.ReceiptView) api.Holding {
	holding := api.Holding{State: view.State, OrderID: view.OrderID, Destination: view.MovedTo}
	if backing := view.State.Backing; len(backing) == 1 {
		holding.Upstream = view.Label.Ledgers().Subtract(label.NewSet(backing[0].Issuer, view.State.Controller))
	}
	return holding
}

// Selector describes one ledger's part of a statement.
type Selector struct {
	Network receipt.NetworkID
	Ledger  label.LedgerID
	Height  uint64
	// IsStock selects all locked or frozen receipts and the issuer's totals. Otherwise Owner and AsHolder apply.
	IsStock  bool
	Owner    receipt.PublicKey
	AsHolder bool
	// Retired excludes the receipts that were exported to these ledgers, because no event records when a seal drops them. See addStrandedShares.
	Retired label.Set
}

func (s *Selector) isByOwner() bool { return !s.IsStock && !s.AsHolder }

func (s *Selector) selectsState(state *receipt.State) bool {
	switch {
	case s.IsStock:
		return isLockedOrFrozen(state)
	case s.AsHolder:
		return state.Terms.IsLockedTo(s.Owner)
	}
	return state.Owner == s.Owner
}

func (s *Selector) getShardIndex() int {
	if s.isByOwner() {
		return selectOwnerShard(s.Owner)
	}
	return termsShardIndex
}

func (s *Selector) getIndexKey() uint64 {
	if s.isByOwner() {
		return indexkey.ForOwner(s.Owner[:])
	}
	return indexkey.Stock
}

// replay applies blocks to the selected receipts. Applying a block that the checkpoint already reflects changes no final result.
type replay struct {
	Selector
	Source
	holdingSet
	outstanding map[string]*big.Int
}

// computeWindow returns the holdings from startID on, for at most maxIDCount IDs.
func computeWindow(source Source, selector Selector, startID receipt.ID, maxIDCount int) (*window, error) {
	r := &replay{Selector: selector, Source: source, holdingSet: holdingSet{idRange: idRange{start: startID}, maxIDCount: maxIDCount}}
	r.clearState()
	baseHeight, err := r.loadLastCheckpoint()
	if err == nil {
		err = r.applyBlocksAfter(baseHeight)
	}
	if err == nil && !r.Retired.IsEmpty() {
		err = r.addStrandedShares()
	}
	if err != nil {
		return nil, err
	}
	return newWindow(&r.holdingSet, r.outstanding), nil
}

func (r *replay) clearState() {
	r.holdingSet, r.outstanding = newHoldingSet(idRange{start: r.start}, r.maxIDCount), map[string]*big.Int{}
}

// needsEveryBlock reports whether a holding awaits its Settle or its endorsement, which have no owner's key.
func (r *replay) needsEveryBlock() bool { return len(r.exports)+r.unendorsedCount > 0 }

// applyBlocksAfter reads the blocks with the selector's index key, and others only while needsEveryBlock.
func (r *replay) applyBlocksAfter(height uint64) error {
	for height < r.Height {
		indexed, endHeight, err := r.searchHeightsAfter(height)
		for err == nil && height < endHeight && (len(indexed) > 0 || r.needsEveryBlock()) {
			height++
			if !r.needsEveryBlock() {
				height = indexed[0]
			}
			r.prefetchBlocks(height, indexed)
			if len(indexed) > 0 && indexed[0] == height {
				indexed = indexed[1:]
			}
			err = r.applyBlock(height)
		}
		if err != nil {
			return err
		}
		height = endHeight
	}
	return nil
}

// searchHeightsAfter returns all indexed heights after height, up to endHeight.
func (r *replay) searchHeightsAfter(height uint64) (indexed []uint64, endHeight uint64, err error) {
	indexed, err = r.Store.FindHeightsFrom(r.getIndexKey(), height+1, searchLimit)
	if firstHeight, _ := r.Store.FirstHeight(); firstHeight > height+1 {
		return nil, 0, fmt.Errorf("%w: the statement needs the blocks from height %d on, but the archive starts at %d", storagetypes.ErrPruned, height+1, firstHeight)
	}
	endHeight = r.Height
	if len(indexed) == searchLimit {
		endHeight = min(endHeight, indexed[searchLimit-1])
	}
	return slices.DeleteFunc(indexed, func(found uint64) bool { return found > endHeight }), endHeight, err
}

func (r *replay) prefetchBlocks(height uint64, indexed []uint64) {
	if r.needsEveryBlock() {
		r.Store.PrefetchBlocks([]uint64{height, min(height+prefetchCount, r.Height)})
	}
	r.Store.PrefetchBlocks(indexed)
}

func (r *replay) applyBlock(height uint64) error {
	if len(r.exports) > 0 {
		if err := r.applySettleMessages(height); err != nil {
			return err
		}
	}
	return r.visitEvents(height, r.applyEvent)
}

func (r *replay) applySettleMessages(height uint64) error {
	deliveries, err := archive.ReadDeliveries(r.Store, height)
	var settle transition.Statement
	for author, encoded := range archive.IterateMessages(deliveries, nil) {
		if kind := wire.PeekKind(encoded); kind != message.KindSettleNotice && kind != message.KindSettle || settle.Parse(r.Network, author, encoded) != nil {
			continue
		}
		for holding := range r.exports[settle.OrderID] {
			if holding.Destination == author {
				r.removeHolding(holding)
			}
		}
	}
	return err
}

func (r *replay) applyEvent(event *message.Event) error {
	switch event.Kind {
	case message.EventExported:
		for _, version := range event.Versions {
			if holding := r.findHolding(version, isActive); holding != nil {
				r.removeHolding(holding)
				holding.OrderID, holding.Destination = event.ID, event.Ledger
				r.insertUnlessDropped(holding)
			}
		}
	case message.EventEndorsed:
		if holding := r.findHolding(event.Versions[0], func(other *api.Holding) bool { return other.State.Backing.Issuers() == event.ConfirmedBy }); holding != nil {
			r.removeHolding(holding)
			holding.Upstream = holding.Upstream.Subtract(event.Ledgers)
			r.insertHolding(holding)
		}
	case message.EventRedeemed:
		return r.applyRedemption(&event.Receipts[0])
	case message.EventSettled:
		for holding := range r.exports[event.ID] {
			if holding.Destination == r.Ledger {
				r.removeHolding(holding)
			}
		}
	}
	for index := 0; event.Kind.CreatesStates() && index < len(event.Receipts); index++ {
		state := &event.Receipts[index].State
		r.addHolding(api.Holding{State: *state, Upstream: NewHolding(&event.Receipts[index]).Upstream})
		if event.Kind == message.EventIssued {
			r.addOutstanding(state, (*big.Int).Add)
		}
	}
	return nil
}

func (r *replay) applyRedemption(view *message.ReceiptView) (err error) {
	state := &view.State
	if holding := r.findHolding(message.ReceiptVersion{ID: state.ID, Version: state.Version}, isActive); holding != nil {
		r.removeHolding(holding)
	}
	if r.IsStock && !view.HasState() {
		state, err = r.findCreatedState(state.ID, state.Version)
	}
	if err == nil {
		r.addOutstanding(state, (*big.Int).Sub)
	}
	return err
}

// findCreatedState is for the redemptions of rules versions 0 to 3, whose events have no quantity.
func (r *replay) findCreatedState(id receipt.ID, version uint64) (found *receipt.State, _ error) {
	heights, err := r.Store.FindHeights(indexkey.ForReceipt(id))
	for index := len(heights) - 1; index >= 0 && err == nil && found == nil; index-- {
		err = r.visitEvents(heights[index], func(event *message.Event) error {
			for _, view := range event.Receipts {
				if event.Kind.CreatesStates() && view.State.ID == id && view.State.Version == version && view.State.Backing.Issuers() == label.NewSet(r.Ledger) {
					found = new(view.State.Clone())
				}
			}
			return nil
		})
	}
	if err == nil && found == nil {
		err = fmt.Errorf("%w: no block creates version %d of the redeemed receipt %v", storagetypes.ErrPruned, version, id)
	}
	return found, err
}

func (r *replay) addOutstanding(state *receipt.State, operation func(result, a, b *big.Int) *big.Int) {
	if !r.IsStock {
		return
	}
	if r.outstanding[state.Kind] == nil {
		r.outstanding[state.Kind] = new(big.Int)
	}
	operation(r.outstanding[state.Kind], r.outstanding[state.Kind], new(big.Int).SetUint64(state.Backing.Total()))
}

// addHolding replaces the earlier versions of the receipt, whoever owns it. It retains no memory of holding.
func (r *replay) addHolding(holding api.Holding) {
	state := &holding.State
	for _, other := range r.byID[state.ID] {
		if other.State.Kind == state.Kind && slices.Equal(other.State.Backing, state.Backing) {
			if other.State.Version >= state.Version {
				return
			}
			r.removeHolding(other)
			break
		}
	}
	if r.selectsState(state) && r.contains(state.ID) {
		added := api.Holding{State: state.Clone(), OrderID: holding.OrderID, Destination: holding.Destination}
		if !state.Backing.Issuers().Intersects(r.Retired) {
			added.Upstream = holding.Upstream.Intersect(r.Retired)
		}
		r.insertUnlessDropped(&added)
	}
}

func (r *replay) insertUnlessDropped(holding *api.Holding) {
	if !holding.IsOutgoing() || !r.Retired.Contains(holding.Destination) {
		r.insertHolding(holding)
	}
}

func isActive(holding *api.Holding) bool { return !holding.IsOutgoing() }

// visitEvents reuses the Event.
func (r *replay) visitEvents(height uint64, visit func(*message.Event) error) error {
	events, err := archive.ReadEventList(r.Store, height)
	if err != nil {
		return err
	}
	defer r.ReportProgress(len(events.Encoded))
	var event message.Event
	for _, encoded := range events.List {
		if kind := message.EventKind(encoded[0]); kind == message.EventRegistered || kind == message.EventEndorsed && r.unendorsedCount == 0 {
			continue // These are frequent, and change no holding.
		}
		if _, err := event.DecodeAt(encoded, 0); err != nil {
			return err
		}
		if err := visit(&event); err != nil {
			return err
		}
	}
	return nil
}
