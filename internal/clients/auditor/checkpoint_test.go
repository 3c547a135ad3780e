package auditor

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func openAuditor(t testing.TB, stateDirectory string) *auditor {
	options := DefaultOptions()
	options.StateDirectory = stateDirectory
	a := newAuditor(nil, options, slog.New(slog.DiscardHandler), promauto.With(nil))
	requireNoError(t, a.loadCheckpoint(prooftest.Network))
	return a
}

func restartAuditor(t testing.TB, a *auditor) *auditor {
	requireNoError(t, a.saveCheckpoint(prooftest.Network))
	return openAuditor(t, a.options.StateDirectory)
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestRestartsReadEachBlockOnce(t *testing.T) {
	const startCount, blocksPerStart = 10, 500
	archive, readCounts := make([][]byte, startCount*blocksPerStart), make([]int, startCount*blocksPerStart)
	archive[blocksPerStart-1], archive[len(archive)-1] = encodeExportObservation(0, 1, 0), encodeExportObservation(1, 1, 0)
	a := openAuditor(t, t.TempDir())
	for start := 1; start <= startCount; start++ {
		b := newBackfill(a, 1, uint64(start*blocksPerStart))
		// Only the last backfill finishes.
		for queryCount := 0; b.countRemainingBlocks() > 0 && (queryCount < start || start == startCount); queryCount++ {
			heights := b.getNextRange()
			for index := heights.After; index < heights.Through; index++ {
				readCounts[index]++
			}
			page := auditquery.Page{Items: archive[heights.After:heights.Through]}
			b.handlePages([2]auditquery.Page{page, page}, nil, 0)
		}
		a = restartAuditor(t, a)
	}
	a.auditBlock(2, 1, nil, false)
	a.auditBlock(2, 1, archive[blocksPerStart-1], false)
	if slices.Min(readCounts) != 1 || slices.Max(readCounts) != 1 || len(a.oldSuspects[0]) != 1 || a.conflicts[0].length != 0 {
		t.Fatalf("blocks were read %d to %d times, with %d suspects and %d conflicts, expected once, 1 and 0",
			slices.Min(readCounts), slices.Max(readCounts), len(a.oldSuspects[0]), a.conflicts[0].length)
	}
}

func TestMovesDuringARestartBreakNoPath(t *testing.T) {
	honestID, forgedID := receipt.ID{1}, receipt.ID{2}
	a := openAuditor(t, t.TempDir())
	a.auditBlock(1, 1, append(encodeExportObservation(0, honestID[0], 0), encodeExportObservation(1, forgedID[0], 0)...), false)
	// The second restart precedes the end of the first one's backfill.
	for _, move := range []pathSpan{newMove(2, false, 2, 3), newMove(3, false, 3, 4)} {
		a = restartAuditor(t, a)
		a.maybeFinishStage(time.Now().Add(2 * backfillStallTimeout))
		a.tracker.paths.addMove(honestID, move, false, time.Now())
		a.tracker.paths.addMove(forgedID, move, false, time.Now())
		if len(a.tracker.paths.broken) != 0 {
			t.Fatalf("broken paths are %v before the backfill has ended, expected none", a.tracker.paths.broken)
		}
	}
	a.tracker.paths.addMove(honestID, newMove(1, false, 1, 2), true, time.Now())
	for range 2 {
		requireOnlyBrokenPath(t, a, forgedID)
		a = restartAuditor(t, a)
	}
}

// requireOnlyBrokenPath first ends the backfill's stage.
func requireOnlyBrokenPath(t *testing.T, a *auditor, id receipt.ID) {
	t.Helper()
	a.maybeFinishStage(time.Now().Add(resumeStallExtension))
	paths := a.tracker.paths
	if len(paths.broken) != 1 || paths.broken[paths.seed.hashBytes(id[:])].id != id {
		t.Fatalf("broken paths are %v, expected only that of %v", paths.broken, id)
	}
}

func TestRestartRepeatsUnfinishedWork(t *testing.T) {
	a := openAuditor(t, t.TempDir())
	a.auditBlock(1, 1, encodeExportObservation(0, 1, 0), false)
	a.progress.addChallenge(0, receipt.ID{1})
	a.auditBlock(0, 7, encodeObservations(t, 1, 0, prooftest.NewTransfer(prooftest.NewState(0, 1), 1).Return), false)
	a = restartAuditor(t, a)
	requireOnlyBrokenPath(t, a, receipt.ID{1})
	a.auditBlock(2, 1, encodeExportObservation(0, 1, 0), false)
	a = restartAuditor(t, a)
	returnHeights := newBackfill(a, 0, 7).returnHeights
	if !slices.Equal(returnHeights, []uint64{7}) || a.conflicts[0].length != 1 {
		t.Fatalf("return heights are %v and conflict count is %d, expected [7] and 1", returnHeights, a.conflicts[0].length)
	}
}

func TestUnusableCheckpointIsIgnored(t *testing.T) {
	for name, test := range map[string]struct {
		network receipt.NetworkID
		damage  func([]byte) []byte
	}{
		"other_network": {receipt.NetworkID{0xff}, slices.Clone[[]byte]},
		"empty":         {prooftest.Network, func([]byte) []byte { return nil }},
		"truncated":     {prooftest.Network, func(content []byte) []byte { return content[:len(content)/2] }},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			a, path := openAuditor(t, directory), filepath.Join(directory, checkpointFileName)
			a.auditBlock(0, 1, nil, false)
			requireNoError(t, a.saveCheckpoint(test.network))
			content, err := os.ReadFile(path)
			requireNoError(t, err)
			requireNoError(t, os.WriteFile(path, test.damage(content), 0o600))
			requireNoError(t, os.WriteFile(filepath.Join(directory, ".temporary-1"), content, 0o600))
			remainingCount := newBackfill(openAuditor(t, directory), 0, 1).countRemainingBlocks()
			entries, _ := os.ReadDir(directory)
			if remainingCount != 1 || len(entries) != 1 {
				t.Fatalf("%d blocks remain and files are %v, expected 1 block and no temporary file", remainingCount, entries)
			}
		})
	}
}

func BenchmarkCheckpoint(b *testing.B) {
	const receiptCount = 2_000_000
	a := openAuditor(b, b.TempDir())
	for index := range uint64(receiptCount) {
		subject := proof.Subject{Receipt: receipt.ID(appendWords(nil, 0, index)), Version: index % 20}
		a.tracker.paths.addMove(subject.Receipt, newMove(subject.Version, false, 0, 1), false, time.Time{})
		export := keyedObservation{Observation: auditquery.Observation{Kind: message.KindExport, Subject: subject}}
		export.key, export.route = a.tracker.hashExport(1, &export.Observation)
		a.tracker.addExports(1, []keyedObservation{export}, false)
	}
	restartAuditor(b, a)
	b.Run("encode", func(b *testing.B) {
		for b.Loop() {
			b.ReportMetric(float64(len(a.appendState(nil)))/receiptCount, "B/receipt")
		}
	})
	b.Run("load", func(b *testing.B) {
		for b.Loop() {
			openAuditor(b, a.options.StateDirectory)
		}
	})
}
