package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
)

// recoveryFileName exists while the consensus state in the log must not be used.
const recoveryFileName = "RECOVER"

// Open locks and opens a directory, and syncs what it finds there. It truncates
// a torn tail. If synced data of the last segment is damaged, it keeps the
// commits before the damage and discards the state; see State and Damage.
// An empty or missing directory opens without state.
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
	temporaryNames := slices.DeleteFunc(selectContentFiles(slices.Clone(names)), func(name string) bool {
		return !strings.HasSuffix(name, temporarySuffix)
	})
	if err := removeFiles(s.directory, temporaryNames...); err != nil {
		return err
	}
	if s.positionFile, err = s.directory.Open(positionFileName, ModeWrite); err != nil {
		return err
	}
	position, err := readPosition(s.positionFile)
	if err != nil {
		return err
	}
	heights := parseFileHeights(names, segmentSuffix)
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
	if err := s.removeOldSnapshots(slices.Max(append(parseFileHeights(names, snapshotSuffix), 0))); err != nil {
		return err
	}
	if slices.Contains(names, recoveryFileName) {
		data, err := readFile(s.directory, recoveryFileName, 0)
		if err != nil {
			return err
		}
		cause, _ := parseEnvelope(recoveryFileName, recoveryMagic, data)
		s.damage = cmp.Or(string(cause), "the directory is marked for recovery")
	}
	if err := s.loadSegments(heights, position); err != nil {
		return err
	}
	if err := s.markSynced(); err != nil {
		return err
	}
	return s.SyncIdle()
}

func (s *Store) loadSegments(heights []uint64, position syncedPosition) error {
	if len(heights) == 0 {
		return s.startSegment(1, nil)
	}
	scan, err := scanSegmentFile(s.directory, heights[len(heights)-1])
	if err != nil {
		return err
	}
	s.options.Identity = cmp.Or(s.options.Identity, scan.identity)
	if scan.identity != "" && scan.identity != s.options.Identity {
		return fmt.Errorf("%w: identity is %q, expected %q", ErrIdentity, scan.identity, s.options.Identity)
	}
	for index, nextHeight := range heights[1:] {
		closed, err := loadClosedSegment(s.directory, heights[index])
		if err != nil {
			return err
		}
		closed.commitCount = int(min(closed.endHeight(), nextHeight) - closed.firstHeight)
		if closed.commitCount > 0 {
			s.closedSegments = append(s.closedSegments, closed)
		} else if err := s.removeSegmentFiles(closed); err != nil {
			return err
		}
	}
	s.active = scan.segment
	if height, err := s.findRecentDamage(); err != nil {
		return err
	} else if height > 0 {
		return s.discardLog(height, describeDamagedHeight(height))
	}
	if scan.damaged || position.isAfter(s.active) {
		cause := fmt.Sprintf("synced data after offset %d of %s is damaged or missing", s.active.sizeBytes, s.active.logName())
		return s.discardLog(s.active.endHeight(), cause)
	}
	if s.pendingBlocks = scan.pendingBlocks; s.damage == "" {
		s.state = scan.state
	}
	s.rolloverSize = s.computeSegmentBytes()
	file, err := s.directory.Open(s.active.logName(), ModeWrite|ModeDirect)
	if err != nil {
		return err
	}
	if s.output, err = resumeAppender(file, s.active.sizeBytes); err != nil {
		return err
	}
	return file.Sync()
}

func isDamage(err error) bool { return errors.Is(err, ErrCorrupt) || errors.Is(err, fs.ErrNotExist) }

func loadClosedSegment(directory FS, firstHeight uint64) (*segment, error) {
	if indexed, err := loadIndexedSegment(directory, firstHeight); !isDamage(err) {
		return indexed, err
	}
	scan, err := scanSegmentFile(directory, firstHeight)
	if err != nil {
		return nil, err
	}
	return scan.segment, nil
}
