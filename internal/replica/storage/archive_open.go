package storage

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
)

// loadArchiveFiles adds the archive files among names to the log segments.
func (s *Store) loadArchiveFiles(names []string) error {
	s.deferredArchives = parseArchiveNames(names)
	if len(s.deferredArchives) == 0 {
		return nil
	}
	if err := checkArchiveIdentity(s.volumes, s.deferredArchives[len(s.deferredArchives)-1].archiveName, s.options.Identity); err != nil {
		return err
	}
	return s.attachArchiveFiles()
}

// checkArchiveIdentity leaves a damaged header to the scrub.
func checkArchiveIdentity(directory FS, name, expected string) error {
	data, err := readFileRange(directory, name, 0, 0, pageBytes)
	if err != nil {
		return ignoreDamage(err)
	}
	identity, err := parseEnvelope(name, archiveMagic, data)
	if isDamage(err) {
		return nil
	}
	if len(identity) > 0 && expected != "" && string(identity) != expected {
		return fmt.Errorf("%w: the identity of %s is %q, expected %q", ErrIdentity, name, identity, expected)
	}
	return err
}

// ReadArchivedHeight returns the last height of the archive files in directory, or 0.
// The ledger has committed that height, even if the log ends below it.
func ReadArchivedHeight(directory FS) (height uint64, err error) {
	names, err := directory.List()
	for _, archived := range parseArchiveNames(names) {
		height = max(height, archived.endHeight()-1)
	}
	return height, err
}

// findReplayStart returns the first height of the segments that a restart replays. It requires the mutex.
func (s *Store) findReplayStart() uint64 {
	index := searchSegments(s.logSegments, s.snapshotHeight)
	if index == len(s.logSegments) {
		return s.active.firstHeight
	}
	return s.logSegments[index].firstHeight
}

// countAttachableArchives requires the mutex.
func (s *Store) countAttachableArchives() int {
	replayStart := s.findReplayStart()
	return sort.Search(len(s.deferredArchives), func(index int) bool { return s.deferredArchives[index].firstHeight >= replayStart })
}

// attachArchiveFiles starts to use the deferred files that the log has passed. It removes each
// file whose heights are all in another one, as a crash in a compaction or a repair leaves it.
func (s *Store) attachArchiveFiles() error {
	s.archiveMutex.Lock()
	defer s.archiveMutex.Unlock()
	redundant := s.mergeAttachableArchives()
	if len(redundant) == 0 {
		return nil
	}
	return s.removeSegmentFiles(redundant...)
}

func (s *Store) mergeAttachableArchives() (redundant []*segment) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count, replayStart := s.countAttachableArchives(), s.findReplayStart()
	for _, archived := range s.deferredArchives[:count] {
		archived.limitCommits(replayStart)
	}
	kept, redundant := splitCoveredSegments(slices.Concat(s.deferredArchives[:count], s.closedSegments))
	for index := 1; index < len(kept); index++ {
		kept[index-1].limitCommits(kept[index].firstHeight)
	}
	s.deferredArchives, s.catalog = s.deferredArchives[count:], catalog{}
	s.insertSegments(kept...)
	return redundant
}

// splitCoveredSegments sorts candidates, and separates those whose heights are all in another one.
func splitCoveredSegments(candidates []*segment) (kept, covered []*segment) {
	slices.SortStableFunc(candidates, func(first, second *segment) int {
		return cmp.Or(cmp.Compare(first.firstHeight, second.firstHeight), cmp.Compare(second.commitCount, first.commitCount))
	})
	for _, candidate := range candidates {
		if len(kept) > 0 && candidate.endHeight() <= kept[len(kept)-1].endHeight() {
			covered = append(covered, candidate)
		} else {
			kept = append(kept, candidate)
		}
	}
	return kept, covered
}
