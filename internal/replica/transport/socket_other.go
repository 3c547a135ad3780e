//go:build !linux

package transport

import "syscall"

// limitRetransmission keeps the platform's default timeout.
func limitRetransmission(syscall.RawConn) error { return nil }

// setWakeupThreshold keeps the platform's default, which only costs wake-ups.
func setWakeupThreshold(syscall.RawConn, int) error { return nil }
