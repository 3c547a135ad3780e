package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

// maxPinAttempts bounds the listings of a directory. Each further one takes a
// snapshot or pruning between a listing and the opening of its files.
const maxPinAttempts = 16

// pinnedDirectory holds open the files that a restart needs: the latest snapshot, its data files and
// the segments from its height on. They stay readable if a running replica removes them.
type pinnedDirectory struct {
	FS
	// names is the listing that the open files belong to.
	names []string
	files map[string]File
	// records describe the snapshot, its data files, and all segments by ascending height.
	records []fileRecord
	last    *segmentScan
}

// pinnedFile stays open until closeFiles.
type pinnedFile struct{ File }

func (pinnedFile) Close() error { return nil }

func (p *pinnedDirectory) Open(name string, mode OpenMode) (File, error) {
	if file, isPinned := p.files[name]; isPinned {
		return pinnedFile{file}, nil
	}
	return p.FS.Open(name, mode)
}

func pinDirectory(source FS) (_ *pinnedDirectory, err error) {
	// The position is read first, so that it is not ahead of the log of a running replica.
	position, err := readPositionFile(source)
	if err != nil {
		return nil, err
	}
	for range maxPinAttempts {
		pinned := &pinnedDirectory{FS: source, files: map[string]File{}}
		err = pinned.openFiles()
		if err == nil {
			err = pinned.describeLog(position)
		}
		if err == nil {
			return pinned, nil
		}
		err = errors.Join(err, pinned.closeFiles())
		if !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	return nil, err
}

// openFiles fails with fs.ErrNotExist if the replica has replaced its snapshot or pruned a needed segment meanwhile.
func (p *pinnedDirectory) openFiles() (err error) {
	p.names, err = p.List()
	if err != nil {
		return err
	}
	snapshotHeight := findSnapshotHeight(p.names)
	for _, height := range slices.Backward(parseFileHeights(p.names, segmentSuffix)) {
		if err := p.pinFile(formatFileName(height, segmentSuffix)); err != nil {
			return err
		}
		if height <= snapshotHeight {
			break
		}
	}
	if len(p.files) == 0 {
		return fmt.Errorf("the source directory has no log segment: %w", fs.ErrNotExist)
	}
	if err := p.pinSnapshot(snapshotHeight); err != nil {
		return err
	}
	// A listing is not atomic, so it may have missed both a new snapshot and the segments pruned after it.
	relisted, err := p.List()
	if err == nil && findSnapshotHeight(relisted) != snapshotHeight {
		return fmt.Errorf("the snapshot at height %d was replaced; try again: %w", snapshotHeight, fs.ErrNotExist)
	}
	return err
}

func (p *pinnedDirectory) pinFile(name string) error {
	file, err := p.FS.Open(name, ModeDirect)
	if err == nil {
		p.files[name] = file
	}
	return err
}

func (p *pinnedDirectory) pinSnapshot(height uint64) error {
	if height == 0 {
		return nil
	}
	snapshotName := formatFileName(height, snapshotSuffix)
	if err := p.pinFile(snapshotName); err != nil {
		return err
	}
	reader, err := openSnapshotFile(p, height)
	if err != nil {
		return err
	}
	p.records = append(p.records, fileRecord{Name: snapshotName})
	for _, name := range listDataFileNames(reader.snapshot) {
		if !slices.Contains(p.names, name) && slices.Contains(p.names, strings.TrimSuffix(name, dataSuffix)+damagedSuffix) {
			return fmt.Errorf("%w: %s; let the replica repair it first", storagetypes.ErrDamagedFile, name)
		}
		if err := p.pinFile(name); err != nil {
			return err
		}
		p.records = append(p.records, fileRecord{Name: name})
	}
	return nil
}

func (p *pinnedDirectory) describeLog(position syncedPosition) error {
	segments, err := describeSegments(p, p.names, position)
	if err != nil {
		return err
	}
	p.records = append(p.records, segments...)
	expected := segments[len(segments)-1]
	p.last, err = scanSegmentFile(p, expected.FirstHeight)
	if err == nil && p.last.segment.isShorterThan(expected) {
		return fmt.Errorf("%w: the replica's log is damaged or missing after offset %d of %s", ErrCorrupt, p.last.segment.sizeBytes, expected.Name)
	}
	return err
}

func (p *pinnedDirectory) closeFiles() (err error) {
	for _, name := range slices.Sorted(maps.Keys(p.files)) {
		err = errors.Join(err, p.files[name].Close())
	}
	return err
}
