package retirement

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/durable"
	"github.com/tevora-clearing/tessera/internal/common/reclaim"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// A search can take days, so it saves its position and what it has kept. A restored scan equals one that
// was only slow: it ends by looking for relays since its start, which make it outdated.

// checkpoint is the state of an archiveScan between two pages.
type checkpoint struct {
	UnreadHeight, CheckedHeight, DroppedHeight uint64
	// Time is that of the last block read.
	Time receipt.Timestamp
	// Records and InputStates rebuild the statements that the scan has used, and the own exports that it still awaits.
	Records     []reclaim.Record
	InputStates [][]byte
	// RegistryHash detects a digest that was consumed meanwhile. Its successor's preimage may be in a discarded statement.
	RegistryHash receipt.Digest
}

// computeSetHash does not depend on the order of keys.
func computeSetHash[Key ~[32]byte, Value any](set map[Key]Value) (sum receipt.Digest) {
	for key := range set {
		hash := sha256.Sum256(key[:])
		subtle.XORBytes(sum[:], sum[:], hash[:])
	}
	return sum
}

// computeCheckpointKey covers all that decides which statements a scan uses.
func (s *archiveScan) computeCheckpointKey(pruned label.Set) []byte {
	return fmt.Appendln(nil, s.Keyring.Network(), s.ledger, s.retired, s.remaining, pruned,
		computeSetHash(s.tradesByOrder), computeSetHash(s.heldDigests), computeSetHash(s.suppliedStates))
}

func (s *archiveScan) computeChecksum(encoded []byte) []byte {
	checksum := sha256.Sum256(slices.Concat(s.checkpointKey, encoded))
	return checksum[:]
}

func (r *run) getCheckpointPath(ledger label.LedgerID) string {
	return filepath.Join(r.CheckpointDirectory, fmt.Sprintf("ledger-%d", ledger))
}

// deleteCheckpoints makes the next scans of ledgers start at their newest blocks.
func (r *run) deleteCheckpoints(ledgers label.Set) error {
	if r.CheckpointDirectory == "" {
		return nil
	}
	for ledger := range ledgers.All() {
		err := os.RemoveAll(r.getCheckpointPath(ledger))
		if err != nil {
			return err
		}
	}
	return nil
}

// captureCheckpoint copies the state of the scan to s.checkpoint.
func (s *archiveScan) captureCheckpoint(reader *archiveReader) {
	if s.CheckpointDirectory == "" {
		return
	}
	s.checkpoint = checkpoint{UnreadHeight: reader.unread.Through, DroppedHeight: s.droppedHeight, Time: reader.time, RegistryHash: computeSetHash(s.registry)}
	isAdded := map[*reclaim.Record]bool{}
	addRecord := func(record *reclaim.Record) {
		if !isAdded[record] {
			isAdded[record], s.checkpoint.Records = true, append(s.checkpoint.Records, *record)
		}
	}
	for _, origin := range s.usedOrigins {
		addRecord(origin.record)
		if origin.inputState != nil {
			s.checkpoint.InputStates = append(s.checkpoint.InputStates, origin.inputState.AppendTo(nil))
		}
	}
	for _, export := range slices.Concat(slices.Collect(maps.Values(reader.awaitedInputs))...) {
		addRecord(export.record)
	}
}

// saveCheckpoint only reports a failure, since the search itself does not need the file.
func (s *archiveScan) saveCheckpoint() {
	if s.CheckpointDirectory == "" {
		return
	}
	s.checkpoint.CheckedHeight = s.checkedHeight
	encoded, err := json.Marshal(s.checkpoint)
	if err == nil {
		err = durable.ReplaceFile(s.getCheckpointPath(s.ledger), append(s.computeChecksum(encoded), encoded...), 0o600)
	}
	if err != nil {
		s.ReportProgress("Warning: the position of the search of ledger %d is not saved: %v.", s.ledger, err)
	}
}

// loadCheckpoint reports false if the file is missing or damaged, is of other claims, or if the ledger may have pruned a later relay.
func (s *archiveScan) loadCheckpoint() (saved checkpoint, isUsable bool) {
	if s.CheckpointDirectory == "" {
		return saved, false
	}
	contents, err := os.ReadFile(s.getCheckpointPath(s.ledger))
	if err != nil || len(contents) < sha256.Size {
		return saved, false
	}
	checksum, encoded := contents[:sha256.Size], contents[sha256.Size:]
	if !bytes.Equal(checksum, s.computeChecksum(encoded)) || json.Unmarshal(encoded, &saved) != nil {
		return saved, false
	}
	return saved, saved.CheckedHeight >= s.heights.After
}

// restoreCheckpoint returns a reader at the saved position, or at the newest block if no checkpoint matches the registry.
func (s *archiveScan) restoreCheckpoint(ctx context.Context, pruned label.Set) (*archiveReader, error) {
	reader := s.newArchiveReader(s.heights, selectAllOrders)
	s.checkpointKey = s.computeCheckpointKey(pruned)
	saved, isUsable := s.loadCheckpoint()
	if !isUsable {
		return reader, nil
	}
	statements := reader.parseRecords(saved.Records)
	for _, encoded := range saved.InputStates {
		var state receipt.State
		_, err := state.DecodeAt(encoded, 0)
		if err != nil {
			return nil, err
		}
		statements = reader.appendExportsOf(statements, state)
	}
	err := s.checkStatements(ctx, statements, pruned)
	if err != nil || computeSetHash(s.registry) != saved.RegistryHash {
		clear(s.registry)
		s.sharedStatements = nil
		return s.newArchiveReader(s.heights, selectAllOrders), err
	}
	s.ReportProgress("Ledger %d continues an earlier search at block %d.", s.ledger, saved.UnreadHeight)
	for _, found := range statements {
		s.statements, s.usedOrigins = append(s.statements, found), append(s.usedOrigins, found.origin)
	}
	reader.unread.Through, reader.time, s.checkedHeight, s.droppedHeight = saved.UnreadHeight, saved.Time, saved.CheckedHeight, saved.DroppedHeight
	return reader, nil
}
