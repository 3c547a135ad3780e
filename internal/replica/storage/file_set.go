package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
)

// fileRecord states what a segment or an archive file is expected to hold.
type fileRecord struct {
	Name string `json:"name"`
	HeightRange
	// ValidBytes also covers the uncommitted block and the lock that follow the last commit.
	ValidBytes int64 `json:"valid_bytes,omitempty"`
}

func (s *segment) getFileName() string {
	if s.isArchived() {
		return s.archiveName
	}
	return s.logName()
}

func (s *segment) getHeights() HeightRange { return HeightRange{s.firstHeight, s.endHeight()} }

func describeFiles(files []*segment) (records []fileRecord) {
	for _, file := range files {
		records = append(records, fileRecord{file.getFileName(), file.getHeights(), file.sizeBytes})
	}
	return records
}

// isShorterThan permits fewer bytes with more commits, because a power loss can remove an unsynced block.
func (s *segment) isShorterThan(expected fileRecord) bool {
	return s.endHeight() <= expected.EndHeight && s.sizeBytes < expected.ValidBytes
}

// describeSegments returns what the segments among the sorted names would hold without
// damage. It excludes damage that a repair has turned into a gap.
func describeSegments(directory FS, names []string, position syncedPosition) (records []fileRecord, err error) {
	heights := parseFileHeights(names, segmentSuffix)
	for index, height := range heights {
		expected := fileRecord{Name: formatFileName(height, segmentSuffix), HeightRange: HeightRange{height, height}}
		if index+1 < len(heights) {
			err = expected.measureClosedSegment(directory, heights[index+1])
		} else {
			err = expected.measureActiveSegment(directory, position)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // A running replica removes segments.
			return nil, err
		}
		records = append(records, expected)
	}
	return records, nil
}

func (r *fileRecord) measureClosedSegment(directory FS, nextHeight uint64) error {
	closed, isIntact, err := loadClosedSegment(directory, r.FirstHeight, nextHeight, false)
	if err != nil {
		return err
	}
	r.EndHeight = closed.endHeight()
	if !isIntact {
		r.EndHeight++
	}
	return nil
}

func (r *fileRecord) measureActiveSegment(directory FS, position syncedPosition) error {
	scan, err := scanSegmentFile(directory, r.FirstHeight)
	if err != nil {
		return err
	}
	r.EndHeight, r.ValidBytes = scan.segment.endHeight(), scan.segment.sizeBytes
	if scan.damaged {
		r.ValidBytes++
	}
	r.ValidBytes = max(r.ValidBytes, position.getSyncedBytes(scan.segment))
	return nil
}

func collectHeights(files []*segment) (set HeightSet) {
	for _, file := range files {
		set.AddRange(file.getHeights())
	}
	return set
}

// fileSet has the verified files of a copy, by name.
type fileSet map[string]verifiedFile

func (f fileSet) listNames() []string { return slices.Sorted(maps.Keys(f)) }

// listBlockFiles returns the segments and archive files by ascending first height.
func (f fileSet) listBlockFiles() (files []*segment) {
	for _, name := range f.listNames() {
		if blocks := f[name].blocks; blocks != nil {
			files = append(files, blocks)
		}
	}
	return files
}

// checkRecords returns ErrCorrupt unless f has all that records describe, in whichever files.
func (f fileSet) checkRecords(records []fileRecord) error {
	heights := collectHeights(f.listBlockFiles())
	for _, expected := range records {
		actual := f[expected.Name].blocks
		if !heights.ContainsRange(expected.HeightRange) || actual != nil && actual.isShorterThan(expected) {
			return fmt.Errorf("%w: %s is damaged or missing", ErrCorrupt, expected.Name)
		}
	}
	return nil
}

// summarizeLog checks that a replica can replay the blocks after the snapshot.
func (f fileSet) summarizeLog(identity string) (Summary, error) {
	segments := slices.DeleteFunc(f.listBlockFiles(), (*segment).isArchived)
	if len(segments) == 0 {
		return Summary{}, fmt.Errorf("%w: there is no log segment", ErrCorrupt)
	}
	last, heights, replayed := segments[len(segments)-1], collectHeights(f.listBlockFiles()), collectHeights(segments)
	summary := Summary{identity, heights[heights.searchRange(last.firstHeight)].FirstHeight, last.endHeight() - 1, findSnapshotHeight(f.listNames())}
	if summary.SnapshotHeight == 0 {
		replayed = heights // A replica that has discarded its snapshot still has history to copy.
	}
	if !replayed.ContainsRange(HeightRange{summary.SnapshotHeight + 1, last.endHeight()}) {
		return summary, fmt.Errorf("%w: the log does not continue the snapshot at height %d", ErrCorrupt, summary.SnapshotHeight)
	}
	return summary, nil
}

// dropCoveredFiles omits each file whose blocks are all in another one. An archive
// file does not replace a segment that a restart replays.
func (f fileSet) dropCoveredFiles(snapshotHeight uint64) {
	lastName := formatFileName(slices.Max(parseFileHeights(f.listNames(), segmentSuffix)), segmentSuffix)
	isReplayed := func(file *segment) bool { return !file.isArchived() && file.endHeight() > snapshotHeight }
	for _, isExcluded := range []func(*segment) bool{isReplayed, (*segment).isArchived} {
		_, covered := splitCoveredSegments(slices.DeleteFunc(f.listBlockFiles(), isExcluded))
		for _, file := range covered {
			if file.getFileName() != lastName {
				delete(f, file.getFileName())
			}
		}
	}
}
