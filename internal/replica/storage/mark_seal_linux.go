package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// A sealed file ends with a hole, and has blocks allocated past its end. A tool that creates
// or truncates the file leaves it without those blocks, and one that does neither fills the hole.
// chown, chmod and utimes change neither (journal/mark-seal.md). Nor do mv and a write of only the
// first sector, so an extended attribute of the mark's directory has the stamp of the latest mark.
const (
	sealedFileBytes   = 128 << 10
	preallocatedBytes = 2 * sealedFileBytes
	statBlockBytes    = 512
)

type allocationSeal struct{ anchorPath, markPath string }

func newSeal(anchorPath, markPath string) Seal { return allocationSeal{anchorPath, markPath} }

func (s allocationSeal) Apply() error {
	return errors.Join(sealFile(s.anchorPath), sealFile(s.markPath))
}

// sealFile keeps the first markFileBytes of the file at path.
func sealFile(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	err = errors.Join(file.Truncate(markFileBytes), file.Truncate(sealedFileBytes))
	// After a failure the file is not sealed, so only its file identity proves it.
	_ = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, sealedFileBytes, preallocatedBytes)
	return errors.Join(err, file.Sync(), file.Close())
}

func (s allocationSeal) locateStampAttribute() (directory, name string) {
	return filepath.Dir(s.markPath), "user.tessera." + filepath.Base(s.markPath)
}

// RecordStamp does not sync. An attribute that a power loss has set back accepts the marks since then.
func (s allocationSeal) RecordStamp(stamp int64) {
	directory, name := s.locateStampAttribute()
	// Without the attribute the mark is not sealed, so only its file identity proves it.
	_ = unix.Setxattr(directory, name, binary.BigEndian.AppendUint64(nil, uint64(stamp)), 0)
}

func (s allocationSeal) isLatestStamp(stamp int64) bool {
	var recorded [8]byte
	directory, name := s.locateStampAttribute()
	size, err := unix.Getxattr(directory, name, recorded[:])
	return err == nil && size == len(recorded) && stamp >= int64(binary.BigEndian.Uint64(recorded[:]))
}

func (s allocationSeal) IsIntact(fileIdentity string) bool {
	var anchorInode, markInode uint64
	var anchorChangeTime int64
	_, scanErr := fmt.Sscan(fileIdentity, &anchorInode, &anchorChangeTime, &markInode)
	sector, readErr := os.ReadFile(s.markPath)
	return scanErr == nil && readErr == nil && hasStamp(sector) && s.isLatestStamp(getStamp(sector)) &&
		isFileSealed(s.anchorPath, anchorInode, anchorChangeTime) && isFileSealed(s.markPath, markInode, getStamp(sector))
}

// isFileSealed also requires that the file has inode, one name, and no write after maxWriteTime.
func isFileSealed(path string, inode uint64, maxWriteTime int64) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	var status unix.Stat_t
	holeOffset, err := file.Seek(0, unix.SEEK_HOLE)
	return errors.Join(err, unix.Fstat(int(file.Fd()), &status)) == nil &&
		status.Ino == inode && status.Nlink == 1 && status.Mtim.Nano() <= maxWriteTime &&
		status.Size == sealedFileBytes && holeOffset < sealedFileBytes && status.Blocks*statBlockBytes >= preallocatedBytes
}
