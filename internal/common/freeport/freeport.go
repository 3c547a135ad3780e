// Package freeport allocates loopback ports for local servers.
package freeport

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
)

const (
	// Free ports are chosen below every platform's ephemeral range, so that an
	// outgoing connection cannot take the port of a stopped replica.
	minFreePort, maxFreePort = 2000, 16000
	maxPortSearches          = 1000
)

// FindRange returns the first of count consecutive loopback ports that it
// could bind. A devnet's ports are unbound until it starts and while a replica
// restarts, so all processes of one user allocate from a shared cursor, which
// repeats a port only after the whole range.
func FindRange(count int) (int, error) {
	// Processes with different values of TMPDIR still share the ports.
	cursorPath := fmt.Sprintf("/tmp/tessera-next-port-%d", os.Getuid())
	cursor, err := os.OpenFile(cursorPath, os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
	if err != nil {
		return 0, err
	}
	defer cursor.Close()
	if err := syscall.Flock(int(cursor.Fd()), syscall.LOCK_EX); err != nil {
		return 0, fmt.Errorf("lock %s: %w", cursorPath, err)
	}
	basePort := minFreePort + rand.IntN(maxFreePort-minFreePort)
	_, _ = fmt.Fscan(cursor, &basePort) // A new file is empty.
	for range maxPortSearches {
		if basePort < minFreePort || basePort > maxFreePort-count {
			basePort = minFreePort
		}
		err = checkFreePorts(basePort, count)
		if err == nil {
			_, err = cursor.WriteAt(fmt.Appendf(nil, "%5d\n", basePort+count), 0)
			return basePort, err
		}
		basePort += count
	}
	return 0, fmt.Errorf("found no %d consecutive free ports from %d to %d: %w", count, minFreePort, maxFreePort, err)
}

func checkFreePorts(basePort, count int) error {
	for port := basePort; port < basePort+count; port++ {
		listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port))
		if err != nil {
			return err
		}
		if err := listener.Close(); err != nil {
			return err
		}
	}
	return nil
}
