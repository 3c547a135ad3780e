package ledger_test

import (
	"crypto/sha256"
	"encoding/gob"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	recordingRoot = "testdata/recorded_blocks"
	// releasedRecordingCount is the number of releases with these rules. Each adds one file to recordingRoot.
	releasedRecordingCount = 1
	// replayTestName is that of the test whose ledgers are always recorded.
	replayTestName = "TestRecordingReplaysInNewLedgers"
)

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
	expectedCount := releasedRecordingCount
	if *newRecordingName != "" {
		expectedCount++
		recordTests(t)
		writeRecording(t, filepath.Join(recordingRoot, *newRecordingName+".gob.zst"), recording.ledgers)
	}
	paths, err := filepath.Glob(filepath.Join(recordingRoot, "*"))
	if len(paths) != expectedCount {
		t.Fatalf("%s has %d fixtures (error %v), expected %d; a new one must raise releasedRecordingCount", recordingRoot, len(paths), err, expectedCount)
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

// The recorded ledgers have executed each block twice, and the new ones do so once.
func TestRecordingReplaysInNewLedgers(t *testing.T) {
	s := newSchedule(t, 1, ledger.LatestRulesVersion)
	for range scheduleStepCount {
		s.runStep()
	}
	var ledgers []*recordedLedger
	for _, member := range s.nodes {
		ledgers = append(ledgers, member.recorded)
	}
	path := filepath.Join(t.TempDir(), "recording")
	writeRecording(t, path, ledgers)
	for index, recorded := range readRecording(t, path) {
		if len(recorded.Blocks) != int(s.nodes[index].height) {
			t.Fatalf("ledger %d has %d recorded blocks, expected %d", index, len(recorded.Blocks), s.nodes[index].height)
		}
		replayLedger(t, recorded)
	}
}

func replayLedger(t *testing.T, recorded *recordedLedger) {
	genesis, err := proof.ParseManifest(recorded.Genesis)
	if err != nil {
		t.Fatal(err)
	}
	target := newNode(recorded.ID, genesis, recorded.MemoryBytes, 0, table.Options{})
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
	hash := sha256.New()
	for _, sent := range o.messages {
		fmt.Fprintf(hash, "%d %t %x\n", sent.to, sent.urgent, sent.encoded)
	}
	fmt.Fprintf(hash, "%x %x %x\n", o.events, o.indexKeys, o.writeDigest)
	return hash.Sum(nil)[:4]
}

// maybeStartRecording returns nil unless newRecordingName is set, or testName is replayTestName.
func maybeStartRecording(testName string, id label.LedgerID, genesis *proof.Manifest, memoryBytes int) *recordedLedger {
	if *newRecordingName == "" && testName != replayTestName {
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

func recordTests(t *testing.T) {
	t.Run("scripts", TestScripts)
	t.Run("schedules", TestRandomSchedules)
	t.Run("retirements", TestRetirementInRandomSchedules)
	t.Run("upgrades", TestRandomSchedulesAcrossAnUpgrade)
	if t.Failed() {
		t.FailNow()
	}
}

func writeRecording(t *testing.T, path string, ledgers []*recordedLedger) {
	if err := os.MkdirAll(filepath.Dir(path), 0o750); err != nil {
		t.Fatal(err)
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		t.Fatal(err)
	}
	compressor, err := zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedBestCompression))
	if err != nil {
		t.Fatal(err)
	}
	err = errors.Join(gob.NewEncoder(compressor).Encode(ledgers), compressor.Close(), file.Close())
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
