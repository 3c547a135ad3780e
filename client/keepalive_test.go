package client

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// droppingProxy forwards loopback connections. Incrementing generation makes
// the established ones drop all bytes and stay open.
type droppingProxy struct{ generation atomic.Int64 }

type proxyWriter struct {
	proxy       *droppingProxy
	generation  int64
	destination net.Conn
}

func (w proxyWriter) Write(data []byte) (int, error) {
	if w.proxy.generation.Load() != w.generation {
		return len(data), nil
	}
	return w.destination.Write(data)
}

func (p *droppingProxy) startListener(t *testing.T, targetAddress string) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			inbound, err := listener.Accept()
			if err != nil {
				return
			}
			outbound, err := net.Dial("tcp", targetAddress)
			if err != nil {
				_ = inbound.Close()
				continue
			}
			for source, destination := range map[net.Conn]net.Conn{inbound: outbound, outbound: inbound} {
				writer := proxyWriter{p, p.generation.Load(), destination}
				context.AfterFunc(t.Context(), func() { _ = source.Close() })
				go func() { _, _ = io.Copy(writer, source) }()
			}
		}
	}()
	return listener.Addr().String()
}

func TestConnectionThatDropsAllBytesIsReplaced(t *testing.T) {
	t.Parallel()
	network, proxy := startFakeNetwork(t), new(droppingProxy)
	network.setScript(fakeScript{read: func(_ proof.ReplicaID, id receipt.ID) *message.ReceiptView {
		return network.newView(id, 0, sourceLedger)
	}})
	manifest := network.client.Manifest().Clone()
	for index := range proof.ReplicaCount {
		replica := &manifest.Ledgers[sourceLedger].Replicas[index]
		replica.Address = proxy.startListener(t, replica.Address)
	}
	manifest.Sign(network.authority)
	key := identity.GenerateKey() // A fake replica accepts any certificate.
	certificate, err := identity.IssueCertificate(key, identity.Client{Role: identity.RoleParticipant, PublicKey: identity.GetPublicKey(key)})
	requireNoError(t, err)
	proxied, err := New(Config{Manifest: manifest, Certificate: certificate, Key: key})
	requireNoError(t, err)
	defer proxied.Close()
	_, err = proxied.ReadClaims(newContext(t, hangTimeout), sourceLedger, receipt.ID{1})
	requireNoError(t, err)

	proxy.generation.Add(1)
	startedAt := time.Now()
	_, err = proxied.ReadClaims(newContext(t, hangTimeout), sourceLedger, receipt.ID{1})
	requireNoError(t, err)
	t.Logf("recovered after %v", time.Since(startedAt))
}
