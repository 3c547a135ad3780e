package storage

import (
	"os"

	"golang.org/x/sys/unix"

	"github.com/tevora-clearing/tessera/internal/common/durable"
)

// mediaErrors report a bad sector, or a checksum or structure that the file system found invalid.
var mediaErrors = []error{unix.EIO, unix.EBADMSG, unix.EUCLEAN, unix.ENODATA, unix.EILSEQ}

// bypassPageCache only saves CPU time, so a file system may refuse it.
func bypassPageCache(file *os.File) {
	_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
}

func syncFileData(file *os.File) error {
	err := durable.RetryInterrupted(func() error { return unix.Fdatasync(int(file.Fd())) })
	if err != nil {
		return &os.PathError{Op: "fdatasync", Path: file.Name(), Err: err}
	}
	return nil
}

func (f directoryFile) Prefetch(offset int64, size int) {
	_ = unix.Fadvise(int(f.Fd()), offset, int64(size), unix.FADV_WILLNEED)
}

func (f directoryFile) Preallocate(size int64) {
	_ = unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, size)
}
