package storage

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io/fs"

	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

// maxFalseRecordCount bounds the checksums that one search for a record computes,
// because a damaged block may hold requests that imitate record headers. Past it,
// the rest of the segment counts as damaged.
const maxFalseRecordCount = 4096

// recordRun is the content of a maximal sequence of valid records. Any record
// before it may have been replaced by a damaged one, so it depends only on those that its state records locate.
type recordRun struct {
	// entries are the heights whose commit is in the run, and whose block is intact.
	entries []storagetypes.Entry
	// committedHeight is that of the last commit, or 0.
	committedHeight uint64
	state           []byte
	pendingBlocks   []record // ascending
	endOffset       int
	// precedesDamage reports that the file proves that damage follows the run.
	precedesDamage bool
}

// salvageSegment returns the runs of a damaged segment in file order. A missing file has none.
func salvageSegment(directory FS, damaged *segment) (runs []recordRun, isReadable bool, err error) {
	data, isReadable, err := readAvailablePages(directory, damaged.logName())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, false, err
	}
	for offset := findNextRecord(data, 0, damaged); offset >= 0; {
		run := readRecordRun(data, offset, damaged.salt)
		run.precedesDamage = provesDamage(data, run.endOffset, damaged.salt)
		runs = append(runs, run)
		offset = findNextRecord(data, max(run.endOffset, offset+1), damaged)
	}
	return runs, isReadable, nil
}

// findNextRecord returns the offset of the first valid block, commit or frame from offset on, or -1.
func findNextRecord(data []byte, offset int, searched *segment) int {
	for falseCount := 0; offset+recordHeaderBytes <= len(data) && falseCount < maxFalseRecordCount; offset++ {
		kind, height := parseRecordKind(data[offset:]), binary.BigEndian.Uint64(data[offset+recordHeightOffset:])
		if (kind != recordBlock && kind != recordCommit && kind != recordFrame) || height < searched.firstHeight || height > searched.endHeight()+MaxSegmentCommits {
			continue
		}
		if _, _, valid := parseRecord(data[offset:], searched.salt, uint32(offset)); valid {
			return offset
		}
		falseCount++
	}
	return -1
}

func readRecordRun(data []byte, offset int, salt uint64) (run recordRun) {
	decodeRecord := func(location extent) (record, bool) {
		r, _, valid := parseRecord(data[location.offset:location.end()], salt, location.offset)
		if !valid {
			return r, false
		}
		return decompressRecord(r)
	}
	scan, _ := scanRecords(data, int64(offset), salt, func(location commitLocation, commit record) bool {
		block, hasBlock := decodeRecord(location.block)
		if commit, valid := decompressRecord(commit); valid && hasBlock {
			run.entries = append(run.entries, buildEntry(block.fields[0], commit))
		}
		run.committedHeight = commit.height
		return true
	})
	run.state, run.endOffset = scan.state, int(scan.endOffset)
	for _, locked := range scan.uncommitted.locked {
		block, valid := decodeRecord(locked.location)
		if !valid {
			run.state = nil // It must not be used without every lock.
		}
		run.pendingBlocks = append(run.pendingBlocks, block)
	}
	return run
}

// groupEntries returns the entries from firstHeight up to but excluding endHeight,
// in ascending groups of consecutive heights and one form.
func groupEntries(entries []storagetypes.Entry, firstHeight, endHeight uint64) (groups [][]storagetypes.Entry) {
	var nextHeight uint64
	isCompact := false
	for _, entry := range entries {
		if entry.Height < cmp.Or(nextHeight, firstHeight) || entry.Height >= endHeight {
			continue
		}
		if entry.Height != nextHeight || entry.IsCompact != isCompact {
			groups = append(groups, nil)
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], entry)
		nextHeight, isCompact = entry.Height+1, entry.IsCompact
	}
	return groups
}

// findIntactTail returns the run that ends the synced log, if it shows everything
// that the replica has promised. Its state replaces any damaged one, and locates the
// locked blocks. Earlier releases appended a block only after the commit below it, so a commit
// in the run shows that no damaged record was the lock of an uncommitted block.
func findIntactTail(runs []recordRun, syncedBytes int64) (tail recordRun, found bool) {
	for _, run := range runs {
		if !run.precedesDamage && int64(run.endOffset) >= syncedBytes {
			return run, run.state != nil && run.committedHeight > 0
		}
	}
	return tail, false
}
