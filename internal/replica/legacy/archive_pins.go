package legacy

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/tevora-clearing/tessera/receipt"
)

// pinBucketSize is the number of consecutive heights that share one reference count.
const pinBucketSize = 64

// noPinnedHeight is the pinnedHeight of an unconfirmed record that has no pin. It exceeds every block's height.
const noPinnedHeight = 1<<pinnedHeightBits - 1

type pinChange struct {
	firstHeight uint64
	delta       int64
}

func (l *Ledger) pinHeight(height uint64)   { l.addPinChange(height, 1) }
func (l *Ledger) unpinHeight(height uint64) { l.addPinChange(height, -1) }

// maybeReleaseRecordPin unpins holder, which the caller stores, if only retired issuers could still confirm it.
func (l *Ledger) maybeReleaseRecordPin(holder *record) {
	if l.rulesVersion >= rulesVersion3 && !holder.isOutgoing && !holder.isConfirmed() && holder.pendingIssuers.Subtract(l.retired).IsEmpty() {
		l.unpinHeight(holder.pinnedHeight)
		holder.pinnedHeight = noPinnedHeight
	}
}

func (l *Ledger) releasePinsOfRetiredIssuers() {
	if l.rulesVersion < rulesVersion3 {
		return
	}
	for _, key := range selectKeys(l.receipts, func(head []byte) bool { return head[0]&(flagUnconfirmed|flagOutgoing) == flagUnconfirmed }) {
		l.loadRecord(receipt.ID(key), &l.record)
		l.maybeReleaseRecordPin(&l.record)
		l.storeRecord(&l.record)
	}
}

func (l *Ledger) addPinChange(height uint64, delta int64) {
	if height == noPinnedHeight {
		return
	}
	firstHeight := height - height%pinBucketSize
	index, found := slices.BinarySearchFunc(l.pinChanges, firstHeight, func(change pinChange, target uint64) int {
		return cmp.Compare(change.firstHeight, target)
	})
	if !found {
		l.pinChanges = slices.Insert(l.pinChanges, index, pinChange{firstHeight: firstHeight})
	}
	l.pinChanges[index].delta += delta
}

func (l *Ledger) flushPinChanges() {
	for _, change := range l.pinChanges {
		key, count := binary.BigEndian.AppendUint64(make([]byte, 0, 8), change.firstHeight), uint64(change.delta)
		if value, found := l.archivePins.Get(key); found {
			count += binary.BigEndian.Uint64(value)
		}
		if count == 0 {
			l.archivePins.Delete(key)
		} else {
			l.archivePins.Put(key, binary.BigEndian.AppendUint64(make([]byte, 0, 8), count))
		}
	}
	l.pinChanges = l.pinChanges[:0]
}
