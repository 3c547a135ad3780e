package orderstore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrDamaged matches the errors of a Store that does not open because it cannot show that it has every acknowledged write.
var ErrDamaged = errors.New(`it is damaged (see "A damaged order store" in docs/http-api.md)`)

// verifyDatabase returns the number of the last commit, and changes no file. Pebble takes a damaged record
// of its log or manifest for the end of that file, and a writable open deletes what the remaining records do not name.
func verifyDatabase(directory string, options *pebble.Options) (lastNumber uint64, _ error) {
	acknowledgedNumber, hasMarker, err := readMarker(options.FS, directory)
	if err != nil {
		return 0, err
	}
	summary, err := readCommitSummary(directory, options)
	expectedCount := max(summary.lastNumber, acknowledgedNumber&^frozenFlag)
	_, isSystemError := errors.AsType[*fs.PathError](err)
	switch {
	case isSystemError && !errors.Is(err, fs.ErrNotExist):
		return 0, err
	case err != nil:
		return 0, fmt.Errorf("%w: %w", ErrDamaged, err)
	case summary.count != expectedCount:
		return 0, fmt.Errorf("%w: it has %d of %d commits", ErrDamaged, summary.count, expectedCount)
	case summary.count > 0 && !hasMarker:
		return 0, fmt.Errorf("%w: %s is missing", ErrDamaged, markerName)
	}
	return summary.lastNumber, nil
}

func readCommitSummary(directory string, options *pebble.Options) (summary commitSummary, _ error) {
	description, err := pebble.Peek(directory, options.FS)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return summary, nil
	case err != nil:
		return summary, err
	case !description.Exists:
		return summary, checkNoDataFiles(options.FS, directory)
	}
	err = checkFiles(options.FS, directory, ".sst", checkTableVersion)
	if err != nil {
		return summary, err
	}
	options = options.Clone()
	options.ReadOnly = true
	db, err := pebble.Open(directory, options)
	if err != nil {
		return summary, err
	}
	value, err := readValue(db, []byte{prefixCommitSummary})
	err = errors.Join(err, summary.MergeNewer(value), db.Close())
	if err == nil && summary.count == 0 { // The first release of the store did not number its commits.
		err = errors.Join(checkManifest(options.FS, description.ManifestFilename), checkFiles(options.FS, directory, ".log", checkLogTail))
	}
	return summary, err
}

func checkNoDataFiles(fileSystem vfs.FS, directory string) error {
	names, err := fileSystem.List(directory)
	for _, name := range names {
		if extension := filepath.Ext(name); extension == ".sst" || extension == ".log" {
			return fmt.Errorf("it has %s, but no current manifest", name)
		}
	}
	return err
}

func skipRecord(reader *record.Reader) error {
	content, err := reader.Next()
	if err == nil {
		_, err = io.Copy(io.Discard, content)
	}
	return err
}

// checkManifest returns an error unless each record of the manifest at path is valid.
func checkManifest(fileSystem vfs.FS, path string) error {
	file, err := fileSystem.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	for reader := record.NewReader(file, 0); err == nil; {
		err = skipRecord(reader)
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return fmt.Errorf("%s has an invalid record: %w", filepath.Base(path), err)
}
