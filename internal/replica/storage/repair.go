package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

func writeRecoveryFile(directory FS, cause string) error {
	return replaceFile(directory, recoveryFileName, encodeEnvelope(recoveryMagic, []byte(cause)))
}

// discardState must precede any change of the log, so that a crash cannot expose an older state.
func (s *Store) discardState(cause string) error {
	s.state, s.damage = nil, cause
	return writeRecoveryFile(s.directory, cause)
}

// replaceActiveSegment continues a damaged active segment in a new one, which gets
// the state and the uncommitted blocks only if the damage cannot have changed them.
func (s *Store) replaceActiveSegment(position syncedPosition) error {
	damaged := s.active
	if damaged.sizeBytes == 0 && position.firstHeight == damaged.firstHeight {
		damaged.salt = position.salt // The header, which has the salt, is damaged.
	}
	runs, isReadable, err := salvageSegment(s.directory, damaged)
	if err != nil {
		return err
	}
	nextHeight := damaged.endHeight()
	var blocks []record
	tail, isTailIntact := findIntactTail(runs, position.getSyncedBytes(damaged))
	if isTailIntact && s.damage == "" && tail.committedHeight >= nextHeight {
		s.state, nextHeight, blocks = bytes.Clone(tail.state), tail.committedHeight+1, tail.pendingBlocks
	} else {
		for _, run := range runs {
			if len(run.entries) > 0 {
				nextHeight = max(nextHeight, run.committedHeight+1)
			}
		}
		cause := fmt.Sprintf("synced data after offset %d of %s is damaged or missing", damaged.sizeBytes, damaged.logName())
		if err := s.discardState(cause); err != nil {
			return err
		}
	}
	if !isReadable && nextHeight == damaged.firstHeight {
		if err := s.quarantineFile(damaged.logName()); err != nil {
			return err
		}
	}
	if err := s.startSegment(nextHeight, blocks); err != nil || nextHeight == damaged.endHeight() {
		return err
	}
	return s.repairSegment(damaged, nextHeight)
}

// repairSegment reduces a closed segment to its valid prefix, drops its index, and
// moves its later intact entries below endHeight to new segments. The heights that
// are lost become gaps, which FindGap reports.
func (s *Store) repairSegment(damaged *segment, endHeight uint64) error {
	s.archiveMutex.Lock()
	defer s.archiveMutex.Unlock()
	prefix := &segment{firstHeight: damaged.firstHeight}
	scan, err := scanSegmentFile(s.directory, damaged.firstHeight)
	if err == nil {
		prefix = scan.segment
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	prefix.limitCommits(endHeight)
	replacements, err := s.copyIntactEntries(damaged, prefix.endHeight(), endHeight)
	if err != nil {
		return err
	}
	if prefix.commitCount > 0 {
		replacements = slices.Insert(replacements, 0, prefix)
	}
	s.readCache.Store(nil)
	s.replaceClosedSegments([]*segment{damaged}, replacements...)
	lostCount := int(endHeight-damaged.firstHeight) - countCommits(replacements)
	s.logger.Error("a log segment or its index is damaged; its intact blocks are kept",
		"file", damaged.logName(), "valid_prefix_bytes", prefix.sizeBytes, "missing_block_count", lostCount)
	if len(replacements) == 0 || replacements[0].firstHeight > damaged.firstHeight {
		return s.removeSegmentFiles(damaged)
	}
	return nil
}

// copyIntactEntries returns ascending new segments.
func (s *Store) copyIntactEntries(damaged *segment, firstHeight, endHeight uint64) ([]*segment, error) {
	runs, isReadable, err := salvageSegment(s.directory, damaged)
	if err != nil {
		return nil, err
	}
	// A copy may get the damaged segment's name, and must not inherit its index.
	if err := errors.Join(removeFiles(s.directory, damaged.indexName()), s.directory.SyncDirectory()); err != nil {
		return nil, err
	}
	if !isReadable && firstHeight == damaged.firstHeight {
		if err := s.quarantineFile(damaged.logName()); err != nil {
			return nil, err
		}
	}
	var entries []storagetypes.Entry
	for _, run := range runs {
		entries = append(entries, run.entries...)
	}
	return s.writeGroups(groupEntries(entries, firstHeight, endHeight))
}
