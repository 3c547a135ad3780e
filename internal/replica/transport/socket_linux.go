package transport

import (
	"errors"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const retransmissionTimeout = 6 * time.Second

// limitRetransmission makes a connection fail when its data stays
// unacknowledged. TCP's own backoff would leave it silent for minutes after a
// partition has ended.
func limitRetransmission(raw syscall.RawConn) error {
	var optionErr error
	err := raw.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(retransmissionTimeout.Milliseconds()))
	})
	return errors.Join(err, optionErr)
}
