package storage

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

const copyBlockBytes = 4 << 20

// directoryCopy adds files to a locked directory for a backup, a restore or a rebuild. Each is
// written and verified under a temporary name, so the directory is unchanged until publishFiles.
type directoryCopy struct {
	target      FS
	identity    string
	reportBytes func(count int)
	// existingNames are the sorted content files that target had before.
	existingNames []string
	// files are those that target will have: existing ones, and those in isStaged.
	files    fileSet
	isStaged map[string]bool
	// remoteBlocks are in object storage, and need no copy.
	remoteBlocks HeightSet
}

// runCopy locks target and calls write. It removes the files that write has not published.
func runCopy(target FS, identity string, reportBytes func(int), write func(*directoryCopy) error) (err error) {
	lock, err := target.Lock()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	names, err := target.List()
	if err != nil {
		return err
	}
	if err := removeTemporaryFiles(target, names); err != nil {
		return err
	}
	err = write(&directoryCopy{target, identity, reportBytes, slices.DeleteFunc(selectContentFiles(names), isTemporaryName), fileSet{}, map[string]bool{}, nil})
	names, listErr := target.List()
	return errors.Join(err, listErr, removeTemporaryFiles(target, names))
}

func isTemporaryName(name string) bool { return strings.HasSuffix(name, temporarySuffix) }

func removeTemporaryFiles(directory FS, names []string) error {
	return removeFiles(directory, selectContentFiles(slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !isTemporaryName(name) }))...)
}

// selectContentFiles keeps the names that a copy creates, so that no other file
// is ever removed.
func selectContentFiles(names []string) []string {
	return slices.DeleteFunc(names, func(name string) bool {
		if isArchiveName(name) || isRunName(name) && isTemporaryName(name) {
			return false
		}
		name = strings.TrimSuffix(name, temporarySuffix)
		for _, suffix := range []string{segmentSuffix, indexSuffix, snapshotSuffix, dataSuffix} {
			if len(parseFileHeights([]string{name}, suffix)) > 0 {
				return false
			}
		}
		_, isDataFile := parseDataFileName(name)
		return !isDataFile && name != positionFileName && name != backupFileName
	})
}

// checkEmpty refuses a target that has one of names.
func checkEmpty(names []string) error {
	if len(names) > 0 {
		return fmt.Errorf("%w: it contains %s", ErrExists, names[0])
	}
	return nil
}

// stagedFS opens each file under its temporary name.
type stagedFS struct{ FS }

func (s stagedFS) Open(name string, mode OpenMode) (File, error) {
	return s.FS.Open(name+temporarySuffix, mode)
}

// keepIntactFile adds the target's own file to c.files, unless it is missing or damaged.
func (c *directoryCopy) keepIntactFile(name string) error {
	if _, isKept := c.files[name]; isKept {
		return nil
	}
	file, err := verifyFile(c.target, name, c.identity)
	if err == nil {
		c.files[name] = file
	}
	return ignoreDamage(err)
}

func (c *directoryCopy) keepIntactArchiveFiles() error {
	for _, archived := range parseArchiveNames(c.existingNames) {
		if err := c.keepIntactFile(archived.archiveName); err != nil {
			return err
		}
	}
	return nil
}

func (c *directoryCopy) stageFile(source FS, name string) error {
	input, err := source.Open(name, ModeDirect)
	if isDamage(err) {
		return wrapAsCorrupt(err)
	}
	if err != nil {
		return err
	}
	return c.stageOpenFile(input, name)
}

// stageOpenFile copies and closes input, and verifies the copy.
func (c *directoryCopy) stageOpenFile(input File, name string) (err error) {
	staged := stagedFS{c.target}
	if err := errors.Join(copyFile(input, staged, name, c.reportBytes), input.Close()); err != nil {
		return err
	}
	c.isStaged[name] = true
	c.files[name], err = verifyFile(staged, name, c.identity)
	return err
}

// stageSnapshot copies the snapshot at height, unless that is 0, with its data files.
func (c *directoryCopy) stageSnapshot(source FS, height uint64) error {
	if height == 0 {
		return nil
	}
	snapshotName := formatFileName(height, snapshotSuffix)
	if err := c.stageFile(source, snapshotName); err != nil {
		return err
	}
	for _, name := range c.files[snapshotName].dataFileNames {
		if err := c.stageFile(source, name); err != nil {
			return err
		}
	}
	return nil
}

func copyFile(file File, target FS, name string, reportBytes func(int)) (err error) {
	size, err := file.Size()
	if err != nil {
		return err
	}
	output, err := createAppender(target, name)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, output.file.Close()) }()
	for offset := int64(0); offset < size; offset += copyBlockBytes {
		block, err := readRange(file, offset, int(min(copyBlockBytes, size-offset)))
		output.appendBytes(block)
		if err := errors.Join(err, output.flushBuffer()); err != nil {
			return err
		}
		reportBytes(len(block))
	}
	if err := output.file.Truncate(output.size()); err != nil {
		return err
	}
	return output.file.Sync()
}

// publishFiles marks the target for recovery, and gives the staged files among c.files their
// final names. It first removes the indexes, which might describe other files.
func (c *directoryCopy) publishFiles() error {
	names, err := c.target.List()
	if err != nil {
		return err
	}
	indexNames := slices.DeleteFunc(names, func(name string) bool {
		return isTemporaryName(name) || !isRunName(name) && len(parseFileHeights([]string{name}, indexSuffix)) == 0
	})
	if err := removeFiles(c.target, indexNames...); err != nil {
		return err
	}
	if err := writeRecoveryFile(c.target, "the directory was restored from a copy"); err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(c.isStaged)) {
		if _, isNeeded := c.files[name]; isNeeded {
			if err := c.target.Rename(name+temporarySuffix, name); err != nil {
				return err
			}
		}
	}
	return c.target.SyncDirectory()
}

// removeSupersededFiles removes the earlier files that are not in c.files, except those with a block that c.files lacks.
func (c *directoryCopy) removeSupersededFiles() error {
	heights := collectHeights(c.files.listBlockFiles())
	names := slices.DeleteFunc(slices.Clone(c.existingNames), func(name string) bool {
		if _, isNeeded := c.files[name]; isNeeded || name == backupFileName {
			return true
		}
		blocks := parseArchiveName(name)
		for _, height := range parseFileHeights([]string{name}, segmentSuffix) {
			scan, err := scanSegmentFile(c.target, height)
			if err != nil {
				return true
			}
			blocks = scan.segment
		}
		return blocks != nil && !heights.ContainsRange(blocks.getHeights()) && (blocks.isArchived() || !c.remoteBlocks.ContainsRange(blocks.getHeights()))
	})
	return errors.Join(removeFiles(c.target, names...), c.target.SyncDirectory())
}
