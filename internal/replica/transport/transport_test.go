package transport

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

const testTimeout = 30 * time.Second

type receivedFrame struct {
	from    proof.ReplicaID
	content []byte
}

// testLedger is four transports whose frames arrive in unbuffered channels.
type testLedger struct {
	t       testing.TB
	keyring *proof.Keyring
	// isRemote puts each transport into another ledger.
	isRemote bool
	// disconnected receives the peers that any transport has lost.
	disconnected chan proof.ReplicaID
	keys         [proof.ReplicaCount]ed25519.PrivateKey
	transports   [proof.ReplicaCount]*Transport
	received     [proof.ReplicaCount]chan receivedFrame
}

func newTestLedger(t testing.TB) *testLedger { return newTestTransports(t, false) }

func newTestTransports(t testing.TB, isRemote bool) *testLedger {
	ledger := &testLedger{t: t, isRemote: isRemote, disconnected: make(chan proof.ReplicaID, 64)}
	manifest := &proof.Manifest{Ledgers: make([]proof.LedgerInfo, proof.ReplicaCount)}
	var listeners [proof.ReplicaCount]net.Listener
	for index := range listeners {
		ledger.keys[index], listeners[index] = identity.GenerateKey(), ledger.openListener("127.0.0.1:0")
		manifest.Ledgers[ledger.getID(uint8(index)).Ledger].Replicas[index] = proof.ReplicaInfo{
			Key: identity.GetPublicKey(ledger.keys[index]), Address: listeners[index].Addr().String(),
		}
	}
	ledger.keyring = proof.NewKeyring(manifest, nil)
	for index, listener := range listeners {
		ledger.startTransport(uint8(index), listener)
	}
	return ledger
}

// runWithBothReaders runs test for replicas of one ledger, and for those of different ledgers, which the Poller reads.
func runWithBothReaders(t *testing.T, test func(t *testing.T, ledger *testLedger)) {
	for name, isRemote := range map[string]bool{"local": false, "remote": true} {
		t.Run(name, func(t *testing.T) { test(t, newTestTransports(t, isRemote)) })
	}
}

func (l *testLedger) getID(index uint8) proof.ReplicaID {
	if l.isRemote {
		return proof.ReplicaID{Ledger: label.LedgerID(index), Index: index}
	}
	return proof.ReplicaID{Index: index}
}

func (l *testLedger) restartTransport(index uint8) {
	l.startTransport(index, l.openListener(l.keyring.Manifest().Ledgers[l.getID(index).Ledger].Replicas[index].Address))
}

func (l *testLedger) openListener(address string) net.Listener {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		l.t.Fatal(err)
	}
	return listener
}

func (l *testLedger) startTransport(index uint8, listener net.Listener) {
	received, done := make(chan receivedFrame), l.t.Context().Done()
	receive := func(from proof.ReplicaID, frame []byte) {
		select {
		case received <- receivedFrame{from, frame}:
		case <-done:
		}
	}
	notifications := make(chan struct{}, 1)
	transport := New(Config{
		Identity: &identity.Replica{Keyring: l.keyring, ID: l.getID(index), Key: l.keys[index]},
		Listener: listener, Logger: slog.New(slog.DiscardHandler),
		HandleDisconnect: func(peer proof.ReplicaID) { l.disconnected <- peer },
		AcceptClient:     func(connection *tls.Conn) { _ = connection.Close() },
		Receive:          receive, NotifyFrames: func() { notifications <- struct{}{} },
	})
	go func() {
		for {
			select {
			case <-notifications:
				for _, frame := range transport.RemoteReads.TakeFrames(nil) {
					receive(frame.From, frame.Content)
				}
			case <-done:
				return
			}
		}
	}()
	l.transports[index], l.received[index] = transport, received
	go transport.Serve()
	l.t.Cleanup(func() { _ = transport.Close() })
}

func (l *testLedger) sendFrame(from, to uint8, frame []byte) {
	l.transports[from].Send(l.getID(to), frame)
}

func (l *testLedger) requireFrame(from, to uint8, expected []byte) {
	l.t.Helper()
	select {
	case actual := <-l.received[to]:
		if actual.from.Index != from || !bytes.Equal(actual.content, expected) {
			l.t.Fatalf("frame from %s differs: it has %d bytes, expected %d bytes from index %d", actual.from, len(actual.content), len(expected), from)
		}
	case <-time.After(testTimeout):
		l.t.Fatalf("no frame within %s", testTimeout)
	}
}

func TestFramesArriveIntactAndInOrder(t *testing.T) {
	runWithBothReaders(t, testFramesArriveIntactAndInOrder)
}

