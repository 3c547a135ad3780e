package durable

import (
	"errors"
	"syscall"
)

// RetryInterrupted repeats a system call while it fails with EINTR. Package os does
// that for its own calls, but it has no fdatasync. An interrupted sync has reported
// no write error, so unlike a failed one it is safe to repeat.
func RetryInterrupted(call func() error) error {
	err := call()
	for errors.Is(err, syscall.EINTR) {
		err = call()
	}
	return err
}
