package transport

import (
	"net"
	"runtime"
	"sync"
	"testing"
	"time"
)

func (l *testLedger) dialTransport(index uint8) net.Conn {
	dialed, err := net.Dial("tcp", l.transports[index].config.Listener.Addr().String())
	if err != nil {
		l.t.Fatal(err)
	}
	l.t.Cleanup(func() { _ = dialed.Close() })
	return dialed
}

func TestSilentHandshakesBlockNoOther(t *testing.T) {
	ledger := newTestLedger(t)
	for range 2 * cap(ledger.transports[0].handshakes) {
		ledger.dialTransport(0)
	}
	ledger.sendFrame(1, 0, nil)
	ledger.requireFrame(1, 0, nil)
	if count := ledger.transports[0].Counters.FailedHandshakes.Load(); count > 0 {
		t.Errorf("the frame arrived after %d silent handshakes had timed out, expected 0", count)
	}
}

// BenchmarkHandshakeBurst reports the longest delay of a frame on one thread, while that thread runs both sides of 200 handshakes.
func BenchmarkHandshakeBurst(b *testing.B) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	ledger := newTestTransports(b, true)
	ledger.sendFrame(2, 3, nil)
	ledger.requireFrame(2, 3, nil)
	go func() {
		for range ledger.disconnected {
		}
	}()
	var maxDelay time.Duration
	for b.Loop() {
		var handshakes sync.WaitGroup
		connections := make([]net.Conn, 200)
		for index := range connections {
			connections[index] = ledger.dialTransport(1)
		}
		for _, dialed := range connections {
			handshakes.Go(func() { _ = ledger.transports[0].getPeer(ledger.getID(1)).secureConnection(dialed) })
		}
		ended := make(chan struct{})
		go func() {
			handshakes.Wait()
			close(ended)
		}()
		for isRunning := true; isRunning; {
			start := time.Now()
			ledger.sendFrame(2, 3, nil)
			ledger.requireFrame(2, 3, nil)
			select {
			case <-ended:
				isRunning = false
			case <-time.After(time.Millisecond):
			}
			maxDelay = max(maxDelay, time.Since(start))
		}
	}
	b.ReportMetric(float64(maxDelay.Milliseconds()), "max-delay-ms")
}
