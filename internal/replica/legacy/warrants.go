package legacy

import (
	"encoding/binary"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/identifier"
	"github.com/tevora-clearing/tessera/internal/common/indexkey"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// warrantKeySize truncates the hash of a warrant number. Only the operator chooses numbers.
	warrantKeySize = 16
	indexKeySize   = 8
	// maxWarrantSpellings bounds a value of warrantTables.spellings. A search finds a
	// further duplicate only by its exact spelling.
	maxWarrantSpellings = 256
)

// gapsAcceptedKey is the only key of warrantTables.migration.
var gapsAcceptedKey = []byte{0}

// warrantTables records the issued warrant numbers. Before rulesVersion2 a ledger hashed
// them as written. Such a hash says nothing about other spellings, so a migration
// replaces it with the hash of the normalized number.
type warrantTables struct {
	raw        *table.Table // hash of a number as written, until it is migrated
	normalized *table.Table // hash of a normalized number
	spellings  *table.Table // hash of a normalized number -> archive index keys of its other spellings
	migration  *table.Table // gapsAcceptedKey
}

func declareWarrantTables(store *table.Store, hotBytes int) warrantTables {
	return warrantTables{
		raw:        store.NewTable("warrants", warrantKeySize, 0),
		normalized: store.NewTable("normalized_warrants", warrantKeySize, 0).MoveToColdFilesAbove(hotBytes),
		spellings:  store.NewBlobTable("warrant_spellings", warrantKeySize),
		migration:  store.NewTable("warrant_migration", len(gapsAcceptedKey), 0),
	}
}

// warrantHashes has the hashes of the forms of one warrant number.
type warrantHashes struct {
	raw, normalized receipt.Digest
	// homoglyphs starts with the skeleton. The others find numbers from before rulesVersion3, which recorded none.
	homoglyphs []receipt.Digest
}

func hashWarrantNumber(number string) warrantHashes {
	normalized := message.NormalizeWarrantNumber(number)
	spellings := identifier.ListHomoglyphSpellings(identifier.ComputeSkeleton(normalized))
	hashes := warrantHashes{message.HashWarrantNumber(number), message.HashWarrantNumber(normalized), make([]receipt.Digest, len(spellings))}
	for index, spelling := range spellings {
		hashes.homoglyphs[index] = message.HashWarrantNumber(spelling)
	}
	return hashes
}

// selectWarrantRecord returns where the rules in effect record a new number.
func (l *Ledger) selectWarrantRecord(hashes *warrantHashes) (*table.Table, *receipt.Digest) {
	if l.rulesVersion < rulesVersion2 {
		return l.warrants.raw, &hashes.raw
	}
	return l.warrants.normalized, &hashes.normalized
}

func (l *Ledger) isWarrantIssued(hashes *warrantHashes) bool {
	if hasKey(l.warrants.raw, hashes.raw[:warrantKeySize]) {
		return true
	}
	return l.rulesVersion >= rulesVersion2 && l.warrants.hasHash(hashes.normalized) ||
		l.rulesVersion >= rulesVersion3 && slices.ContainsFunc(hashes.homoglyphs, l.warrants.hasHash)
}

func (w *warrantTables) hasHash(hash receipt.Digest) bool {
	return hasKey(w.normalized, hash[:warrantKeySize]) || hasKey(w.raw, hash[:warrantKeySize])
}

func (l *Ledger) maybeRecordSkeleton(hashes *warrantHashes) {
	if skeleton := hashes.homoglyphs[0]; l.rulesVersion >= rulesVersion3 && skeleton != hashes.normalized {
		l.warrants.recordSpelling(skeleton, hashes.normalized)
	}
}

// handleMigrateWarrants need not trust the sender. A number has an effect only if its
// raw hash is recorded, and one that the sender omits stays counted as unmigrated.
func (l *Ledger) handleMigrateWarrants(id receipt.OrderID, numbers []string) {
	for _, number := range numbers {
		l.warrants.migrateNumber(number)
	}
	l.completeRequest(&message.Event{Kind: message.EventRelayed, ID: id})
}

func (w *warrantTables) migrateNumber(number string) {
	raw := message.HashWarrantNumber(number)
	wasRecorded := w.raw.Delete(raw[:warrantKeySize])
	if !wasRecorded {
		return
	}
	w.recordSpelling(message.HashWarrantNumber(message.NormalizeWarrantNumber(number)), raw)
}

// recordSpelling records normalized as issued, and that the archive has its issuance under indexed.
func (w *warrantTables) recordSpelling(normalized, indexed receipt.Digest) {
	key := normalized[:warrantKeySize]
	w.normalized.Put(key, nil)
	indexKeys, _ := w.spellings.Get(key)
	if indexed != normalized && len(indexKeys) < maxWarrantSpellings*indexKeySize {
		w.spellings.Put(key, binary.BigEndian.AppendUint64(slices.Clone(indexKeys), indexkey.ForWarrantHash(indexed)))
	}
}

func (l *Ledger) handleAcceptWarrantGaps(id receipt.OrderID, gapCount uint64) {
	if uint64(l.warrants.raw.Len()) > gapCount {
		l.rejectRequest(id, message.ReasonWarrantsNotMigrated)
		return
	}
	l.warrants.migration.Put(gapsAcceptedKey, nil)
	l.completeRequest(&message.Event{Kind: message.EventRelayed, ID: id})
}

// warrantMigration is the progress of the migration to normalized warrant numbers.
type warrantMigration struct {
	// HasStarted is set once the rules in effect normalize numbers.
	HasStarted      bool
	UnmigratedCount int
	AreGapsAccepted bool
}

// BlocksIssuance reports whether the ledger refuses to issue, because any new number
// could be another spelling of an unmigrated one.
func (m warrantMigration) BlocksIssuance() bool {
	return m.HasStarted && m.UnmigratedCount > 0 && !m.AreGapsAccepted
}

// getWarrantMigration returns the current progress.
func (l *Ledger) getWarrantMigration() warrantMigration {
	return warrantMigration{
		HasStarted:      l.rulesVersion >= rulesVersion2,
		UnmigratedCount: l.warrants.raw.Len(),
		AreGapsAccepted: l.warrants.migration.Len() > 0,
	}
}
