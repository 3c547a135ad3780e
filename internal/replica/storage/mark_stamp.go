package storage

import (
	"encoding/binary"
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

// A mark's sector ends with a stamp: an upper bound of the ctime that its write set. A tool that
// overwrites the mark in place keeps the inode, but sets a ctime after the old copy's stamp.
const (
	stampOffset = markFileBytes - 8
	stampMargin = 500 * time.Millisecond
)

func getStamp(sector []byte) int64 { return int64(binary.BigEndian.Uint64(sector[stampOffset:])) }

func setStamp(sector []byte, stamp int64) {
	binary.BigEndian.PutUint64(sector[stampOffset:], uint64(stamp))
}

// hasStamp is false for the marks of earlier releases.
func hasStamp(sector []byte) bool { return len(sector) >= markFileBytes && getStamp(sector) != 0 }

func isChangedAfterStamp(sector []byte, changeTime int64) bool {
	return hasStamp(sector) && changeTime > getStamp(sector)
}

// stampedFS is a directory of the operating system whose files are marks.
type stampedFS struct{ FS }

func (s stampedFS) Open(name string, mode OpenMode) (File, error) {
	file, err := s.FS.Open(name, mode)
	if err != nil {
		return nil, err
	}
	return &stampedFile{directoryFile: file.(directoryFile)}, nil
}

type stampedFile struct {
	directoryFile
	// clockLead is how far the file system's clock was ahead of this process's at the last write.
	clockLead time.Duration
}

// WriteAt sets the stamp of sector, and repeats a write that was delayed past it.
func (f *stampedFile) WriteAt(sector []byte, offset int64) (int, error) {
	for {
		setStamp(sector, time.Now().Add(f.clockLead+stampMargin).UnixNano())
		count, err := f.directoryFile.WriteAt(sector, offset)
		var status unix.Stat_t
		if err := errors.Join(err, unix.Fstat(int(f.Fd()), &status)); err != nil {
			return count, err
		}
		f.clockLead = max(time.Until(time.Unix(0, status.Ctim.Nano())), 0)
		if !isChangedAfterStamp(sector, status.Ctim.Nano()) {
			return count, nil
		}
	}
}
