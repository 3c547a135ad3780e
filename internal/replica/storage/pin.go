package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

// maxPinAttempts bounds the listings of a directory. Each further one takes a
// snapshot or pruning between a listing and the opening of its files.
const maxPinAttempts = 16

// pinnedDirectory holds open the files that a restart needs: the latest snapshot, its data files and
// the segments from its height on. They stay readable if a running replica removes them.
type pinnedDirectory struct {
	source FS
	// names are the files to copy: the segments and indexes by descending height, and the snapshot.
	names []string
	files map[string]File
}

func pinDirectory(source FS) (*pinnedDirectory, error) {
	for range maxPinAttempts {
		pinned := &pinnedDirectory{source: source, files: map[string]File{}}
		isConsistent, err := pinned.openFiles()
		if isConsistent && err == nil {
			return pinned, nil
		}
		if err := errors.Join(err, pinned.closeFiles()); err != nil {
			return nil, err
		}
	}
	return nil, fmt.Errorf("the source directory changed during each of %d attempts to open its files; try again", maxPinAttempts)
}

// openFiles reports false if the replica has replaced its snapshot or pruned a needed segment meanwhile.
func (p *pinnedDirectory) openFiles() (isConsistent bool, err error) {
	listed, err := p.source.List()
	if err != nil {
		return false, err
	}
	neededNames := p.selectNames(listed)
	if len(neededNames) == 0 {
		return false, fmt.Errorf("the source directory has no log segment: %w", fs.ErrNotExist)
	}
	err = p.openNamedFiles(neededNames)
	if err == nil {
		err = p.openDataFiles(listed)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	// A listing is not atomic, so it may have missed both a new snapshot and the segments pruned after it.
	relisted, err := p.source.List()
	return findSnapshotHeight(relisted) == findSnapshotHeight(listed), err
}

func (p *pinnedDirectory) openNamedFiles(names []string) error {
	for _, name := range names {
		file, err := p.source.Open(name, ModeDirect)
		if err != nil {
			return err
		}
		p.files[name] = file
	}
	return nil
}

// openDataFiles adds the files of the latest snapshot to names.
func (p *pinnedDirectory) openDataFiles(listed []string) error {
	height := findSnapshotHeight(listed)
	if height == 0 {
		return nil
	}
	reader, err := openSnapshotFile(p.source, height)
	if err != nil {
		return err
	}
	var names []string
	for _, description := range reader.snapshot.Files {
		hash := description.ComputeHash()
		name := formatDataFileName(hash, dataSuffix)
		if !slices.Contains(listed, name) && slices.Contains(listed, formatDataFileName(hash, damagedSuffix)) {
			err = fmt.Errorf("%w: %s; let the replica repair it first", storagetypes.ErrDamagedFile, name)
		}
		names = append(names, name)
	}
	slices.Sort(names)
	names = slices.Compact(names)
	p.names = append(p.names, names...)
	if err == nil {
		err = p.openNamedFiles(names)
	}
	return errors.Join(err, reader.Close())
}

// selectNames sets names, and returns those that a restart needs.
func (p *pinnedDirectory) selectNames(listed []string) (neededNames []string) {
	snapshotHeight, isNeeded := findSnapshotHeight(listed), true
	for _, height := range slices.Backward(parseFileHeights(listed, segmentSuffix)) {
		logName, indexName := formatFileName(height, segmentSuffix), formatFileName(height, indexSuffix)
		p.names = append(p.names, logName)
		// An index that is written later may describe more than was copied.
		if _, isListed := slices.BinarySearch(listed, indexName); isListed {
			p.names = append(p.names, indexName)
		}
		if isNeeded {
			neededNames = append(neededNames, logName)
		}
		isNeeded = height > snapshotHeight
	}
	if snapshotHeight > 0 && len(neededNames) > 0 {
		name := formatFileName(snapshotHeight, snapshotSuffix)
		p.names, neededNames = append(p.names, name), append(neededNames, name)
	}
	return neededNames
}

// takeFile returns an open file, which the caller closes.
func (p *pinnedDirectory) takeFile(name string) (File, error) {
	file, isPinned := p.files[name]
	if !isPinned {
		return p.source.Open(name, ModeDirect)
	}
	delete(p.files, name)
	return file, nil
}

func (p *pinnedDirectory) closeFiles() (err error) {
	for _, name := range p.names {
		if file, isPinned := p.files[name]; isPinned {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}
