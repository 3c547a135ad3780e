//go:build !linux

package transport

import "syscall"

// limitRetransmission keeps the platform's default timeout.
func limitRetransmission(syscall.RawConn) error { return nil }
