package server

import (
	"fmt"
	"math"

	"golang.org/x/sys/unix"

	"github.com/tevora-clearing/tessera/internal/replica/diskguard"
)

const (
	// diskReserveBytes holds the log of the orders in progress. A snapshot needs the size of the state besides.
	diskReserveBytes = 2 << 30
	// The reserve is at most this fraction of a small file system.
	maxDiskReserveDivisor = 8
)

func measureDiskSpace(directory string) (freeBytes, totalBytes int64, err error) {
	var fileSystem unix.Statfs_t
	err = unix.Statfs(directory, &fileSystem)
	blockBytes := uint64(fileSystem.Bsize)
	return int64(fileSystem.Bavail * blockBytes), int64(fileSystem.Blocks * blockBytes), err
}

// measureArchiveFreeBytes sets no limit for a directory that it cannot measure.
func (c Config) measureArchiveFreeBytes() int64 {
	freeBytes, _, err := measureDiskSpace(c.getArchiveDirectory())
	if err != nil {
		return math.MaxInt64
	}
	return freeBytes
}

// checkDiskSpace returns an error if directory is down to its reserve. It
// skips a directory that it cannot measure, whose first write reports any fault.
func checkDiskSpace(stateBytes int64, directory string) (shortage error) {
	freeBytes, totalBytes, err := measureDiskSpace(directory)
	if err == nil {
		shortage = checkDiskReserve(stateBytes, freeBytes, totalBytes)
	}
	return shortage
}

func checkDiskReserve(stateBytes, freeBytes, totalBytes int64) error {
	reserveBytes := min(diskReserveBytes+stateBytes, totalBytes/maxDiskReserveDivisor)
	if freeBytes < reserveBytes {
		return diskguard.SpaceError{FreeBytes: freeBytes, ReserveBytes: reserveBytes}
	}
	return nil
}

// checkSpareSpace is checkDiskSpace with twice the reserve, for files that must never cause the shedding of orders.
func checkSpareSpace(stateBytes int64, directory string) (shortage error) {
	freeBytes, totalBytes, err := measureDiskSpace(directory)
	if err == nil && checkDiskReserve(stateBytes, freeBytes/2, totalBytes) != nil {
		shortage = fmt.Errorf("%s has %d free bytes, which is less than twice its reserve", directory, freeBytes)
	}
	return shortage
}
