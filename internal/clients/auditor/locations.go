package auditor

import (
	"hash/maphash"
	"sync"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// ledgerBits is the width of a label.LedgerID.
const ledgerBits = 8

// locationTable holds where each receipt was last scanned. It is safe for concurrent use.
type locationTable struct {
	mutex sync.Mutex
	seed  maphash.Seed
	// An entry is the low 56 bits of the version, then the ledger.
	entries recentMap[uint64]
}

func newLocationTable(maxReceipts int) *locationTable {
	return &locationTable{seed: maphash.MakeSeed(), entries: newRecentMap[uint64](maxReceipts)}
}

// addLocation reports whether the location of id changed without a higher version.
// Each transfer raises the version, but scans that alternate between two copies
// cannot see it rise in both directions. A lagging replica can also cause true.
func (t *locationTable) addLocation(id receipt.ID, ledger label.LedgerID, version uint64) (mayBeLiveTwice bool) {
	key, entry := maphash.Bytes(t.seed, id[:]), version<<ledgerBits|uint64(ledger)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous, found := t.entries.getValue(key)
	t.entries.setValue(key, entry, false)
	return found && entry != previous && entry>>ledgerBits <= previous>>ledgerBits
}

func (t *locationTable) countEvictedReceipts() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.entries.evictedCount
}
