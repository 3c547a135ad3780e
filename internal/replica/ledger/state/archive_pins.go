package state

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// pinBucketSize is the number of consecutive heights that share one reference count.
	pinBucketSize = 64
	// PinnedHeightBits bounds a pinned height.
	PinnedHeightBits = 48
	// noPinnedHeight is the PinnedHeight of an unconfirmed record that has no pin. It exceeds every block's height.
	noPinnedHeight = 1<<PinnedHeightBits - 1
)

type pinChange struct {
	firstHeight uint64
	delta       int64
}

// GetOldestPinnedHeight returns a lower bound on the pinned heights, or math.MaxUint64.
func (s *State) GetOldestPinnedHeight() uint64 {
	oldest := uint64(math.MaxUint64)
	s.archivePins.Scan(0, func(key, _ []byte) bool {
		oldest = min(oldest, binary.BigEndian.Uint64(key))
		return true
	})
	return oldest
}

// PinHeight makes the archive keep the blocks from height on, until UnpinHeight.
func (s *State) PinHeight(height uint64) { s.addPinChange(height, 1) }

// UnpinHeight reverts one PinHeight.
func (s *State) UnpinHeight(height uint64) { s.addPinChange(height, -1) }

// MaybeReleaseRecordPin unpins holder, which the caller stores, if only retired issuers could still confirm it.
func (s *State) MaybeReleaseRecordPin(holder *Record) {
	if !holder.IsOutgoing && !holder.IsConfirmed() && holder.PendingIssuers.IsSubsetOf(s.Retired) {
		s.UnpinHeight(holder.PinnedHeight)
		holder.PinnedHeight = noPinnedHeight
	}
}

// ReleasePinsOfRetiredIssuers applies MaybeReleaseRecordPin to all records.
func (s *State) ReleasePinsOfRetiredIssuers() {
	var holder Record
	for _, key := range SelectKeys(s.Receipts.Heads, func(head []byte) bool { return head[0]&(flagUnconfirmed|flagOutgoing) == flagUnconfirmed }) {
		s.LoadRecord(receipt.ID(key), &holder)
		s.MaybeReleaseRecordPin(&holder)
		s.StoreRecord(&holder)
	}
}

func (s *State) addPinChange(height uint64, delta int64) {
	if height == noPinnedHeight {
		return
	}
	firstHeight := height - height%pinBucketSize
	if s.partition != nil {
		s.pinChanges = append(s.pinChanges, pinChange{firstHeight, delta})
		return
	}
	index, found := slices.BinarySearchFunc(s.pinChanges, firstHeight, func(change pinChange, target uint64) int {
		return cmp.Compare(change.firstHeight, target)
	})
	if !found {
		s.pinChanges = slices.Insert(s.pinChanges, index, pinChange{firstHeight: firstHeight})
	}
	s.pinChanges[index].delta += delta
}

func (s *State) flushPinChanges() {
	for _, change := range s.pinChanges {
		key := binary.BigEndian.AppendUint64(make([]byte, 0, 8), change.firstHeight)
		if count := GetUint64(s.archivePins, key) + uint64(change.delta); count == 0 {
			s.archivePins.Delete(key)
		} else {
			s.archivePins.Put(key, binary.BigEndian.AppendUint64(make([]byte, 0, 8), count))
		}
	}
	s.pinChanges = s.pinChanges[:0]
}
