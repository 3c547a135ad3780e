package table

import (
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/planted"
)

func TestPlantedBugs(t *testing.T) {
	bugs := []planted.Bug{
		{
			Name: "snapshot_sees_later_writes", File: "slab.go", Old: "if target.captures != nil {", New: "if target.captures = nil; false {",
			ExpectedOutput: "snapshot differs",
		},
		{
			Name: "rollback_keeps_size_classes", File: "frame.go", Old: "for count > 0 &&", New: "for false &&",
			ExpectedOutput: "snapshot differs",
		},
		{
			Name: "deleted_record_stays_in_overflow", File: "spill.go",
			Old: "batch.addDelete(t.store.namespace, t.id, []byte(key))", New: "_ = key",
			ExpectedOutput: "visited twice|scan has",
		},
		{
			Name: "rollback_keeps_spill_cursor", File: "undo.go", Old: "t.slabs[change.class].spillCursor = change.oldCursor", New: "",
			ExpectedOutput: "checkpoint differs",
		},
		{
			Name: "increment_sees_later_writes", File: "capture.go", Old: "copy(buffer[start+position*slotSize:], oldBytes)", New: "_, _, _ = start, position, oldBytes",
			ExpectedOutput: "checkpoint differs",
		},
		{
			Name: "merge_drops_needed_deletions", File: "cold/update.go", Old: "firstMerged > 0 || u.Tree.hasRunsBelow(node)", New: "firstMerged > 0",
			ExpectedOutput: `Get\(|Delete\(|Len is|write digest is`,
		},
		{
			Name: "index_removal_breaks_probe_sequence", File: "bucket.go", Old: "current.control -= overflowUnit", New: "current.control %= overflowUnit",
			ExpectedOutput: `Get\(|Delete\(|visited twice|differs from the model|write digest is`,
		},
	}
	for index := range bugs {
		bugs[index].TestArguments = []string{"-run", "TestStoreMatchesModel|TestCheckpointsMatchModel|TestSavepointsMatchModel|TestRollbackRestoresLayout", "."}
	}
	planted.Run(t, bugs)
}
