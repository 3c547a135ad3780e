package storage

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// updateBackup adds to an earlier backup the files that it lacks. It replaces nothing until
// all are synced, and the backup can be restored after an interruption at any point.
func updateBackup(source, target FS, previous Summary, reportBytes func(int)) (_ Summary, err error) {
	s, names, err := lockStore(target, Options{})
	if err != nil {
		return previous, err
	}
	defer func() { err = errors.Join(err, s.closeFiles()) }()
	staged := &stagedFS{FS: target, existingNames: names}
	err = checkContinuation(source, target, names, previous.Identity)
	if err == nil {
		err = copyDirectory(source, staged, staged.hasCopy, reportBytes)
	}
	if err != nil {
		return previous, errors.Join(err, removeFiles(target, staged.temporaryNames...))
	}
	if err := writeBackupRecord(target, backupRecord{Summary: previous, IsUpdating: true}); err != nil {
		return previous, err
	}
	if err := staged.publishFiles(); err != nil {
		return previous, err
	}
	summary, err := s.loadAndVerify()
	if err != nil {
		return previous, err
	}
	return summary, errors.Join(s.dataFiles.removeUnusedFiles(), writeBackupRecord(target, backupRecord{Summary: summary}))
}

// checkContinuation refuses a source whose log is divided differently from the backup's, because a mixture could have gaps.
func checkContinuation(source, backup FS, backupNames []string, identity string) error {
	sourceNames, err := source.List()
	sourceHeights := parseFileHeights(sourceNames, segmentSuffix)
	if err != nil || len(sourceHeights) == 0 {
		return err // The copy reports an empty source.
	}
	scan, err := scanSegmentFile(source, slices.Max(sourceHeights))
	if err != nil {
		return err
	}
	if scan.identity != identity {
		return fmt.Errorf("%w: the backup's identity is %q, expected %q", ErrIdentity, identity, scan.identity)
	}
	for _, height := range parseFileHeights(backupNames, segmentSuffix) {
		name := formatFileName(height, segmentSuffix)
		// A segment that the source has just compacted has no header.
		sourceHeader, isListed := readSegmentHeader(source, name), slices.Contains(sourceHeights, height)
		if height >= sourceHeights[0] && (!isListed || sourceHeader != nil && !bytes.Equal(sourceHeader, readSegmentHeader(backup, name))) {
			return fmt.Errorf("%w: its %s is from another replica, or from before a repair; back up to a new directory", ErrExists, name)
		}
	}
	return nil
}

// readSegmentHeader returns the body of the envelope, which has a random salt, or nil.
func readSegmentHeader(directory FS, name string) []byte {
	data, _ := readFileRange(directory, name, 0, 0, pageBytes)
	header, _ := parseEnvelope(name, segmentMagic, data)
	return header
}

// stagedFS leaves each copied file under its temporary name until publishFiles.
type stagedFS struct {
	FS
	existingNames, temporaryNames []string
}

func (s *stagedFS) Open(name string, mode OpenMode) (File, error) {
	s.temporaryNames = append(s.temporaryNames, name)
	return s.FS.Open(name, mode)
}

func (*stagedFS) Rename(_, _ string) error { return nil }

// hasCopy relies on the names: only the last segment and the BACKUP file ever change.
func (s *stagedFS) hasCopy(name string) bool {
	index, exists := slices.BinarySearch(s.existingNames, name)
	isSegment := func(name string) bool { return strings.HasSuffix(name, segmentSuffix) }
	return exists && (!isSegment(name) || slices.ContainsFunc(s.existingNames[index+1:], isSegment))
}

// publishFiles adds the snapshot after its data files, and then the log in ascending order,
// which may not continue the earlier snapshot.
func (s *stagedFS) publishFiles() error {
	getRank := func(name string) int {
		return slices.IndexFunc([]string{snapshotSuffix, segmentSuffix, indexSuffix}, func(suffix string) bool {
			return strings.HasSuffix(name, suffix+temporarySuffix)
		})
	}
	slices.SortFunc(s.temporaryNames, func(first, second string) int {
		return cmp.Or(getRank(first)-getRank(second), strings.Compare(first, second))
	})
	for _, name := range s.temporaryNames {
		if err := renameDurably(s.FS, name, strings.TrimSuffix(name, temporarySuffix)); err != nil {
			return err
		}
	}
	return nil
}
