package storage

import (
	"errors"
	"io"
	"io/fs"
	"slices"
)

// volumesFS presents a data directory and an archive directory as one.
type volumesFS struct{ data, archive FS }

// JoinVolumes returns a directory that creates its archive files and their index in archive,
// and all others in data. Archive files that are in data stay usable.
func JoinVolumes(data, archive FS) FS { return volumesFS{data, archive} }

func isOnArchiveVolume(name string) bool { return isRunName(name) || isArchiveName(name) }

// getDataVolume returns a directory whose listing does not grow with the archive.
func getDataVolume(directory FS) FS {
	volumes, isJoined := directory.(volumesFS)
	if isJoined {
		return volumes.data
	}
	return directory
}

func (v volumesFS) Open(name string, mode OpenMode) (File, error) {
	if isOnArchiveVolume(name) {
		file, err := v.archive.Open(name, mode)
		if mode&ModeWrite != 0 || !errors.Is(err, fs.ErrNotExist) {
			return file, err
		}
	}
	return v.data.Open(name, mode)
}

func (v volumesFS) List() ([]string, error) {
	archiveNames, err := v.archive.List()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	names, err := v.data.List()
	names = append(names, slices.DeleteFunc(archiveNames, func(name string) bool { return !isOnArchiveVolume(name) })...)
	slices.Sort(names)
	return slices.Compact(names), err
}

func (v volumesFS) Rename(oldName, newName string) error {
	if isOnArchiveVolume(oldName) {
		if err := renameDurably(v.archive, oldName, newName); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return v.data.Rename(oldName, newName)
}

func (v volumesFS) Remove(name string) error {
	if !isOnArchiveVolume(name) {
		return v.data.Remove(name)
	}
	return errors.Join(removeFiles(v.data, name), removeFiles(v.archive, name), v.archive.SyncDirectory())
}

// SyncDirectory never waits for the archive volume, which Rename and Remove sync.
func (v volumesFS) SyncDirectory() error { return v.data.SyncDirectory() }

type volumeLocks [2]io.Closer

func (l volumeLocks) Close() error { return errors.Join(l[0].Close(), l[1].Close()) }

// Lock also syncs the archive volume, because the previous process may have died after a rename.
func (v volumesFS) Lock() (io.Closer, error) {
	dataLock, err := v.data.Lock()
	if err != nil {
		return nil, err
	}
	archiveLock, err := v.archive.Lock()
	if err != nil {
		return nil, errors.Join(err, dataLock.Close())
	}
	locks := volumeLocks{archiveLock, dataLock}
	if err := v.archive.SyncDirectory(); err != nil {
		return nil, errors.Join(err, locks.Close())
	}
	return locks, nil
}
