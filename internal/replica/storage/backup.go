package storage

import (
	"encoding/json"
	"errors"
	"fmt"
)

const (
	// backupFileName holds a backup's Summary. It is written last.
	backupFileName = "BACKUP"
	backupMagic    = "TSRB"
	copyBlockBytes = 4 << 20
)

// ErrNotBackup reports a directory that Backup has not completed.
var ErrNotBackup = errors.New("directory is not a complete backup")

// Summary describes a copy of a data directory that was read back and verified.
type Summary struct {
	Identity string `json:"identity"`
	// FirstHeight is where the archive starts, and Height where it ends.
	FirstHeight    uint64 `json:"first_height"`
	Height         uint64 `json:"height"`
	SnapshotHeight uint64 `json:"snapshot_height"`
}

// backupRecord is the content of the file backupFileName.
type backupRecord struct {
	Summary
	// IsUpdating means that the backup may hold later heights than Summary says.
	IsUpdating bool `json:"is_updating,omitempty"`
}

// Backup copies a data directory, whose replica may be running, to an empty target, or adds what
// is new to an earlier backup. The copy is marked for recovery, so a replica that starts on it
// never trusts its votes, however it got there. reportBytes gets each increment copied.
func Backup(source, target FS, reportBytes func(count int)) (Summary, error) {
	previous, err := readBackupRecord(target)
	if err == nil {
		return updateBackup(source, target, previous.Summary, reportBytes)
	}
	var summary Summary
	err = writeCopy(target, false, func() error { return copyAllFiles(source, target, reportBytes) }, func(copied Summary) error {
		summary = copied
		return writeBackupRecord(target, backupRecord{Summary: summary})
	})
	return summary, err
}

func writeBackupRecord(backup FS, record backupRecord) error {
	body, err := json.Marshal(record)
	if err != nil {
		return err
	}
	return replaceFile(backup, backupFileName, encodeEnvelope(backupMagic, body))
}

func readBackupRecord(backup FS) (record backupRecord, err error) {
	data, err := readFile(backup, backupFileName, 0)
	if err != nil {
		return record, fmt.Errorf("%w: %w", ErrNotBackup, err)
	}
	data, err = parseEnvelope(backupFileName, backupMagic, data)
	if err == nil {
		err = json.Unmarshal(data, &record)
	}
	return record, err
}

// Restore copies a backup of the ledger named identity to an empty data
// directory. The replica then starts as recovering.
func Restore(backup, target FS, identity string, reportBytes func(count int)) (Summary, error) {
	record, err := readBackupRecord(backup)
	expected := record.Summary
	if err != nil {
		return expected, err
	}
	if expected.Identity != identity {
		return expected, fmt.Errorf("%w: the backup's identity is %q, expected %q", ErrIdentity, expected.Identity, identity)
	}
	var summary Summary
	err = writeCopy(target, false, func() error { return copyAllFiles(backup, target, reportBytes) }, func(copied Summary) error {
		summary = copied
		if copied != expected && (!record.IsUpdating || copied.Height < expected.Height) {
			return fmt.Errorf("%w: the backup holds %+v, expected %+v", ErrCorrupt, copied, expected)
		}
		return nil
	})
	return summary, err
}

// CloneTo replaces the contents of target by an exact copy, state included. If
// it is interrupted, target is left marked for recovery.
func (s *Store) CloneTo(target FS, reportBytes func(count int)) error {
	if err := s.Sync(); err != nil {
		return err
	}
	return writeCopy(target, true, func() error { return copyAllFiles(s.volumes, target, reportBytes) }, func(Summary) error {
		scan, err := scanSegmentFile(target, s.active.firstHeight)
		if err != nil {
			return err
		}
		if scan.segment.salt != s.active.salt || scan.segment.sizeBytes != s.output.writtenBytes {
			return fmt.Errorf("%w: the copy of %s is valid up to offset %d, expected %d",
				ErrCorrupt, s.active.logName(), scan.segment.sizeBytes, s.output.writtenBytes)
		}
		return errors.Join(target.Remove(recoveryFileName), target.SyncDirectory())
	})
}
