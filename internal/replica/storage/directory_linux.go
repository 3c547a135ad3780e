package storage

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// bypassPageCache only saves CPU time, so a file system may refuse it.
func bypassPageCache(file *os.File) {
	_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
}

// syncFileData repeats an interrupted call, which has reported no write error.
func syncFileData(file *os.File) error {
	err := unix.Fdatasync(int(file.Fd()))
	for errors.Is(err, unix.EINTR) {
		err = unix.Fdatasync(int(file.Fd()))
	}
	if err != nil {
		return &os.PathError{Op: "fdatasync", Path: file.Name(), Err: err}
	}
	return nil
}
