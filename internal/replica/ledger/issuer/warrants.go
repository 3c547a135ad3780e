package issuer

import (
	"encoding/binary"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/identifier"
	"github.com/tevora-clearing/tessera/internal/common/indexkey"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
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

// warrantTables records the issued warrant numbers. Rules versions 0 and 1 hashed
// them as written. Such a hash says nothing about other spellings, so a migration
// replaces it with the hash of the normalized number.
type warrantTables struct {
	raw        *table.Table // hash of a number as written, until it is migrated
	normalized *table.Table // hash of a normalized number
	spellings  *table.Table // hash of a normalized number -> archive index keys of its other spellings
	migration  *table.Table // gapsAcceptedKey
	nonASCII   *table.Table // indexkey.ForWarrantDigits -> the number, kind and quantity of each warrant
}

func declareWarrantTables(store *table.Store, hotBytes int) warrantTables {
	return warrantTables{
		raw:        store.NewTable("warrants", warrantKeySize, 0),
		normalized: store.NewTable("normalized_warrants", warrantKeySize, 0).MoveToColdFilesAbove(hotBytes),
		spellings:  store.NewBlobTable("warrant_spellings", warrantKeySize),
		migration:  store.NewTable("warrant_migration", len(gapsAcceptedKey), 0),
		nonASCII:   store.NewBlobTable("non_ascii_warrants", indexKeySize).SpillAbove(hotBytes),
	}
}

// warrantHashes has the hashes of the forms of one warrant number.
type warrantHashes struct {
	raw, normalized receipt.Digest
	// homoglyphs starts with the skeleton. The others find numbers from before rules version 3, which recorded none.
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

func (w *warrantTables) isIssued(hashes *warrantHashes) bool {
	return state.HasKey(w.raw, hashes.raw[:warrantKeySize]) || w.hasHash(hashes.normalized) || slices.ContainsFunc(hashes.homoglyphs, w.hasHash)
}

func (w *warrantTables) hasHash(hash receipt.Digest) bool {
	return state.HasKey(w.normalized, hash[:warrantKeySize]) || state.HasKey(w.raw, hash[:warrantKeySize])
}

func (w *warrantTables) recordIssuance(hashes *warrantHashes) {
	w.normalized.Put(hashes.normalized[:warrantKeySize], nil)
	if skeleton := hashes.homoglyphs[0]; skeleton != hashes.normalized {
		w.recordSpelling(skeleton, hashes.normalized)
	}
}

// HandleMigrateWarrants need not trust the sender. A number has an effect only if its
// raw hash is recorded, and one that the sender omits stays counted as unmigrated.
func (r *Rules) HandleMigrateWarrants(id receipt.OrderID, numbers []string) {
	for _, number := range numbers {
		r.warrants.migrateNumber(number)
	}
	r.AcknowledgeRequest(id)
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

// HandleAcceptWarrantGaps resumes issuance if at most gapCount numbers are unmigrated.
func (r *Rules) HandleAcceptWarrantGaps(id receipt.OrderID, gapCount uint64) {
	if uint64(r.warrants.raw.Len()) > gapCount {
		r.RejectRequest(id, message.ReasonWarrantsNotMigrated)
		return
	}
	r.warrants.migration.Put(gapsAcceptedKey, nil)
	r.AcknowledgeRequest(id)
}

// WarrantMigration is the progress of the migration to normalized warrant numbers.
type WarrantMigration struct {
	UnmigratedCount int
	AreGapsAccepted bool
}

// BlocksIssuance reports whether the ledger refuses to issue, because any new number
// could be another spelling of an unmigrated one.
func (m WarrantMigration) BlocksIssuance() bool {
	return m.UnmigratedCount > 0 && !m.AreGapsAccepted
}

// GetWarrantMigration returns the current progress.
func (r *Registry) GetWarrantMigration() WarrantMigration {
	return WarrantMigration{
		UnmigratedCount: r.warrants.raw.Len(),
		AreGapsAccepted: r.warrants.migration.Len() > 0,
	}
}

// ListUnmigratedWarrants returns the archive index keys of the unmigrated numbers in
// the table slots from start up to end, and whether no slot follows.
func (r *Registry) ListUnmigratedWarrants(start, end uint64) (indexKeys []uint64, isLastRange bool) {
	isLastRange = r.warrants.raw.ScanRange(start, end, func(key, _ []byte) {
		var hash receipt.Digest
		copy(hash[:], key)
		indexKeys = append(indexKeys, indexkey.ForWarrantHash(hash))
	})
	return indexKeys, isLastRange
}

// ListWarrantIndexKeys returns the archive index keys of the blocks that may have
// issued a spelling of number.
func (r *Registry) ListWarrantIndexKeys(number string) []uint64 {
	hashes := hashWarrantNumber(number)
	indexKeys := []uint64{indexkey.ForWarrantHash(hashes.raw)}
	for _, hash := range slices.Compact(slices.Insert(hashes.homoglyphs, 0, hashes.normalized)) {
		indexKeys = append(indexKeys, indexkey.ForWarrantHash(hash))
		spellings, _ := r.warrants.spellings.Get(hash[:warrantKeySize])
		for encoded := range slices.Chunk(spellings, indexKeySize) {
			indexKeys = append(indexKeys, binary.BigEndian.Uint64(encoded))
		}
	}
	return slices.Compact(indexKeys)
}
