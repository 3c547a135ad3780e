package ledger_test

import (
	"crypto/sha256"
	"encoding/gob"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/testkit/planted"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const recordingRoot = "testdata/recorded_blocks"

var newRecordingName = flag.String("add-block-fixture", "", "name of a recording of blocks to add; existing ones must never be replaced")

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
	Batches      []recordedBatch
	ResultDigest []byte
}

type recordedBatch struct {
	Sender       label.LedgerID
	SendTime     receipt.Timestamp
	SenderHeight uint64
	Encoded      [][]byte
}

// recording collects the ledgers of all networks if newRecordingName is set.
var recording struct {
	sync.Mutex
	ledgers []*recordedLedger
}

// TestRecordedBlocks executes the blocks of the scripts and random schedules of each released
// version. Their messages, events and write digests, which cover the order of writes, must not change.
func TestRecordedBlocks(t *testing.T) {
	if *newRecordingName != "" {
		writeRecording(t, filepath.Join(recordingRoot, *newRecordingName+".gob.zst"))
	}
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
	planted.Run(t, []planted.Bug{{
		Name: "reordered_writes", File: "faults.go", Old: settingWrite, New: "defer " + settingWrite,
		TestArguments: []string{".", "-run", "TestRecordedBlocks$"}, ExpectedOutput: "result digest is",
	}})
}

func replayLedger(t *testing.T, recorded *recordedLedger) {
	genesis, err := proof.ParseManifest(recorded.Genesis)
	if err != nil {
		t.Fatal(err)
	}
	target := newNode(recorded.ID, genesis, recorded.MemoryBytes)
	defer target.store.Close()
	for index, block := range recorded.Blocks {
		var batches []ledger.PreparedBatch
		for _, batch := range block.Batches {
			batches = append(batches, ledger.PreparedBatch{Sender: batch.Sender, SendTime: batch.SendTime, SenderHeight: batch.SenderHeight, Encoded: batch.Encoded})
		}
		target.PrepareBatches(batches)
		context := ledger.BlockContext{
			Height: uint64(index + 1), Time: block.Time, Unresponsive: label.NewSet(block.Unresponsive...), RulesVersion: block.RulesVersion,
		}
		output, err := target.executeUncommitted(context, target.PrepareRequests(block.Requests, false), batches)
		err = errors.Join(err, target.store.Commit())
		if err != nil || !slices.Equal(output.computeDigest(), block.ResultDigest) {
			t.Errorf("%s: ledger %d, height %d: result digest is %x with error %v, expected %x",
				recorded.Name, recorded.ID, context.Height, output.computeDigest(), err, block.ResultDigest)
			return
		}
	}
}

// computeDigest is truncated to keep the fixtures small.
func (o *blockOutput) computeDigest() []byte {
	results := resultHash{sha256.New()}
	results.addBlock(o)
	return results.Sum(nil)[:4]
}

// maybeStartRecording returns nil unless newRecordingName is set.
func maybeStartRecording(testName string, id label.LedgerID, genesis *proof.Manifest, memoryBytes int) *recordedLedger {
	if *newRecordingName == "" {
		return nil
	}
	recording.Lock()
	defer recording.Unlock()
	recorded := &recordedLedger{Name: testName, ID: id, Genesis: genesis.Encode(), MemoryBytes: memoryBytes}
	recording.ledgers = append(recording.ledgers, recorded)
	return recorded
}

// addBlock does nothing if r is nil.
func (r *recordedLedger) addBlock(context ledger.BlockContext, requests []ledger.PreparedRequest, batches []ledger.PreparedBatch, output *blockOutput) {
	if r == nil {
		return
	}
	block := recordedBlock{
		Time: context.Time, Unresponsive: slices.Collect(context.Unresponsive.All()), RulesVersion: context.RulesVersion, ResultDigest: output.computeDigest(),
	}
	for index := range requests {
		if requests[index].Err == nil {
			block.Requests = append(block.Requests, requests[index].Encoded)
		}
	}
	for index := range batches {
		batch := &batches[index]
		block.Batches = append(block.Batches, recordedBatch{batch.Sender, batch.SendTime, batch.SenderHeight, batch.Encoded})
	}
	r.Blocks = append(r.Blocks, block)
}

func writeRecording(t *testing.T, path string) {
	t.Run("scripts", TestScripts)
	t.Run("schedules", TestRandomSchedules)
	t.Run("upgrades", TestRandomSchedulesUnderRequireConfirmed)
	t.Run("retirements", TestRetirementInRandomSchedules)
	if t.Failed() {
		t.FailNow()
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		t.Fatal(err)
	}
	compressor, err := zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedBestCompression))
	if err != nil {
		t.Fatal(err)
	}
	err = errors.Join(gob.NewEncoder(compressor).Encode(recording.ledgers), compressor.Close(), file.Close())
	if err != nil {
		t.Fatalf("write %s: %v", path, err)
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