func testFramesArriveIntactAndInOrder(t *testing.T, ledger *testLedger) {
	content := make([]byte, maxUnprovenBytes+4096)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	ledger.sendFrame(0, 1, content[:1])
	ledger.requireFrame(0, 1, content[:1])
	// The inline frames overflow the kernel's buffers, because nothing reads yet.
	var frames [][]byte
	for offset := range 40 {
		frames = append(frames, content[offset:maxInlineFrameBytes])
	}
	for _, size := range []int{0, 1, tlsRecordBytes - lengthPrefixBytes, maxInlineFrameBytes + 1, flushIntervalBytes + 1, len(content), 3} {
		frames = append(frames, content[:size])
	}
	ledger.transports[1].getPeer(ledger.getID(0)).maxQueueBytes = maxLocalQueueBytes
	for _, frame := range frames {
		ledger.sendFrame(1, 0, frame)
	}
	for _, frame := range frames {
		ledger.requireFrame(1, 0, frame)
	}
}

func TestStalledPeerCostsBoundedMemory(t *testing.T) {
	runWithBothReaders(t, testStalledPeerCostsBoundedMemory)
}

func testStalledPeerCostsBoundedMemory(t *testing.T, ledger *testLedger) {
	const frameCount, frameBytes = 200, 1 << 20
	frame := make([]byte, frameBytes)
	ledger.sendFrame(0, 1, nil)
	ledger.requireFrame(0, 1, nil)
	for range frameCount {
		ledger.sendFrame(0, 1, frame)
	}
	// One queue is being written, one is waiting, and the kernel holds less than a third.
	if dropped, expected := ledger.transports[0].Counters.DroppedFrames.Load(), uint64(frameCount-3*maxLocalQueueBytes/frameBytes); dropped < expected {
		t.Errorf("%d frames were dropped, expected at least %d", dropped, expected)
	}
	ledger.sendFrame(0, 2, frame)
	ledger.requireFrame(0, 2, frame)
}

func TestSenderReconnectsAfterRestart(t *testing.T) {
	runWithBothReaders(t, testSenderReconnectsAfterRestart)
}

func testSenderReconnectsAfterRestart(t *testing.T, ledger *testLedger) {
	ledger.sendFrame(0, 1, nil)
	ledger.requireFrame(0, 1, nil)
	_ = ledger.transports[1].Close()
	peer := <-ledger.disconnected
	if peer.Index != 1 {
		t.Errorf("the disconnected peer is %s, expected index 1", peer)
	}
	ledger.restartTransport(1)
	for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); {
		ledger.sendFrame(0, 1, nil)
		select {
		case <-ledger.received[1]:
			return
		case <-time.After(10 * time.Millisecond):
		}
	}
	t.Fatalf("no frame within %s of the restart", testTimeout)
}

func TestReplicaWithAnotherKeyExchangesNoFrame(t *testing.T) {
	ledger := newTestLedger(t)
	_ = ledger.transports[1].Close()
	ledger.keys[1] = ledger.keys[2]
	ledger.restartTransport(1)
	for to := range uint8(2) {
		ledger.sendFrame(1-to, to, nil)
		for timeout := time.After(testTimeout); ledger.transports[to].Counters.FailedHandshakes.Load() == 0; {
			select {
			case <-ledger.received[to]:
				t.Fatalf("replica %d received a frame, expected a failed handshake", to)
			case <-timeout:
				t.Fatalf("replica %d counted no failed handshake", to)
			case <-time.After(time.Millisecond):
			}
		}
	}
}

func FuzzReadFrame(f *testing.F) {
	f.Add([]byte{0, 0, 0, 2, 7, 8, 9})
	f.Add([]byte{0, 0, 0, 2, 7})
	f.Add(binary.BigEndian.AppendUint32(nil, MaxFrameBytes+1))
	f.Fuzz(func(t *testing.T, stream []byte) {
		frame, err := new(frameReader).readFrame(bytes.NewReader(stream))
		if err == nil && !bytes.HasPrefix(stream, append(binary.BigEndian.AppendUint32(nil, uint32(len(frame))), frame...)) {
			t.Fatalf("frame is %x, expected the start of %x", frame, stream)
		}
		if len(stream) < maxUnprovenBytes && cap(frame) > maxUnprovenBytes {
			t.Fatalf("%d bytes of input allocated %d bytes, limit is %d", len(stream), cap(frame), maxUnprovenBytes)
		}
	})
}

func TestPeerOfAnEarlierReleaseIsRecognized(t *testing.T) {
	ledger, earlierID := newTestLedger(t), proof.ReplicaID{Index: 1}
	config := (&identity.Replica{Keyring: ledger.keyring, ID: earlierID, Key: ledger.keys[1]}).NewListenConfig()
	config.NextProtos = []string{"tessera/1", identity.ProtocolClient}
	listener := tls.NewListener(ledger.openListener("127.0.0.1:0"), config)
	defer listener.Close()
	go func() {
		if accepted, err := listener.Accept(); err == nil {
			_ = accepted.(*tls.Conn).Handshake() // The dialer checks the result.
			_ = accepted.Close()
		}
	}()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer dialed.Close()
	if err := ledger.transports[0].getPeer(earlierID).secureConnection(dialed); !errors.Is(err, errOtherRelease) {
		t.Errorf("error is %v, expected %v", err, errOtherRelease)
	}
}
