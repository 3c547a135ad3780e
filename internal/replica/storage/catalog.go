package storage

import (
	"slices"
	"sort"
)

// catalog lists the closed log segments and the archive files. What a replica asks
// of it for every block takes no time that grows with the archive.
type catalog struct {
	closedSegments []*segment // ascending, disjoint, not empty; there may be gaps
	logSegments    []*segment // those of closedSegments that are not archive files
	closedBytes    int64
	closedCommits  uint64
	// suffixIndex is the index in closedSegments from which there is no gap between them.
	suffixIndex int
}

// searchSegments returns the index of the first segment that ends above height.
func searchSegments(segments []*segment, height uint64) int {
	return sort.Search(len(segments), func(index int) bool { return segments[index].endHeight() > height })
}

func insertSegment(segments []*segment, added *segment) []*segment {
	return slices.Insert(segments, searchSegments(segments, added.firstHeight), added)
}

func deleteSegment(segments []*segment, removed *segment) (remaining []*segment, found bool) {
	index := searchSegments(segments, removed.firstHeight)
	if index == len(segments) || segments[index] != removed {
		return segments, false
	}
	return slices.Delete(segments, index, index+1), true
}

func countCommits(segments []*segment) (commitCount int) {
	for _, counted := range segments {
		commitCount += counted.commitCount
	}
	return commitCount
}

func sumBytes(segments []*segment) (sizeBytes int64) {
	for _, counted := range segments {
		sizeBytes += counted.sizeBytes
	}
	return sizeBytes
}

func (c *catalog) insertSegments(added ...*segment) { c.replaceSegments(nil, added) }

// replaceSegments ignores a removed segment that is not listed.
func (c *catalog) replaceSegments(removed, added []*segment) {
	for _, closed := range removed {
		var found bool
		c.logSegments, _ = deleteSegment(c.logSegments, closed)
		c.closedSegments, found = deleteSegment(c.closedSegments, closed)
		if found {
			c.closedBytes -= closed.sizeBytes
			c.closedCommits -= uint64(closed.commitCount)
		}
	}
	for _, closed := range added {
		if !closed.isArchived() {
			c.logSegments = insertSegment(c.logSegments, closed)
		}
		c.closedSegments = insertSegment(c.closedSegments, closed)
		c.closedBytes += closed.sizeBytes
		c.closedCommits += uint64(closed.commitCount)
	}
	c.suffixIndex = c.findSuffixIndex()
}

func (c *catalog) findSuffixIndex() int {
	index := len(c.closedSegments) - 1
	if index < 0 || c.closedSegments[0].firstHeight+c.closedCommits == c.closedSegments[index].endHeight() {
		return 0
	}
	for index > 0 && c.closedSegments[index-1].endHeight() == c.closedSegments[index].firstHeight {
		index--
	}
	return index
}

// replaceClosedSegments changes the catalog atomically for readers.
func (s *Store) replaceClosedSegments(removed []*segment, added ...*segment) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.mayHaveTask, s.index.mayHaveTask = true, true
	s.replaceSegments(removed, added)
}

// removeSegmentFiles syncs the directory, so that an index cannot reappear
// beside a later segment of the same name.
func (s *Store) removeSegmentFiles(removed ...*segment) error {
	var names []string
	s.mutex.Lock()
	for _, closed := range removed {
		current := s.findSegment(closed.firstHeight)
		switch {
		case !closed.isArchived():
			names = append(names, closed.indexName(), closed.logName())
		// An archive file that was written again with the same entries has the same name.
		case current == nil || current.archiveName != closed.archiveName:
			names = append(names, closed.archiveName)
		}
	}
	s.mutex.Unlock()
	if err := removeFiles(s.volumes, names...); err != nil {
		return err
	}
	return s.volumes.SyncDirectory()
}

// IsCompact reports whether an archive file has the block at height. It is concurrent.
func (s *Store) IsCompact(height uint64) bool { return s.findArchiveFile(height) != nil }

func (s *Store) findArchiveFile(height uint64) *segment {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	found := s.findSegment(height)
	if found == nil || !found.isArchived() {
		return nil
	}
	return found
}
