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
	return setOption(raw, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(retransmissionTimeout.Milliseconds()))
}

// setWakeupThreshold hides fewer than byteCount received bytes from epoll. A non-blocking read still returns them.
func setWakeupThreshold(raw syscall.RawConn, byteCount int) error {
	return setOption(raw, unix.SOL_SOCKET, unix.SO_RCVLOWAT, byteCount)
}

func setOption(raw syscall.RawConn, level, option, value int) error {
	var optionErr error
	err := raw.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), level, option, value)
	})
	return errors.Join(err, optionErr)
}
