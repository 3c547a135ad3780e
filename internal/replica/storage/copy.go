package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
)

// writeCopy locks target, marks it for recovery, fills it by copyFiles, verifies
// it and calls finish. After an error it removes the partial copy.
func writeCopy(target FS, replace bool, copyFiles func() error, finish func(Summary) error) (err error) {
	s, names, err := lockStore(target, Options{})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.closeFiles()) }()
	names = selectContentFiles(names)
	if len(names) > 0 && !replace {
		return fmt.Errorf("%w: it contains %s", ErrExists, names[0])
	}
	if err := writeRecoveryFile(target, "the directory was restored from a copy"); err != nil {
		return err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, removeContentFiles(target))
		}
	}()
	if err := removeContentFiles(target); err != nil {
		return err
	}
	if err := copyFiles(); err != nil {
		return err
	}
	summary, err := s.loadAndVerify()
	if err != nil {
		return err
	}
	return finish(summary)
}

// selectContentFiles keeps the names that a copy creates, so that no other file
// is ever removed.
func selectContentFiles(names []string) []string {
	return slices.DeleteFunc(names, func(name string) bool {
		if isArchiveName(name) {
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

func removeContentFiles(directory FS) error {
	names, err := directory.List()
	runNames := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !isRunName(name) })
	return errors.Join(err, removeFiles(directory, append(runNames, selectContentFiles(names)...)...), directory.SyncDirectory())
}

func copyAllFiles(source, target FS, reportBytes func(int)) error {
	return copyDirectory(source, target, func(string) bool { return false }, reportBytes)
}

// copyDirectory copies the latest snapshot, the log and the archive. It copies the newest files
// first, so that pruning by a running replica shortens the history but leaves no gap.
func copyDirectory(source, target FS, isSkipped func(name string) bool, reportBytes func(int)) (err error) {
	pinned, err := pinDirectory(source)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, pinned.closeFiles()) }()
	if err := pinned.copyFiles(slices.DeleteFunc(slices.Clone(pinned.names), isSkipped), target, reportBytes); err != nil {
		return err
	}
	// A segment that has disappeared meanwhile is in an archive file by now, unless it was pruned.
	names, err := source.List()
	if err != nil {
		return err
	}
	var archiveNames []string
	for _, archived := range slices.Backward(parseArchiveNames(names)) {
		archiveNames = append(archiveNames, archived.archiveName)
	}
	return pinned.copyFiles(slices.DeleteFunc(archiveNames, isSkipped), target, reportBytes)
}

// copyFiles skips the files that no longer exist.
func (p *pinnedDirectory) copyFiles(names []string, target FS, reportBytes func(int)) error {
	for _, name := range names {
		file, err := p.takeFile(name)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err == nil {
			err = errors.Join(copyFile(file, target, name, reportBytes), file.Close())
		}
		if err != nil {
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
	output, err := createAppender(target, name+temporarySuffix)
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
	return output.publishFile(target, name+temporarySuffix, name)
}

// loadAndVerify opens a locked directory, and checks the snapshot's hashes and
// every record of the archive's gap-free suffix.
func (s *Store) loadAndVerify() (summary Summary, err error) {
	names, err := s.volumes.List()
	if err != nil {
		return summary, err
	}
	if err := s.loadDirectory(names); err != nil {
		return summary, err
	}
	summary = Summary{Identity: s.Identity(), Height: s.CommittedHeight(), SnapshotHeight: s.snapshotHeight}
	summary.FirstHeight, _ = s.FirstHeight()
	for height := min(summary.FirstHeight, s.snapshotHeight+1); height <= summary.Height && err == nil; height++ {
		_, err = s.ReadEntry(height)
	}
	if errors.Is(err, ErrPruned) {
		return summary, fmt.Errorf("%w: the log does not continue the snapshot: %w", ErrCorrupt, err)
	}
	if err != nil || s.snapshotHeight == 0 {
		return summary, err
	}
	return summary, s.verifyLatestSnapshot()
}
