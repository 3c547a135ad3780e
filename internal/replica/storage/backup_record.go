package storage

import (
	"encoding/json"
	"errors"
	"fmt"
)

const (
	// backupFileName holds a backupRecord. It precedes the files of a first backup, and replacing it commits an update.
	backupFileName = "BACKUP"
	backupMagic    = "TSRB"
)

// ErrNotBackup reports a directory that Backup has not completed.
var ErrNotBackup = errors.New("directory is not a complete backup")

// Summary describes a copy of a data directory that was read back and verified.
type Summary struct {
	Identity string `json:"identity"`
	// The copy has every block from FirstHeight to Height. It may have earlier ones below a gap.
	FirstHeight    uint64 `json:"first_height"`
	Height         uint64 `json:"height"`
	SnapshotHeight uint64 `json:"snapshot_height"`
}

// backupRecord defines a backup: Files, and the snapshot at SnapshotHeight with its data files.
type backupRecord struct {
	Summary
	Files []fileRecord `json:"files"`
	// HasHeads is false if the replica has never saved another ledger's certificate.
	HasHeads bool `json:"has_heads,omitempty"`
	// Keyring is the contents of KeyringFileName, if the replica has that file.
	Keyring []byte `json:"keyring,omitempty"`
	// formatVersion is that of the copied log, so that the release that wrote the log can restore it.
	formatVersion uint32
}

func writeBackupRecord(backup FS, record backupRecord) error {
	body, err := json.Marshal(record)
	if err != nil {
		return err
	}
	return replaceFile(backup, backupFileName, encodeVersionedEnvelope(backupMagic, record.formatVersion, body))
}

// readBackupRecord derives Files from the directory if an earlier release has written the record.
func readBackupRecord(backup FS) (record backupRecord, err error) {
	data, err := readFile(backup, backupFileName, 0)
	if err != nil {
		return record, fmt.Errorf("%w: %w", ErrNotBackup, err)
	}
	body, err := parseEnvelope(backupFileName, backupMagic, data)
	if err != nil {
		return record, err
	}
	record.formatVersion = parseEnvelopeVersion(data)
	if err := json.Unmarshal(body, &record); err != nil {
		return record, err
	}
	for _, file := range record.Files {
		if file.Name != formatFileName(file.FirstHeight, segmentSuffix) && parseArchiveName(file.Name) == nil {
			return record, fmt.Errorf("%w: %s lists %q, expected a segment or an archive file", ErrCorrupt, backupFileName, file.Name)
		}
	}
	if record.Files != nil {
		return record, nil
	}
	names, err := backup.List()
	if err != nil {
		return record, err
	}
	segments, err := describeSegments(backup, names, syncedPosition{})
	record.Files = append(describeFiles(parseArchiveNames(names)), segments...)
	record.SnapshotHeight = max(record.SnapshotHeight, findSnapshotHeight(names))
	return record, err
}

// checkFiles returns ErrCorrupt unless files have every block of the backup.
func (r *backupRecord) checkFiles(files fileSet) (Summary, error) {
	if err := files.checkRecords(r.Files); err != nil {
		return Summary{}, err
	}
	summary, err := files.summarizeLog(r.Identity)
	heights := collectHeights(files.listBlockFiles())
	if err == nil && r.Height > 0 && (summary.Height < r.Height || !heights.ContainsRange(HeightRange{r.FirstHeight, r.Height + 1})) {
		err = fmt.Errorf("%w: the backup holds %+v, expected %+v", ErrCorrupt, summary, r.Summary)
	}
	return summary, err
}
