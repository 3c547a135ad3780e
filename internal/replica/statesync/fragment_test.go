package statesync

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/transport"
)

func TestEntryAboveFrameLimitIsTransferred(t *testing.T) {
	events := make([]byte, transport.MaxFrameBytes)
	for name, snapshotHeight := range map[string]uint64{"description": 41, "history": 42} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1)
			for _, peer := range c.nodes[2:] {
				peer.store.AppendBlock(41, []byte("block"), nil)
				peer.store.AppendCommit(41, 41, []byte("signed"), events, nil)
			}
			c.commitAndSnapshot(snapshotHeight)
			messageCount := 0
			c.filter = func(from uint8, message *Message) bool {
				messageCount++
				return from != 1 && messageCount%37 != 0 && len(message.AppendTo(nil)) < transport.MaxFrameBytes
			}
			c.requireRebuilt(time.Minute, snapshotHeight)
		})
	}
}

func TestTargetWithoutProgressIsAbandoned(t *testing.T) {
	for _, droppedKind := range []Kind{KindDescription, KindChunk} {
		c := newCluster(t, 1)
		c.filter = func(_ uint8, message *Message) bool { return message.Kind != droppedKind || message.Height != 40 }
		c.runUntil(5*time.Second, func() bool { return false })
		c.commitAndSnapshot(50)
		c.requireRebuilt(3*time.Minute, 50)
	}
}

func TestOnePeerCannotFillMemoryWithFragments(t *testing.T) {
	c := newCluster(t, 1)
	syncer, data := c.nodes[0].syncer, make([]byte, fragmentBytes)
	sendFragments := func(count uint32) int {
		for index := range uint32(3) {
			fragment := Message{Kind: KindFragment, Height: uint64(KindEntries), Digests: [][32]byte{{1}}, Index: index, Count: count, Data: data}
			syncer.HandleMessage(0, 1, fragment.AppendTo(nil))
		}
		return len(syncer.findExchange(1, KindEntries).incoming.encoded)
	}
	if sizeBytes := sendFragments(4); sizeBytes != 0 {
		t.Errorf("%d bytes are kept without a request, expected 0", sizeBytes)
	}
	syncer.sendRequest(1, &Message{Kind: KindEntriesRequest})
	if sizeBytes := sendFragments(maxUnattestedFragments + 1); sizeBytes != fragmentBytes {
		t.Errorf("%d bytes of an oversized response are kept, expected %d", sizeBytes, fragmentBytes)
	}
}
