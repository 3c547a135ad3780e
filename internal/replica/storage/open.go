package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
)

// recoveryFileName exists while the consensus state in the log must not be used.
const recoveryFileName = "RECOVER"

// Open locks and opens a directory, and syncs what it finds there. It truncates
// a torn tail. Damaged blocks become gaps in the archive. If the last state or an
// uncommitted block may be among the damage, it discards the state; see State and
// Damage. An empty or missing directory opens without state.
func Open(directory FS, options Options) (*Store, error) {
	s, names, err := lockStore(directory, options)
	if err != nil {
		return nil, err
	}
	if err := s.loadDirectory(names); err != nil {
		return nil, errors.Join(err, s.closeFiles())
	}
	return s, nil
}

func (s *Store) loadDirectory(names []string) (err error) {
	heights := parseFileHeights(names, segmentSuffix)
	// Both reads refuse a later format, so they precede every change.
	position, err := readPositionFile(s.directory)
	if err != nil {
		return err
	}
	last, err := s.scanLastSegment(heights)
	if err != nil {
		return err
	}
	if err := removeTemporaryFiles(s.volumes, names); err != nil {
		return err
	}
	s.positionFile, err = s.directory.Open(positionFileName, ModeWrite)
	if err != nil {
		return err
	}
	// Only a closed segment has an index. Any other would be stale later.
	for _, height := range parseFileHeights(names, indexSuffix) {
		if index, found := slices.BinarySearch(heights, height); !found || index == len(heights)-1 {
			if err := removeFiles(s.directory, formatFileName(height, indexSuffix)); err != nil {
				return err
			}
		}
	}
	if err := s.directory.SyncDirectory(); err != nil {
		return err
	}
	if err := s.loadLatestSnapshot(names); err != nil {
		return err
	}
	if slices.Contains(names, recoveryFileName) {
		data, err := readFile(s.directory, recoveryFileName, 0)
		if ignoreDamage(err) != nil {
			return err
		}
		cause, _ := parseEnvelope(recoveryFileName, recoveryMagic, data)
		s.damage = cmp.Or(string(cause), "the directory is marked for recovery")
	}
	s.isFromFirstRelease = slices.Contains(names, firstReleaseFileName)
	if err := s.loadSegments(heights, last, position); err != nil {
		return err
	}
	if err := s.loadArchiveFiles(names); err != nil {
		return err
	}
	s.index.loadRuns(names, s.active.endHeight())
	if err := s.removeObsoleteRuns(); err != nil {
		return err
	}
	if s.damage != "" {
		s.logger.Error("the consensus state is discarded; the replica must recover from its peers", "cause", s.damage)
	}
	if err := s.markSynced(); err != nil {
		return err
	}
	return s.SyncIdle()
}

// scanLastSegment returns nil if there is no segment.
func (s *Store) scanLastSegment(heights []uint64) (scan *segmentScan, err error) {
	if len(heights) == 0 {
		return scan, nil
	}
	scan, err = scanSegmentFile(s.directory, heights[len(heights)-1])
	if err != nil {
		return nil, err
	}
	s.options.Identity = cmp.Or(s.options.Identity, scan.identity)
	if scan.identity != "" && scan.identity != s.options.Identity {
		return nil, fmt.Errorf("%w: identity is %q, expected %q", ErrIdentity, scan.identity, s.options.Identity)
	}
	return scan, nil
}

func (s *Store) loadSegments(heights []uint64, scan *segmentScan, position syncedPosition) error {
	if len(heights) == 0 {
		return s.startSegment(1, nil)
	}
	s.active = scan.segment
	if err := s.maybeMarkFirstRelease(scan); err != nil {
		return err
	}
	if err := s.checkPosition(position, scan); err != nil {
		return err
	}
	if err := s.loadClosedSegments(heights); err != nil {
		return err
	}
	syncedBytes := position.getSyncedBytes(s.active)
	if scan.damaged || syncedBytes > s.active.sizeBytes {
		return s.replaceActiveSegment(position)
	}
	return s.resumeActiveSegment(scan, syncedBytes)
}

func (s *Store) resumeActiveSegment(scan *segmentScan, syncedBytes int64) error {
	if scan.invalidBytes > 0 {
		s.logger.Warn("truncating a torn tail that was never synced",
			"file", s.active.logName(), "offset", s.active.sizeBytes, "bytes", scan.invalidBytes)
	}
	s.uncommitted.locked, s.rolloverSize = scan.uncommitted.locked, s.computeSegmentBytes()
	if s.damage == "" {
		s.state = scan.state
	}
	file, err := s.directory.Open(s.active.logName(), ModeWrite|ModeDirect)
	if err != nil {
		return err
	}
	s.output, err = resumeAppender(file, syncedBytes, s.active.sizeBytes)
	if err != nil {
		return err
	}
	if err := file.Sync(); err != nil || scan.formatVersion == FormatVersion && len(scan.uncommitted.staged) == 0 {
		return err
	}
	// Earlier releases check only the version of the last segment, and take newer records for damage.
	// A staged block must not take effect with a later lock or commit.
	return s.startNextSegment(s.active.endHeight())
}

// loadClosedSegments loads the segments at all heights but the last. It verifies
// the recent ones, and schedules the others for a scrub.
func (s *Store) loadClosedSegments(heights []uint64) error {
	s.scrub = newScrubPass(0, heights[max(len(heights)-1-startupCheckSegments, 0)])
	for index, nextHeight := range heights[1:] {
		isRecent := index >= len(heights)-1-startupCheckSegments
		closed, isIntact, err := loadClosedSegment(s.directory, heights[index], nextHeight, isRecent)
		if err != nil {
			return err
		}
		if isIntact {
			s.insertSegments(closed)
		} else if err := s.repairSegment(closed, nextHeight); err != nil {
			return err
		}
	}
	return nil
}

func isDamage(err error) bool {
	return errors.Is(err, ErrCorrupt) || errors.Is(err, fs.ErrNotExist) || isUnreadable(err)
}

func ignoreDamage(err error) error {
	if isDamage(err) {
		return nil
	}
	return err
}

// loadClosedSegment reads the records of a segment only if isRecent is set or it has no valid index.
func loadClosedSegment(directory FS, firstHeight, nextHeight uint64, isRecent bool) (closed *segment, isIntact bool, err error) {
	closed, err = loadIndexedSegment(directory, firstHeight)
	if err != nil && !isDamage(err) {
		return nil, false, err
	}
	if closed != nil && !isRecent {
		closed.limitCommits(nextHeight)
		return closed, true, nil
	}
	scan, err := scanSegmentFile(directory, firstHeight)
	if err != nil {
		return nil, false, err
	}
	validHeight := scan.segment.endHeight()
	closed = cmp.Or(closed, scan.segment)
	closed.limitCommits(nextHeight)
	// A complete file may end below nextHeight, where a snapshot has skipped blocks.
	isComplete := scan.invalidBytes == 0 && closed.commitCount > 0 && validHeight >= closed.endHeight()
	return closed, isComplete || validHeight >= nextHeight, nil
}
