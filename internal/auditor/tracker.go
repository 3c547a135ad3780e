package auditor

import (
	"hash/maphash"
	"math"
	"sync"

	"github.com/tevora-clearing/tessera/internal/auditfeed"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
)

const (
	// Sizes of the tracker's tables of orders and of batches.
	maxTrackedOrders  = 1 << 21
	maxTrackedBatches = 1 << 19
	// versionWindow is how many of a receipt's latest versions are remembered.
	versionWindow = 64
	// maxMissingVersions is the most that the lag of feeds is assumed to explain.
	maxMissingVersions = 4096
)

// recentMap keeps at least the capacity/2 entries that were set last.
type recentMap[V any] struct {
	capacity          int
	current, previous map[uint64]V
}

func (m *recentMap[V]) getValue(key uint64) (value V, found bool) {
	if value, found = m.current[key]; !found {
		value, found = m.previous[key]
	}
	return value, found
}

func (m *recentMap[V]) setValue(key uint64, value V) {
	if len(m.current) >= m.capacity/2 {
		m.current, m.previous = m.previous, m.current
		clear(m.current)
	}
	if m.current == nil {
		m.current = map[uint64]V{}
	}
	m.current[key] = value
}

// setOldValue is like setValue, but drops a new key rather than evict an entry.
func (m *recentMap[V]) setOldValue(key uint64, value V) {
	if m.previous == nil {
		m.previous = map[uint64]V{}
	}
	if _, found := m.current[key]; found {
		m.current[key] = value
	} else if _, found = m.previous[key]; found || len(m.previous) < m.capacity/2 {
		m.previous[key] = value
	}
}

// exportedVersions summarizes the exported versions of one receipt.
type exportedVersions struct {
	// bits has bit i set if version highest-i has been exported.
	highest, bits uint64
	// count versions have been added, the lowest of them highest-span.
	count, span uint32
}

// addVersion reports whether version may have been added before. Below the
// window it counts instead, because one ledger's feed can be many hops behind
// the others: a version is repeated if none in the span is missing.
func (e *exportedVersions) addVersion(version uint64) (isRepeated bool) {
	if e.count == 0 {
		e.highest = version
	}
	lowest := min(version, e.highest-uint64(e.span))
	if version > e.highest {
		e.highest, e.bits = version, e.bits<<(version-e.highest)
	}
	age := e.highest - version
	e.span = uint32(min(e.highest-lowest, math.MaxInt32))
	if e.bits>>age&1 != 0 || e.count > e.span {
		return true
	}
	e.bits |= 1 << age
	e.count++
	return false
}

// isBelowLargeGap reports whether an invented high version may hide that version is repeated.
func (e *exportedVersions) isBelowLargeGap(version uint64) bool {
	return e.highest-version >= versionWindow && e.span+1-e.count > maxMissingVersions
}

// tracker finds the claims that may conflict with an earlier one. Its memory is
// per receipt, not per transfer. It is safe for concurrent use.
type tracker struct {
	mutex sync.Mutex
	// seed is secret, so that no ledger can choose IDs whose keys collide.
	seed     maphash.Seed
	batches  recentMap[struct{}]
	receipts recentMap[exportedVersions]
	outcomes recentMap[message.Kind]
}

func newTracker(maxReceipts int) *tracker {
	t := &tracker{seed: maphash.MakeSeed()}
	t.batches.capacity, t.receipts.capacity, t.outcomes.capacity = maxTrackedBatches, maxReceipts, maxTrackedOrders
	return t
}

// addBlock adds the claims of one block of receiver. It returns their count and those that may conflict.
func (t *tracker) addBlock(receiver label.LedgerID, block []byte) (int, []auditfeed.Claim, error) {
	return t.addClaims(receiver, block, false)
}

// addOldBlock is like addBlock, for a block of the backfill.
func (t *tracker) addOldBlock(receiver label.LedgerID, block []byte) (int, []auditfeed.Claim, error) {
	return t.addClaims(receiver, block, true)
}

func (t *tracker) addClaims(receiver label.LedgerID, block []byte, isOld bool) (claimCount int, suspects []auditfeed.Claim, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isNewBatch := func(encoded []byte) bool {
		key := maphash.Bytes(t.seed, encoded) + uint64(receiver)
		_, found := t.batches.getValue(key)
		t.batches.setValue(key, struct{}{})
		return !found
	}
	err = auditfeed.VisitClaims(block, isNewBatch, func(claim auditfeed.Claim) {
		if claimCount++; t.addClaim(&claim, isOld) {
			suspects = append(suspects, claim)
		}
	})
	return claimCount, suspects, err
}

func (t *tracker) addClaim(claim *auditfeed.Claim, isOld bool) (isSuspect bool) {
	setVersions, setOutcome := t.receipts.setValue, t.outcomes.setValue
	if isOld {
		setVersions, setOutcome = t.receipts.setOldValue, t.outcomes.setOldValue
	}
	if claim.Kind == message.KindExport {
		key := maphash.Bytes(t.seed, claim.Subject.Receipt[:])
		versions, _ := t.receipts.getValue(key)
		// The backfills of two ledgers can be any distance apart, so their gaps are normal.
		isSuspect = versions.addVersion(claim.Subject.Version) || !isOld && versions.isBelowLargeGap(claim.Subject.Version)
		setVersions(key, versions)
		return isSuspect
	}
	key := maphash.Bytes(t.seed, claim.Subject.Order[:]) + uint64(claim.Author)
	previous, found := t.outcomes.getValue(key)
	setOutcome(key, claim.Kind)
	return found && previous != claim.Kind
}
