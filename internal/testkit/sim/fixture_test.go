package sim

import (
	"encoding/json"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/indexkey"
	"github.com/tevora-clearing/tessera/internal/replica/compaction"
	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/replica/storage/memfs"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

var newFixtureName = flag.String("add-data-fixture", "", "name of a data directory fixture to add; existing ones must never be replaced")

const (
	fixtureRoot = "testdata/data_directories"
	// fixtureExpectationsName is the file in each fixture that holds its fixtureExpectations.
	fixtureExpectationsName = "expected.json"
)

type fixtureExpectations struct {
	Height, SnapshotHeight, IssueHeight uint64
	Receipt                             receipt.ID
	Digest                              receipt.Digest
}

// TestDataDirectoryFixtures starts a ledger on directories that released versions
// wrote. The replay after the snapshot must reproduce every certified header.
func TestDataDirectoryFixtures(t *testing.T) {
	if *newFixtureName != "" {
		writeFixture(t, filepath.Join(fixtureRoot, *newFixtureName))
	}
	paths, err := filepath.Glob(filepath.Join(fixtureRoot, "*"))
	if len(paths) == 0 {
		t.Fatalf("no fixture in %s: %v", fixtureRoot, err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			s := scenario{New(DefaultOptions(1)), t}
			defer s.Close()
			s.Dishonest = label.NewSet(issuer) // The monitor lacks the fixture's blocks.
			s.verifyFixture(s.loadFixture(path))
		})
	}
}

func (s scenario) verifyFixture(disk *memfs.FS) {
	var expected fixtureExpectations
	err := json.Unmarshal(disk.ReadFile(fixtureExpectationsName), &expected)
	s.expect(err == nil, "%s: %v", fixtureExpectationsName, err)
	// The other ledgers lack the fixture's history, so they stay stopped.
	ApplyToNodes(s.Nodes, (*Node).Kill)
	for _, node := range s.Replicas(issuer) {
		node.Disk = disk.Clone()
		if disk.ReadFile(storage.AnchorFileName) != nil {
			node.resetMark() // The fixture lacks the high-water mark, which is outside the directory.
		}
		node.Start()
		s.expect(node.Status().Height == expected.Height && !node.Status().Recovering && node.store.SnapshotHeight() == expected.SnapshotHeight,
			"replica %s does not match %+v", node, expected)
	}
	s.awaitLatestRules(s.Replicas(issuer))
	view := s.expectStatus(issuer, expected.Receipt, message.StatusActive)
	s.expect(view.State.Digest() == expected.Digest, "receipt %s has the state %+v", expected.Receipt, view.State)
	store := s.Replicas(issuer)[0].store
	heights, err := store.FindHeights(indexkey.ForReceipt(expected.Receipt))
	s.expect(len(heights) > 0 && heights[0] == expected.IssueHeight, "the index has heights %v and error %v, expected %d first", heights, err, expected.IssueHeight)
	for height := range expected.Height {
		_, err := store.ReadEntry(height + 1)
		s.expect(err == nil, "read the archive: %v", err)
	}
}

func (s scenario) loadFixture(path string) *memfs.FS {
	disk := memfs.New(1)
	names, err := storage.NewDirectoryFS(path).List()
	s.expect(err == nil, "list %s: %v", path, err)
	for _, name := range names {
		content, readErr := os.ReadFile(filepath.Join(path, name))
		file, err := disk.Open(name, storage.ModeWrite)
		if err == nil {
			_, err = file.WriteAt(content, 0)
		}
		s.expect(errors.Join(readErr, err) == nil, "copy %s: %v", name, errors.Join(readErr, err))
	}
	return disk
}

// writeFixture stores an archive file, and a snapshot with cold tombstones, a parked step and an
// unanswered probe. The later blocks dispute that step, clear the dispute and run a workload.
func writeFixture(t *testing.T, path string) {
	const snapshotWindow, windowsPerPeriod = 100 * time.Second, 3
	options := DefaultOptions(1).WithFrequentCompactions().withPolicies(fastPolicies) // A dispute needs an unconfirmed receipt.
	options.Replica.Snapshot.Period, options.Storage.SegmentBytes = windowsPerPeriod*snapshotWindow, 32<<10
	options.Replica.TombstoneMemoryBytes = 256
	runScenario(t, options, func(s scenario) {
		state := s.issueReceipt(issuer)
		expected := fixtureExpectations{IssueHeight: s.Height(issuer), Receipt: state.ID}
		state = s.moveReceipt(s.moveReceipt(state, source), issuer)
		for s.Height(issuer) < compaction.GetWindowEnd(1) {
			s.issueReceipt(issuer)
		}
		s.RunFor(options.Replica.Snapshot.Period) // Only older blocks are compacted.
		s.StartWorkload(40, 5*time.Second)
		s.RunFor(10 * time.Second)
		parked := s.issueToSource()
		s.RunFor(options.Replica.Snapshot.Period + snapshotWindow - 5*time.Second - s.elapsed)
		heal := s.dropChannelToIssuer()
		s.moveReceipt(s.moveReceipt(parked, source), destination)
		s.RunFor(5 * time.Second)
		s.issueReceipt(issuer) // The first block of a window takes the snapshot.
		s.RunFor(70 * time.Second)
		s.expect(!s.ReadReceipt(destination, parked.ID).Label.DisputedBy.IsEmpty(), "receipt %s is not disputed", parked.ID)
		heal()
		s.StartWorkload(60, 5*time.Second)
		s.RunFor(8 * time.Second)
		node := s.Replicas(issuer)[0]
		expected.Height, expected.SnapshotHeight, expected.Digest = node.Status().Height, node.store.SnapshotHeight(), state.Digest()
		s.expect(expected.SnapshotHeight > 0 && expected.Height > expected.SnapshotHeight+10, "%+v has too few blocks to replay", expected)
		s.expect(node.store.IsCompact(1), "replica %s has not compacted height 1", node)
		encoded, encodeErr := json.MarshalIndent(expected, "", "  ")
		names, listErr := node.Disk.List()
		err := errors.Join(encodeErr, listErr, node.store.SyncIdle(), os.MkdirAll(fixtureRoot, 0o700), os.Mkdir(path, 0o700))
		s.expect(err == nil, "create the fixture: %v", err)
		err = os.WriteFile(filepath.Join(path, fixtureExpectationsName), append(encoded, '\n'), 0o600)
		for _, name := range names {
			err = errors.Join(err, os.WriteFile(filepath.Join(path, name), node.Disk.ReadFile(name), 0o600))
		}
		s.expect(err == nil, "write the fixture: %v", err)
	})
}
