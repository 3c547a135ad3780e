package statesync

import (
	"fmt"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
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

func TestHistoryIsCopyingUntilPeersDenyHavingIt(t *testing.T) {
	for name, test := range map[string]struct{ isSilent, ignoresCompactForm bool }{
		"silent_peers": {isSilent: true}, "pruned_peers": {}, "pruned_peers_without_compact_messages": {ignoresCompactForm: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1)
			isServing := false
			c.filter = func(from uint8, message *Message) bool {
				isCompact := message.Kind == KindCompactEntries || message.Kind == KindCompactDigests
				if isServing || from == 3 || !isCompact && message.Kind != KindEntries && message.Kind != KindDigests {
					return true
				}
				message.Entries, message.Digests = nil, nil
				return !test.isSilent && (!isCompact || !test.ignoresCompactForm)
			}
			c.commitAndSnapshot(20)
			syncer := c.nodes[0].syncer
			c.runUntil(time.Minute, func() bool { return syncer.backfill.timeout == maxRequestTimeout })
			height, isCopying := syncer.GetMissingHistory()
			if height == 0 || isCopying != test.isSilent {
				t.Fatalf("missing height is %d and isCopying is %t, expected a positive height and %t", height, isCopying, test.isSilent)
			}
			isServing = true
			c.runUntil(2*time.Minute, func() bool {
				height, isCopying = syncer.GetMissingHistory()
				return height == 0 && !isCopying
			})
		})
	}
}

// unavailableStore has its old blocks in object storage that is down.
type unavailableStore struct{ *storage.Store }

func (unavailableStore) ReadEntry(uint64) (storagetypes.Entry, error) {
	return storagetypes.Entry{}, storagetypes.ErrUnavailable
}

func TestPeersWithFailingBucketsDoNotDenyHavingTheHistory(t *testing.T) {
	c := newCluster(t, 1)
	for _, peer := range c.nodes[1:] {
		peer.syncer = New(peer.index, unavailableStore{peer.store}, peer)
	}
	c.commitAndSnapshot(20)
	syncer := c.nodes[0].syncer
	c.runUntil(time.Minute, func() bool { return syncer.backfill.timeout == maxRequestTimeout })
	if height, isCopying := syncer.GetMissingHistory(); height == 0 || !isCopying {
		t.Fatalf("missing height is %d and isCopying is %t, expected a positive height and true", height, isCopying)
	}
}
