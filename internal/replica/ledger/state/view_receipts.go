package state

import (
	"encoding/binary"
	"slices"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// LoadView sets view to the answer to a read of id, which may be a slot key. It shares the memory of buffer.
func (s *State) LoadView(id receipt.ID, buffer *Record, view *message.ReceiptView) {
	s.RefreshCache()
	key, slot := s.ResolveID(id)
	view.Slot = slot
	if s.LoadRecord(key, buffer) {
		s.FillView(view, buffer)
		return
	}
	stored := s.GetTombstone(key)
	view.Status, view.State.ID, view.State.Version, view.MovedTo = stored.Status, id, stored.Version, stored.MovedTo
	if slot != receipt.NoSlot {
		view.State.ID, view.Variant = s.findReceiptID(key), stored.Variant
	}
}

// FillView sets view to the answer to a read of source, sharing its slices.
func (s *State) FillView(view *message.ReceiptView, source *Record) {
	view.Status, view.State, view.Label, view.Confirmed = message.StatusActive, source.State, source.Label, source.IsConfirmed()
	view.TaintedBy, view.MovedTo, view.OrderID = label.Set{}, 0, receipt.OrderID{}
	if !s.Faulty.IsEmpty() {
		view.TaintedBy = source.Label.Ledgers().Intersect(s.Faulty)
	}
	if !s.Disputed.IsEmpty() {
		view.Label.DisputedBy = view.Label.DisputedBy.Union(source.Label.Ledgers().Intersect(s.Disputed))
	}
	if source.IsOutgoing {
		view.Status, view.MovedTo, view.OrderID = message.StatusOutgoing, source.Outgoing.Destination, source.Outgoing.OrderID
	}
}

// ReadReceipt returns the answer to a read of id, which may be a slot key. It shares no memory with the ledger.
func (v *View) ReadReceipt(id receipt.ID) (view message.ReceiptView) {
	v.state.LoadView(id, new(Record), &view)
	return view
}

// AppendReceiptView appends the encoding of ReadReceipt(id) without allocating. It omits the ID of an open
// order unless showsOrderID is set, because that ID gives access to the order's reference and its other receipts.
func (v *View) AppendReceiptView(buffer []byte, id receipt.ID, showsOrderID bool) []byte {
	var view message.ReceiptView
	v.state.LoadView(id, &v.buffer, &view)
	if !showsOrderID {
		view.OrderID = receipt.OrderID{}
	}
	return view.AppendTo(buffer)
}

// PrefetchViews speeds up the reads of the concatenated receipt IDs that follow it.
func (v *View) PrefetchViews(ids []byte) {
	for id := range slices.Chunk(ids, IDSize) {
		v.state.Receipts.Heads.Prefetch(id)
	}
	v.state.Store.FinishPrefetches()
}

// newViewDecoder returns a function whose result is valid until its next call.
func (v *View) newViewDecoder() func(key, head []byte) *message.ReceiptView {
	v.state.RefreshCache()
	var buffer Record
	var view message.ReceiptView
	return func(key, head []byte) *message.ReceiptView {
		v.state.DecodeRecord(key, head, &buffer)
		v.state.FillView(&view, &buffer)
		view.Slot = v.state.findSlot(&buffer)
		return &view
	}
}

// ScanReceipts visits the ACTIVE and OUTGOING receipts from cursor (0 at first)
// until visit returns false, and returns the cursor after the last one visited.
// A receipt that stays live during a resumed scan is visited exactly once. The
// view is valid only during the call.
func (v *View) ScanReceipts(cursor uint64, visit func(*message.ReceiptView) bool) (next uint64, done bool) {
	decodeView := v.newViewDecoder()
	return v.state.Receipts.Heads.Scan(cursor, func(key, head []byte) bool { return visit(decodeView(key, head)) })
}

// mayBeInWindow is true for a slot key, which does not start like its ID.
func mayBeInWindow(window api.IDWindow, key []byte) bool {
	return window.Contains(receipt.ID(key)) || receipt.ID(key).IsSlotKey()
}

// ScanReceiptRange visits the live receipts of window in the table slots from start up to end,
// and reports whether no slot follows. The view is valid only during the call.
func (v *View) ScanReceiptRange(window api.IDWindow, start, end uint64, visit func(*message.ReceiptView)) (isLastRange bool) {
	decodeView := v.newViewDecoder()
	return v.state.Receipts.Heads.ScanRange(start, end, func(key, head []byte) {
		if !mayBeInWindow(window, key) {
			return
		}
		if view := decodeView(key, head); window.Contains(view.State.ID) {
			visit(view)
		}
	})
}

// The summary of a record has summaryIsSet, summaryIsLocked if it has a lock, summaryHasCode if its kind can be a registered one, and other bits of its owner.
const (
	summaryIsSet    uint16 = 1 << 15
	summaryIsLocked uint16 = 1 << 14
	summaryHasCode  uint16 = 1 << 13
)

func summarizeOwner(owner *receipt.PublicKey) uint16 {
	return binary.BigEndian.Uint16(owner[:])&^(summaryIsLocked|summaryHasCode) | summaryIsSet
}

func summarizeKind(kind string) uint16 {
	if proof.IsKindCode(kind) {
		return summaryHasCode
	}
	return 0
}

func summarizeState(state *receipt.State) uint16 {
	summary := summarizeOwner(&state.Owner) | summarizeKind(state.Kind)
	if state.Terms.HasLock() {
		summary |= summaryIsLocked
	}
	return summary
}

// OwnedIDs is the result of ListOwnedIDs.
type OwnedIDs struct {
	// Keys holds concatenated table keys.
	Keys []byte
	// IsLastRange reports that no slot follows.
	IsLastRange bool
	// KeyCount is the number of keys that were read, and RecordCount that of the whole records.
	KeyCount, RecordCount int
}

// ListOwnedIDs returns the keys of the live receipts that query selects,
// in the table slots from start up to end.
func (v *View) ListOwnedIDs(query *api.HoldingsQuery, start, end uint64) (owned OwnedIDs) {
	owner, isHolder, window := query.Owner, query.AsHolder, query.Window
	selectsKey := func(key []byte) bool {
		isSelected := mayBeInWindow(window, key)
		if isSelected {
			owned.RecordCount++
		}
		return isSelected
	}
	// The owner may be in the tail, but StoreRecord always writes the head too.
	summarize := func(key, head []byte) uint16 {
		v.state.DecodeRecord(key, head, &v.buffer)
		return summarizeState(&v.buffer.State)
	}
	summary, mask := summarizeOwner(&owner), ^(summaryIsLocked | summaryHasCode)
	switch {
	case isHolder && query.OwnedBy != receipt.PublicKey{}:
		summary, mask = summarizeOwner(&query.OwnedBy)|summaryIsLocked, mask|summaryIsLocked
	case isHolder:
		summary, mask = summaryIsLocked, summaryIsLocked
	}
	if query.Kind != "" {
		summary, mask = summary|summarizeKind(query.Kind), mask|summaryHasCode
	}
	owned.IsLastRange, owned.KeyCount = v.state.Receipts.Heads.ScanMatching(start, end, summary, mask, selectsKey, summarize, func(key, head []byte) {
		v.state.DecodeRecord(key, head, &v.buffer)
		if found := &v.buffer.State; window.Contains(found.ID) && (isHolder && found.Terms.IsLockedTo(owner) || !isHolder && found.Owner == owner) &&
			query.SelectsState(found) {
			owned.Keys = append(owned.Keys, key...)
		}
	})
	return owned
}

// CountTombstones returns the number of tombstones, in constant time.
func (s *State) CountTombstones() int { return s.tombstones.Len() }
