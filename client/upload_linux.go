package client

import (
	"net"

	"golang.org/x/sys/unix"
)

// newUploadSampler returns a function that reads the send queue of connection. Its result is zero after an error.
func newUploadSampler(connection net.Conn) func() uploadSample {
	return func() (sample uploadSample) {
		socket, isTCP := connection.(*net.TCPConn)
		if !isTCP {
			return sample
		}
		raw, err := socket.SyscallConn()
		if err != nil {
			return sample
		}
		_ = raw.Control(func(descriptor uintptr) { // It fails only for a closed connection.
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				sample = uploadSample{acknowledgedBytes: info.Bytes_acked, hasBacklog: info.Notsent_bytes > 0}
			}
		})
		return sample
	}
}
