package storage_test

import (
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/storage/memfs"
	"github.com/tevora-clearing/tessera/internal/testkit/planted"
)

// Only its last check may fail with a codec that loses data.
func TestCompactionKeepsEveryBlock(t *testing.T) {
	volumes := createCompactableHistory(t)
	store := openStore(t, volumes.join(), eagerCompaction)
	runTasks(store)
	requireNoError(t, store.Sync())
	requireHeights(t, store, 1, compactableHeight)
	archiveNames := listFiles(t, volumes.archive, "")
	volumes.stopProcess((*memfs.FS).Crash)
	requireHeights(t, openStore(t, volumes.join(), eagerCompaction), 1, compactableHeight)
	if len(archiveNames) == 0 {
		t.Error("the store runs with every block in the log, expected an archive file")
	}
}

func TestPlantedCodecBugKeepsTheLog(t *testing.T) {
	planted.Run(t, []planted.Bug{{
		Name: "decoder_drops_a_byte", File: "../compaction/record_decoder.go",
		Old: "d.addShort(input.readShort(int(size)), int(size))", New: "input.readShort(int(size))\n\t\td.decodedBytes += int(size)",
		TestArguments:  []string{".", "-run", "TestCompactionKeepsEveryBlock"},
		ExpectedOutput: "the store runs with every block in the log",
	}})
}
