//go:build !linux

package storage

import (
	"os"
	"syscall"
)

var mediaErrors = []error{syscall.EIO, syscall.EBADMSG}

func bypassPageCache(*os.File) {}

func syncFileData(file *os.File) error { return file.Sync() }

func (directoryFile) Prefetch(int64, int) {}

func (directoryFile) Preallocate(int64) {}
