package storage

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// maxWriteTimestampGap bounds the distance between the mtime and the ctime that one write sets.
const maxWriteTimestampGap = 20 * time.Millisecond

// NewMarkLocation returns the location of the operating system's file markPath,
// as the mark of the data directory at dataPath.
func NewMarkLocation(dataPath, markPath string) MarkLocation {
	anchorPath := filepath.Join(dataPath, AnchorFileName)
	return MarkLocation{
		Directory: stampedFS{NewDirectoryFS(filepath.Dir(markPath))}, Name: filepath.Base(markPath),
		ReadFileIdentity: func() (string, error) { return readFileIdentity(anchorPath, markPath) },
		Seal:             newSeal(anchorPath, markPath),
	}
}

// readFileIdentity relies on the anchor's ctime, which no copy can preserve: inode
// numbers are reused, and cp keeps the inode of a file that it overwrites. A tool
// that skips the unchanged anchor, as rsync does, changes the mark's inode, sets its mtime
// back, or leaves it with a ctime after its stamp. Device numbers are left out, because a reboot can change them.
func readFileIdentity(anchorPath, markPath string) (string, error) {
	anchor, anchorErr := readDurableStatus(anchorPath)
	mark, markErr := readDurableStatus(markPath)
	content, readErr := os.ReadFile(markPath)
	if err := errors.Join(anchorErr, markErr, readErr); err != nil {
		return "", err
	}
	isBackdated := time.Duration(mark.Ctim.Nano()-mark.Mtim.Nano()) > maxWriteTimestampGap
	return fmt.Sprint(anchor.Ino, anchor.Ctim.Nano(), mark.Ino, isBackdated || isChangedAfterStamp(content, mark.Ctim.Nano())), nil
}

// readDurableStatus calls fsync first, because fdatasync does not make timestamps durable.
func readDurableStatus(path string) (status unix.Stat_t, err error) {
	file, err := os.Open(path)
	if err != nil {
		return status, err
	}
	err = errors.Join(file.Sync(), unix.Fstat(int(file.Fd()), &status), file.Close())
	return status, err
}
