package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
)

// Backup copies a data directory, whose replica may be running, to an empty target. If target is an
// earlier backup, it copies the files that are new, or damaged there. Until it has verified the result it
// changes nothing, and the backup can be restored after an interruption at any point. The copy is marked
// for recovery, so a replica that starts on it never trusts its votes.
// It omits what the replica has uploaded to object storage. reportBytes gets each increment copied.
func Backup(source, target FS, reportBytes func(count int)) (summary Summary, err error) {
	err = runCopy(target, "", reportBytes, func(c *directoryCopy) (err error) {
		previous, err := c.loadPreviousBackup()
		if err != nil {
			return err
		}
		remote, err := ReadRemoteRecord(source)
		if err != nil {
			return err
		}
		c.remoteBlocks = remote.Blocks
		pinned, err := pinDirectory(source)
		if err != nil {
			return err
		}
		next, err := c.stageBackup(pinned, previous)
		if err := errors.Join(err, pinned.closeFiles()); err != nil {
			return err
		}
		next.Keyring, err = readKeyring(source) // It follows the blocks, so it has their epochs.
		if err == nil {
			next.Keyring, err = mergeKeyrings(previous.Keyring, next.Keyring, true)
		}
		if err != nil {
			return err
		}
		next.HasHeads, err = copyHeads(source, target)
		if err != nil {
			return err
		}
		if previous.HasHeads && !next.HasHeads {
			// The backup's own file lacks the certificates between its snapshot and the new one.
			return fmt.Errorf("%w: the replica lacks %s; restart it, and repeat the update", ErrCorrupt, headsFileName)
		}
		summary = next.Summary
		return c.commitBackup(previous, next)
	})
	return summary, err
}

// loadPreviousBackup keeps the intact segments and archive files. It returns the zero record for an empty target.
func (c *directoryCopy) loadPreviousBackup() (backupRecord, error) {
	if !slices.Contains(c.existingNames, backupFileName) {
		return backupRecord{}, checkEmpty(c.existingNames)
	}
	previous, err := readBackupRecord(c.target)
	c.identity = previous.Identity
	for index := 0; index < len(previous.Files) && err == nil; index++ {
		err = c.keepIntactFile(previous.Files[index].Name)
	}
	return previous, err
}

// stageBackup returns the record of a verified backup that has every block of pinned and of previous.
func (c *directoryCopy) stageBackup(pinned *pinnedDirectory, previous backupRecord) (next backupRecord, err error) {
	if previous.formatVersion == 0 {
		previous.Identity, c.identity = pinned.last.identity, pinned.last.identity
	} else if err := checkContinuation(pinned, c.target, previous); err != nil {
		return next, err
	}
	earlierFiles := c.files.listBlockFiles()
	if err := c.stagePinnedFiles(pinned); err != nil {
		return next, fmt.Errorf("copy the replica's files: %w", err)
	}
	next.Summary, err = previous.checkFiles(c.files)
	if err != nil {
		return next, fmt.Errorf("neither the replica nor the backup has an intact copy: %w", err)
	}
	c.files.dropCoveredFiles(next.SnapshotHeight)
	if err := c.dropRemoteSegments(&next); err != nil {
		return next, err
	}
	next.Files, next.formatVersion = describeFiles(c.files.listBlockFiles()), max(previous.formatVersion, pinned.last.formatVersion)
	if err := c.checkReplacements(earlierFiles); err != nil {
		return next, err
	}
	if len(c.remoteBlocks) > 0 {
		return next, nil // Object storage has the index of the earlier blocks.
	}
	return next, c.stagePrunedRuns(pinned)
}

// dropRemoteSegments omits the segments of earlier updates that object storage has by now. Archive files stay.
func (c *directoryCopy) dropRemoteSegments(next *backupRecord) (err error) {
	for _, file := range c.files.listBlockFiles() {
		if !file.isArchived() && file.endHeight() <= next.SnapshotHeight && c.remoteBlocks.ContainsRange(file.getHeights()) {
			delete(c.files, file.getFileName())
		}
	}
	next.Summary, err = c.files.summarizeLog(next.Identity)
	return err
}

// stagePinnedFiles copies the newest blocks first, so that pruning by a running replica shortens the history but leaves no gap.
func (c *directoryCopy) stagePinnedFiles(pinned *pinnedDirectory) error {
	var expectedFiles []fileRecord
	stageFiles := func(records []fileRecord) error {
		for _, expected := range slices.Backward(records) {
			exists, err := c.stagePinnedFile(pinned, expected)
			if err != nil {
				return err
			}
			if exists {
				expectedFiles = append(expectedFiles, expected)
			}
		}
		return nil
	}
	if err := stageFiles(pinned.records); err != nil {
		return err
	}
	// A segment that has disappeared meanwhile is in an archive file by now, unless it was pruned.
	names, err := pinned.List()
	if err != nil {
		return err
	}
	isRemote := func(file *segment) bool { return c.remoteBlocks.ContainsRange(file.getHeights()) }
	if err := stageFiles(describeFiles(slices.DeleteFunc(parseArchiveNames(names), isRemote))); err != nil {
		return err
	}
	return c.files.checkRecords(expectedFiles)
}

// stagePinnedFile copies a file unless the target has all of it. It reports false if the replica has removed the file.
func (c *directoryCopy) stagePinnedFile(pinned *pinnedDirectory, expected fileRecord) (exists bool, err error) {
	if err := c.keepIntactFile(expected.Name); err != nil {
		return false, err
	}
	kept, isKept := c.files[expected.Name]
	if isKept && (kept.blocks == nil || kept.blocks.endHeight() >= expected.EndHeight && !kept.blocks.isShorterThan(expected)) {
		return true, nil
	}
	input, err := pinned.Open(expected.Name, ModeDirect)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	return true, c.stageOpenFile(input, expected.Name)
}

func (c *directoryCopy) commitBackup(previous, next backupRecord) error {
	// The next call refuses files without a record. With one, it copies those that are missing.
	if previous.formatVersion == 0 {
		previous = next
	}
	// The record of an earlier release lists no files, so the new ones would count as its own.
	if err := writeBackupRecord(c.target, previous); err != nil {
		return err
	}
	if err := c.publishFiles(); err != nil {
		return err
	}
	if err := writeBackupRecord(c.target, next); err != nil {
		return err
	}
	return c.removeSupersededFiles()
}
