package storage

import (
	"errors"
	"fmt"
	"slices"
)

// Restore copies a backup of the ledger named identity to a data directory that is empty except for
// archive files of that ledger, which it keeps. The replica then starts as recovering.
// It skips the archive files within remoteBlocks, which the replica's object storage has.
func Restore(backup, target FS, identity string, reportBytes func(count int), remoteBlocks ...HeightRange) (summary Summary, err error) {
	record, err := readBackupOfLedger(backup, identity)
	if err != nil {
		return summary, err
	}
	isRemote := func(file fileRecord) bool {
		return isArchiveName(file.Name) && file.EndHeight <= record.SnapshotHeight && HeightSet(remoteBlocks).ContainsRange(file.HeightRange)
	}
	for _, file := range record.Files {
		if isRemote(file) {
			record.FirstHeight = max(record.FirstHeight, file.EndHeight)
		}
	}
	record.Files = slices.DeleteFunc(record.Files, isRemote)
	err = runCopy(target, identity, reportBytes, func(c *directoryCopy) (err error) {
		if err := c.stageRestore(backup, record); err != nil {
			return err
		}
		summary, err = record.checkFiles(c.files)
		if err != nil {
			return err
		}
		hasHeads, err := copyHeads(backup, target)
		if err != nil {
			return err
		}
		if record.HasHeads && !hasHeads {
			return fmt.Errorf("%w: the backup lacks %s", ErrCorrupt, headsFileName)
		}
		if err := errors.Join(maybeWriteKeyring(target, record.Keyring), c.stagePrunedRuns(backup)); err != nil {
			return err
		}
		if err := c.publishFiles(); err != nil {
			return errors.Join(err, removeFiles(target, slices.DeleteFunc(c.files.listNames(), isArchiveName)...))
		}
		return c.removeSupersededFiles()
	})
	return summary, err
}

func readBackupOfLedger(backup FS, identity string) (backupRecord, error) {
	record, err := readBackupRecord(backup)
	if err == nil && record.Identity != identity {
		err = fmt.Errorf("%w: the backup's identity is %q, expected %q", ErrIdentity, record.Identity, identity)
	}
	return record, err
}

func (c *directoryCopy) stageRestore(backup FS, record backupRecord) (err error) {
	if err := checkEmpty(slices.DeleteFunc(slices.Clone(c.existingNames), isArchiveName)); err != nil {
		return err
	}
	if err := c.keepIntactArchiveFiles(); err != nil {
		return err
	}
	keptHeights := collectHeights(c.files.listBlockFiles())
	for _, file := range record.Files {
		if isArchiveName(file.Name) && keptHeights.ContainsRange(file.HeightRange) {
			_, err = verifyFile(backup, file.Name, c.identity)
		} else {
			err = c.stageFile(backup, file.Name)
		}
		if err != nil {
			return err
		}
	}
	return c.stageSnapshot(backup, record.SnapshotHeight)
}
