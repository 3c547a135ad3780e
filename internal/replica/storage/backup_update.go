package storage

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
)

// checkContinuation refuses a source that is not a later state of the directory that backup was taken from.
func checkContinuation(source *pinnedDirectory, backup FS, previous backupRecord) error {
	if source.last.identity != previous.Identity {
		return fmt.Errorf("%w: the backup's identity is %q, expected %q", ErrIdentity, previous.Identity, source.last.identity)
	}
	height, snapshotHeight := source.last.segment.endHeight()-1, findSnapshotHeight(source.names)
	if height < previous.Height || snapshotHeight < previous.SnapshotHeight {
		return fmt.Errorf("%w: the backup has height %d and snapshot height %d, but the replica has only %d and %d; keep it, and back up to a new directory",
			ErrExists, previous.Height, previous.SnapshotHeight, height, snapshotHeight)
	}
	sourceHeights := parseFileHeights(source.names, segmentSuffix)
	for _, file := range previous.Files {
		if isArchiveName(file.Name) || file.FirstHeight < sourceHeights[0] {
			continue
		}
		// A segment has no header if it is damaged, or if the source has just compacted it.
		sourceHeader, backupHeader := readSegmentHeader(source, file.Name), readSegmentHeader(backup, file.Name)
		if !slices.Contains(sourceHeights, file.FirstHeight) || sourceHeader != nil && backupHeader != nil && !bytes.Equal(sourceHeader, backupHeader) {
			return fmt.Errorf("%w: its %s is from another replica, or from before a repair; back up to a new directory", ErrExists, file.Name)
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

// checkReplacements compares the last block of each earlier file that the update replaces with its new
// copy. They differ if the ledger has continued from an older state, which heights alone do not show.
func (c *directoryCopy) checkReplacements(earlierFiles []*segment) error {
	files := c.files.listBlockFiles()
	for _, earlier := range earlierFiles {
		if c.files[earlier.getFileName()].blocks == earlier || earlier.commitCount == 0 {
			continue
		}
		height := earlier.endHeight() - 1
		index := slices.IndexFunc(files, func(file *segment) bool { return file.firstHeight <= height && height < file.endHeight() })
		if index < 0 && c.remoteBlocks.Contains(height) {
			continue
		}
		if index < 0 {
			return fmt.Errorf("%w: the replica's %s lacks height %d", ErrCorrupt, earlier.getFileName(), height)
		}
		directory := c.target
		if c.isStaged[files[index].getFileName()] {
			directory = stagedFS{c.target}
		}
		expected, expectedErr := readFileEntry(c.target, earlier, height)
		actual, actualErr := readFileEntry(directory, files[index], height)
		if err := errors.Join(expectedErr, actualErr); err != nil {
			return err
		}
		if actual.Time != expected.Time || !bytes.Equal(actual.Events, expected.Events) {
			return fmt.Errorf("%w: the backup and the replica have different blocks at height %d; keep it, and back up to a new directory", ErrExists, height)
		}
	}
	return nil
}
