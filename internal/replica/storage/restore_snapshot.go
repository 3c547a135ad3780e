package storage

import (
	"errors"
	"fmt"
	"slices"
)

// RestoreSnapshot copies only the snapshot of a backup to a data directory that has a log but no intact snapshot at or
// above that height. The directory keeps its blocks and votes, so its replica replays the later blocks and needs no recovery.
func RestoreSnapshot(backup, target FS, identity string, reportBytes func(count int)) (summary Summary, err error) {
	record, err := readBackupOfLedger(backup, identity)
	if err != nil {
		return summary, err
	}
	summary, err = checkSnapshotIsInLog(backup, target, identity, record.SnapshotHeight)
	if err != nil {
		return summary, err
	}
	return summary, runCopy(target, identity, reportBytes, func(c *directoryCopy) error {
		if err := c.checkSnapshotIsReplaceable(record.SnapshotHeight, summary.FirstHeight); err != nil {
			return err
		}
		if err := c.stageSnapshot(backup, record.SnapshotHeight); err != nil {
			return err
		}
		return c.publishSnapshot(record.SnapshotHeight)
	})
}

// checkSnapshotIsInLog refuses a snapshot that would replace the end of the target's log, or that is of another chain.
func checkSnapshotIsInLog(backup, target FS, identity string, height uint64) (summary Summary, err error) {
	if height == 0 {
		return summary, errors.New("the backup has no snapshot")
	}
	names, err := target.List()
	if err != nil || len(parseFileHeights(names, segmentSuffix)) == 0 {
		return summary, errors.Join(errors.New("the data directory has no log"), err)
	}
	reader, err := openSnapshotFile(backup, height)
	if err != nil {
		return summary, err
	}
	defer func() { err = errors.Join(err, reader.Close()) }()
	store, err := Open(target, Options{Identity: identity})
	if err != nil {
		return summary, err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	remote, err := store.ReadRemoteRecord()
	if err != nil {
		return summary, err
	}
	store.SetRemoteState(RemoteState{Blocks: remote.Blocks}) // The replay reads them from object storage.
	summary = Summary{Identity: identity, Height: store.CommittedHeight(), SnapshotHeight: height}
	summary.FirstHeight, _ = store.FirstHeight()
	if height > summary.Height {
		return summary, fmt.Errorf("the backup's snapshot is at height %d, but the log ends at height %d", height, summary.Height)
	}
	// If the block is missing, the replay compares the parent of the next one.
	if entry, readErr := store.ReadEntry(height); readErr == nil && entry.Time != reader.snapshot.Entry.Time {
		return summary, fmt.Errorf("%w: the backup has another block at height %d than the data directory", ErrIdentity, height)
	}
	return summary, nil
}

// checkSnapshotIsReplaceable accepts any later snapshot, because an intact one is useless without the blocks after it.
func (c *directoryCopy) checkSnapshotIsReplaceable(backupHeight, firstHeight uint64) error {
	height := findSnapshotHeight(c.existingNames)
	if height < backupHeight {
		return nil
	}
	dataFileNames, err := verifySnapshotFile(c.target, height)
	for index := 0; index < len(dataFileNames) && err == nil; index++ {
		err = verifyDataFile(c.target, dataFileNames[index])
	}
	if err == nil {
		return fmt.Errorf("%w: it has an intact snapshot at height %d", ErrExists, height)
	}
	err = ignoreDamage(err)
	if err == nil && backupHeight < height && backupHeight+1 < firstHeight {
		return fmt.Errorf("%w: the backup's snapshot needs block %d, but the log starts at height %d; use a later backup, or start a peer "+
			"that can repair the snapshot at height %d", ErrPruned, backupHeight+1, firstHeight, height)
	}
	return err
}

// publishSnapshot can be repeated after a crash, because the last rename gives the directory its only snapshot.
func (c *directoryCopy) publishSnapshot(height uint64) error {
	for _, lostHeight := range parseFileHeights(c.existingNames, snapshotSuffix) {
		name := formatFileName(lostHeight, snapshotSuffix)
		if err := renameDurably(c.target, name, formatQuarantineName(name)); err != nil {
			return err
		}
	}
	snapshotName := formatFileName(height, snapshotSuffix)
	for _, name := range slices.Concat(c.files[snapshotName].dataFileNames, []string{snapshotName}) {
		if err := renameDurably(c.target, name+temporarySuffix, name); err != nil {
			return err
		}
	}
	return nil
}
