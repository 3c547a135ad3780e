package legacy_test

import (
	"crypto/sha256"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/tevora-clearing/tessera/internal/replica/legacy"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/internal/testkit/planted"
	"github.com/tevora-clearing/tessera/internal/testkit/sim/symbolic"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const recordingRoot = "testdata/recorded_blocks"

// recordedLedger holds all blocks that one ledger executed in the test Name.
type recordedLedger struct {
	Name    string
	ID      label.LedgerID
	Genesis []byte
	Blocks  []recordedBlock
	// MemoryBytes limits the grouped decisions, and so affects the results.
	MemoryBytes int
}

type recordedBlock struct {
	Time         receipt.Timestamp
	Unresponsive []label.LedgerID
	RulesVersion uint8
	Requests     [][]byte
	Batches      []legacy.Batch
	ResultDigest []byte
	// IsReverted marks a block with mutated messages, which was rolled back.
	IsReverted bool
}

// TestRecordedBlocks executes the blocks of the scripts and random schedules of each released version, and in
// release-5-extended those of retirements, budgets, challenges, and malformed or later messages.
// Their messages, events and write digests, which cover the order of writes, must not change.
func TestRecordedBlocks(t *testing.T) {
	paths, err := filepath.Glob(filepath.Join(recordingRoot, "*"))
	if len(paths) == 0 {
		t.Fatalf("no fixture in %s: %v", recordingRoot, err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			blockCount := 0
			for _, recorded := range readRecording(t, path) {
				replayLedger(t, recorded)
				blockCount += len(recorded.Blocks)
			}
			t.Logf("replayed %d blocks", blockCount)
		})
	}
}

func TestRecordedBlocksCatchPlantedBug(t *testing.T) {
	const settingWrite = "l.settings.Put([]byte{settingFaulty}, l.faulty.AppendTo(nil))"
	bugs := []planted.Bug{
		{Name: "reordered_writes", File: "faults.go", Old: settingWrite, New: "defer " + settingWrite},
		{Name: "accepts_later_header", File: "internal/transition/format.go", Old: "s.Order.Header.NamesIssuers()", New: "false"},
		{Name: "accepts_reported_terms", File: "state_report.go", Old: "preimage.State.Terms != nil", New: "false"},
		{Name: "accepts_later_evidence", File: "accusation.go", Old: "return errMalformedStatement", New: "return nil"},
	}
	for index := range bugs {
		bugs[index].TestArguments, bugs[index].ExpectedOutput = []string{".", "-run", "TestRecordedBlocks$"}, "result digest is"
	}
	planted.Run(t, bugs)
}

func replayLedger(t *testing.T, recorded *recordedLedger) {
	genesis, err := proof.ParseManifest(recorded.Genesis)
	if err != nil {
		t.Fatal(err)
	}
	store := table.NewStore(table.Options{Version1Names: legacy.ListVersion1Tables()})
	defer store.Close()
	target := legacy.New(legacy.Config{
		ID: recorded.ID, Genesis: genesis, TombstoneMemoryBytes: recorded.MemoryBytes, ParkedStepMemoryBytes: recorded.MemoryBytes, RunParallel: runSerially,
	}, store, symbolic.Verifier{})
	height := uint64(1)
	for _, block := range recorded.Blocks {
		output := new(blockOutput)
		store.BeginVersion1()
		target.ExecuteBlock(legacy.Block{
			Height: height, Time: block.Time, Unresponsive: label.NewSet(block.Unresponsive...), RulesVersion: block.RulesVersion,
			Requests: block.Requests, Batches: block.Batches,
		}, output)
		writeDigest, err := store.WriteDigest()
		if block.IsReverted {
			store.Rollback()
		} else {
			err, height = errors.Join(err, store.Commit()), height+1
		}
		if actual := output.computeDigest(writeDigest); err != nil || !slices.Equal(actual, block.ResultDigest) {
			t.Errorf("%s: ledger %d, height %d: result digest is %x with error %v, expected %x", recorded.Name, recorded.ID, height, actual, err, block.ResultDigest)
			return
		}
	}
}

func runSerially(count int, work func(index int)) {
	for index := range count {
		work(index)
	}
}

func readRecording(t *testing.T, path string) (ledgers []*recordedLedger) {
	file, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	decompressor, err := zstd.NewReader(file)
	if err != nil {
		t.Fatal(err)
	}
	defer decompressor.Close()
	err = errors.Join(gob.NewDecoder(decompressor).Decode(&ledgers), file.Close())
	if err != nil || len(ledgers) == 0 {
		t.Fatalf("%s has %d ledgers: %v", path, len(ledgers), err)
	}
	return ledgers
}

// blockOutput records the effects of one block.
type blockOutput struct {
	messages  []byte
	events    [][]byte
	indexKeys []uint64
}

func (o *blockOutput) SendMessage(to label.LedgerID, encoded []byte, urgent bool) {
	o.messages = fmt.Appendf(o.messages, "%d %t %x\n", to, urgent, encoded)
}
func (o *blockOutput) EmitEvent(encoded []byte) { o.events = append(o.events, slices.Clone(encoded)) }
func (o *blockOutput) AddIndexKey(key uint64)   { o.indexKeys = append(o.indexKeys, key) }

// computeDigest is truncated to keep the fixtures small.
func (o *blockOutput) computeDigest(writeDigest [32]byte) []byte {
	digest := sha256.Sum256(fmt.Appendf(slices.Clip(o.messages), "%x %x %x\n", o.events, o.indexKeys, writeDigest))
	return digest[:4]
}
