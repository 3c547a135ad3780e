package statement

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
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

const (
	// pageBytes is the size at which a page ends.
	pageBytes = 1 << 20
	// searchLimit is the number of heights of one search of the index.
	searchLimit = 4096
)

// Selector describes one ledger's part of a statement.
type Selector struct {
	Network receipt.NetworkID
	Ledger  label.LedgerID
	Height  uint64
	// IsStock selects all locked or frozen receipts and the issuer's totals. Otherwise Owner and AsHolder apply.
	IsStock  bool
	Owner    receipt.PublicKey
	AsHolder bool
	// Retired excludes the receipts that were exported to these ledgers, because no event records when a seal drops them.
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
	store archive.Store
	// holdings has several values for an ID only if all but one are forged.
	holdings map[receipt.ID][]*api.Holding
	// exports has the OUTGOING ones of holdings by order.
	exports     map[receipt.OrderID]map[*api.Holding]bool
	outstanding map[string]*big.Int
}

// ComputePages returns at least one page. The result does not depend on checkpoints, which may be nil.
func ComputePages(store archive.Store, checkpoints storagetypes.CheckpointStore, selector Selector) ([]api.StatementPage, error) {
	r := &replay{Selector: selector, store: store}
	r.clearState()
	baseHeight, err := r.loadLastCheckpoint(checkpoints)
	if err == nil {
		err = r.applyBlocksAfter(baseHeight)
	}
	if err != nil {
		return nil, err
	}
	return r.encodePages(), nil
}

func (r *replay) clearState() {
	r.holdings, r.exports, r.outstanding = map[receipt.ID][]*api.Holding{}, map[receipt.OrderID]map[*api.Holding]bool{}, map[string]*big.Int{}
}

// applyBlocksAfter reads the blocks with the selector's index key. While an export is open it reads every
// block, because a source has neither an event nor an owner's key for the destination's Settle.
func (r *replay) applyBlocksAfter(height uint64) error {
	for height < r.Height {
		indexed, endHeight, err := r.searchHeightsAfter(height)
		for err == nil && height < endHeight && len(indexed)+len(r.exports) > 0 {
			height++
			if len(r.exports) == 0 {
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
	indexed, err = r.store.FindHeightsFrom(r.getIndexKey(), height+1, searchLimit)
	if firstHeight, _ := r.store.FirstHeight(); firstHeight > height+1 {
		return nil, 0, fmt.Errorf("%w: the statement needs the blocks from height %d on, but the archive starts at %d", storagetypes.ErrPruned, height+1, firstHeight)
	}
	endHeight = r.Height
	if len(indexed) == searchLimit {
		endHeight = min(endHeight, indexed[searchLimit-1])
	}
	return slices.DeleteFunc(indexed, func(found uint64) bool { return found > endHeight }), endHeight, err
}

func (r *replay) prefetchBlocks(height uint64, indexed []uint64) {
	if len(r.exports) > 0 {
		r.store.PrefetchBlocks([]uint64{height, min(height+prefetchCount, r.Height)})
	}
	r.store.PrefetchBlocks(indexed)
}

func (r *replay) applyBlock(height uint64) error {
	if len(r.exports) > 0 {
		if err := r.applySettleMessages(height); err != nil {
			return err
		}
	}
	return visitEvents(r.store, height, r.applyEvent)
}

func (r *replay) applySettleMessages(height uint64) error {
	deliveries, err := archive.ReadDeliveries(r.store, height)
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
			if holding := r.findActiveHolding(version); holding != nil {
				r.markOutgoing(holding, event.ID, event.Ledger)
			}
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
		r.addState(state)
		if event.Kind == message.EventIssued {
			r.addOutstanding(state, (*big.Int).Add)
		}
	}
	return nil
}

func (r *replay) applyRedemption(view *message.ReceiptView) (err error) {
	state := &view.State
	if holding := r.findActiveHolding(message.ReceiptVersion{ID: state.ID, Version: state.Version}); holding != nil {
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
	heights, err := r.store.FindHeights(indexkey.ForReceipt(id))
	for index := len(heights) - 1; index >= 0 && err == nil && found == nil; index-- {
		err = visitEvents(r.store, heights[index], func(event *message.Event) error {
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

// addState replaces the earlier versions of state, whoever owns it. It returns nil unless it has added a holding.
func (r *replay) addState(state *receipt.State) *api.Holding {
	for _, holding := range r.holdings[state.ID] {
		if holding.State.Kind == state.Kind && slices.Equal(holding.State.Backing, state.Backing) {
			if holding.State.Version >= state.Version {
				return nil
			}
			r.removeHolding(holding)
			break
		}
	}
	if !r.selectsState(state) {
		return nil
	}
	added := &api.Holding{State: state.Clone()}
	r.holdings[state.ID] = append(r.holdings[state.ID], added)
	return added
}

func (r *replay) findActiveHolding(version message.ReceiptVersion) *api.Holding {
	for _, holding := range r.holdings[version.ID] {
		if holding.State.Version == version.Version && !holding.IsOutgoing() {
			return holding
		}
	}
	return nil
}

func (r *replay) markOutgoing(holding *api.Holding, orderID receipt.OrderID, destination label.LedgerID) {
	if r.Retired.Contains(destination) {
		r.removeHolding(holding)
		return
	}
	holding.OrderID, holding.Destination = orderID, destination
	if r.exports[orderID] == nil {
		r.exports[orderID] = map[*api.Holding]bool{}
	}
	r.exports[orderID][holding] = true
}

func (r *replay) removeHolding(holding *api.Holding) {
	delete(r.exports[holding.OrderID], holding)
	if len(r.exports[holding.OrderID]) == 0 {
		delete(r.exports, holding.OrderID)
	}
	id := holding.State.ID
	r.holdings[id] = slices.DeleteFunc(r.holdings[id], func(other *api.Holding) bool { return other == holding })
	if len(r.holdings[id]) == 0 {
		delete(r.holdings, id)
	}
}

func (r *replay) encodePages() []api.StatementPage {
	holdings := slices.Concat(slices.Collect(maps.Values(r.holdings))...)
	slices.SortFunc(holdings, func(a, b *api.Holding) int {
		if order := bytes.Compare(a.State.ID[:], b.State.ID[:]); order != 0 {
			return order
		}
		return cmp.Compare(string(a.AppendTo(nil)), string(b.AppendTo(nil)))
	})
	pages := make([]api.StatementPage, 1)
	if r.IsStock {
		pages[0].Outstanding = r.outstanding
	}
	for _, holding := range holdings {
		if len(pages[len(pages)-1].Holdings) >= pageBytes {
			pages = append(pages, api.StatementPage{})
		}
		page := &pages[len(pages)-1]
		page.Holdings = holding.AppendTo(page.Holdings)
	}
	pages[len(pages)-1].IsLast = true
	return pages
}
