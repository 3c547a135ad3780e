package transport

import (
	"bytes"
	"os"
	"testing"
	"time"
)

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("expected within %s that %s", testTimeout, description)
		}
	}
}

// connectToFirst connects senders to transport 0, and returns its Poller.
func connectToFirst(t *testing.T, senders ...uint8) (*testLedger, *Poller) {
	ledger := newTestTransports(t, true)
	for _, sender := range senders {
		ledger.sendFrame(sender, 0, nil)
		ledger.requireFrame(sender, 0, nil)
	}
	return ledger, ledger.transports[0].RemoteReads
}

func TestDeferredFrameIsReadOnlyWhenReleased(t *testing.T) {
	ledger, poller := connectToFirst(t, 1)
	counter := &ledger.transports[0].Counters.ReceivedFrames
	for index, release := range []func(){poller.CollectFrames, poller.CollectFrames, func() { poller.SetDeferred(false) }} {
		poller.SetDeferred(true)
		time.Sleep(20 * time.Millisecond) // A pass over the sockets may be running.
		previousCount, frame := counter.Load(), bytes.Repeat([]byte{byte(index)}, 2500)
		ledger.sendFrame(1, 0, frame)
		time.Sleep(20 * time.Millisecond)
		if counter.Load() != previousCount {
			t.Fatal("the frame was read before its release")
		}
		waitUntil(t, "the frame is read", func() bool {
			release()
			return counter.Load() > previousCount
		})
		ledger.requireFrame(1, 0, frame)
	}
	ledger.sendFrame(1, 0, nil)
	ledger.requireFrame(1, 0, nil)
}

func TestBulkTransferIsNotLimitedByCollections(t *testing.T) {
	ledger, poller := connectToFirst(t, 1)
	poller.SetDeferred(true)
	frame := make([]byte, 8<<20)
	ledger.sendFrame(1, 0, frame)
	waitUntil(t, "a collection finds the bulk transfer", func() bool {
		poller.CollectFrames()
		return poller.getIsWatched()
	})
	ledger.requireFrame(1, 0, frame)
}

func TestFloodOfSmallFramesDelaysNoOtherConnection(t *testing.T) {
	const floodCount, queueCount = 100_000, maxPolledBytes / polledFrameOverheadBytes
	ledger, poller := connectToFirst(t, 1, 2)
	for range floodCount {
		ledger.sendFrame(1, 0, nil)
	}
	waitUntil(t, "the full queue stops the reads", func() bool { return !poller.getIsWatched() })
	ledger.sendFrame(2, 0, nil)
	waitUntil(t, "the other frame is sent", func() bool { return ledger.transports[2].Counters.SentFrames.Load() == 2 })
	time.Sleep(20 * time.Millisecond)
	for index := range floodCount + 1 {
		select {
		case frame := <-ledger.received[0]:
			if frame.from.Index == 2 && index > 4*queueCount {
				t.Fatalf("%d frames of the flood preceded the other frame, expected at most %d", index, 4*queueCount)
			}
		case <-time.After(testTimeout):
			t.Fatalf("%d frames arrived, expected %d", index, floodCount+1)
		}
	}
}

func TestCloseReleasesAllDescriptors(t *testing.T) {
	countDescriptors := func() int {
		entries, err := os.ReadDir("/proc/self/fd")
		if err != nil {
			t.Fatal(err)
		}
		return len(entries)
	}
	initialCount := countDescriptors()
	ledger, _ := connectToFirst(t, 1, 2, 3)
	for range 64 {
		ledger.sendFrame(1, 0, make([]byte, 1<<20)) // Nothing takes the frames, so a write blocks.
	}
	for _, index := range []int{1, 0, 2, 3} {
		_ = ledger.transports[index].Close()
	}
	waitUntil(t, "all descriptors are closed", func() bool { return countDescriptors() <= initialCount })
}
