package e2e

import (
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/proof"
)

func TestIdleConnectionsDoNotStopAReplica(t *testing.T) {
	t.Parallel()
	const descriptorLimit, connectionCount = 256, 300
	user, network := startDevnet(t, "--ledgers", "1")
	var limited proof.ReplicaID
	config, err := network.LoadConfig(limited)
	requireNoError(t, err)
	network.Executable = user.joinPath("limited-tessera")
	script := fmt.Sprintf("#!/bin/sh\nulimit -n %d\nexec %q \"$@\"\n", descriptorLimit, executablePath)
	requireNoError(t, os.WriteFile(network.Executable, []byte(script), 0o700))
	requireNoError(t, network.StopReplica(limited))
	requireNoError(t, network.Start(newContext(t)))
	// The ledger now needs the limited replica.
	requireNoError(t, network.KillReplica(proof.ReplicaID{Index: 3}))

	openConnection := func(address string) net.Conn {
		connection, err := net.DialTimeout("tcp", address, waitTimeout)
		requireNoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		requireNoError(t, connection.SetDeadline(time.Now().Add(waitTimeout)))
		return connection
	}
	replicaAddress := network.Manifest.Ledgers[0].Replicas[0].Address
	withoutCertificate := &tls.Config{InsecureSkipVerify: true, NextProtos: []string{identity.ProtocolClient}}
	for range connectionCount {
		requireNoError(t, tls.Client(openConnection(replicaAddress), withoutCertificate).Handshake())
		openConnection(replicaAddress)
		openConnection(config.MonitorAddress)
		_, err := fmt.Fprint(openConnection(config.MonitorAddress), "GET /ready HTTP/1.1\r\nHost: replica\r\n\r\n")
		requireNoError(t, err)
	}

	alice := user.newOwner()
	alice.requireActive(alice.issueReceipt(0))
	waitUntil(t, func() error {
		if status := network.GetReplicaStatus(newContext(t), limited); !status.Ready {
			return fmt.Errorf("the replica is not ready: %s", status.Cause)
		}
		return nil
	})
	output, err := os.ReadFile(network.LogPath(limited))
	requireNoError(t, err)
	if strings.Contains(string(output), "too many open files") {
		t.Fatal("the replica ran out of file descriptors")
	}
}
