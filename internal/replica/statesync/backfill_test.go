package statesync

import (
	"fmt"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/storage"
)

// restartWithSegments gives the peers small segments, which they compact when their tasks run.
func (c *cluster) restartWithSegments() {
	for _, peer := range c.nodes[1:] {
		peer.directory.Kill()
		var err error
		peer.store, err = storage.Open(peer.directory, storage.Options{SegmentBytes: 1000 * int64(peer.index), CompactionBlocks: 1})
		c.requireNoError(err)
		peer.syncer = New(peer.index, peer.store, peer)
	}
}

func TestBackfillFromPeersWithDifferentForms(t *testing.T) {
	const lastHeight = 150
	for name, filter := range map[string]func(from uint8, message *Message) bool{
		"one_peer_down": func(from uint8, _ *Message) bool { return from != 1 },
		"two_peers_without_compact_messages": func(from uint8, message *Message) bool {
			return from == 0 || from == 3 || message.Kind < KindCompactEntriesRequest || message.Kind > KindCompactDigests
		},
		"lying_peer": func(from uint8, message *Message) bool {
			for index := 0; from == 1 && index < len(message.Entries); index++ {
				message.Entries[index].Block = []byte("forged")
			}
			return true
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1)
			c.filter = filter
			c.restartWithSegments()
			c.commitAndSnapshot(lastHeight)
			c.nodes[3].store.NextTask()()
			_, _, err := c.nodes[3].store.ReadBlock(1)
			if err == nil {
				t.Fatal("replica 3 has not compacted height 1")
			}
			c.runUntil(30*time.Second, func() bool {
				_, err := c.nodes[0].store.ReadEntry(1)
				return err == nil
			})
			for height := uint64(1); height <= lastHeight; height++ {
				block, err := c.nodes[0].store.ReadArchivedBlock(height)
				if string(block) != fmt.Sprint("block", height) {
					t.Fatalf("the block at height %d is %q with error %v", height, block, err)
				}
			}
		})
	}
}
