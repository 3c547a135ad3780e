package statesync

import (
	"bytes"
	"testing"
	"time"
)

func TestSlowSourceIsReplaced(t *testing.T) {
	const lastHeight = 8 * maxEntriesPerFetch
	c := newCluster(t, 1)
	c.filter = func(from uint8, message *Message) bool {
		isDelayed := from == 1 && message.Kind == KindEntries
		if isDelayed {
			c.scheduleEvent(minRequestTimeout*9/10, func() {
				c.nodes[0].syncer.HandleMessage(c.now, from, message.AppendTo(nil))
				c.nodes[0].advanceSyncer()
			})
		}
		return !isDelayed
	}
	c.commitAndSnapshot(lastHeight)
	c.requireRebuilt(3*time.Second, lastHeight)
}

// sendSurplusDigests claims more entries than any response has, and starts a fragmented response that never ends.
func sendSurplusDigests(message *Message) {
	switch message.Kind {
	case KindDigests, KindCompactDigests:
		message.Digests = make([][32]byte, maxEntriesPerFetch)
	case KindEntries, KindCompactEntries:
		*message = Message{Kind: KindFragment, Height: uint64(message.Kind), Digests: [][32]byte{{1}}, Count: 2}
	default:
	}
}

// commitLargeBlocks adds blocks that fill responseCount responses, and returns the last height.
func (c *cluster) commitLargeBlocks(responseCount int) (height uint64) {
	const blocksPerResponse = 16
	for _, peer := range c.nodes[1:] {
		for range responseCount * blocksPerResponse {
			height = peer.store.CommittedHeight() + 1
			peer.store.AppendBlock(height, make([]byte, entryBytesPerFetch/blocksPerResponse), nil)
			peer.store.AppendCommit(height, int64(height), []byte("signed"), nil, nil)
		}
	}
	c.commitAndSnapshot(height)
	return height
}

func TestSurplusDigestsDoNotReplaceHonestSource(t *testing.T) {
	c := newCluster(t, 1)
	c.filter = func(from uint8, message *Message) bool {
		if from == 1 {
			sendSurplusDigests(message)
		}
		return true
	}
	c.requireRebuilt(2*maxRequestTimeout, c.commitLargeBlocks(8))
}

func TestEarlyShortDigestsDoNotShortenRounds(t *testing.T) {
	const responseCount = 4
	c, roundCount := newCluster(t, 1), 0
	c.filter = func(from uint8, message *Message) bool {
		switch {
		case message.Kind == KindEntriesRequest:
			roundCount++
		case from == 1:
			message.Entries, message.Digests = nil, message.Digests[:min(len(message.Digests), 1)]
		case message.Kind == KindDigests:
			c.scheduleEvent(50*time.Millisecond, func() {
				c.nodes[0].syncer.HandleMessage(c.now, from, message.AppendTo(nil))
				c.nodes[0].advanceSyncer()
			})
			return false
		}
		return true
	}
	c.requireRebuilt(10*time.Minute, c.commitLargeBlocks(responseCount))
	if roundCount > 2*responseCount {
		t.Fatalf("round count is %d, expected at most %d", roundCount, 2*responseCount)
	}
}

func TestPaddingOfResponsesIsNotRetained(t *testing.T) {
	c := newCluster(t, 1)
	syncer := c.nodes[0].syncer
	var frames [][]byte
	c.filter = func(from uint8, message *Message) bool {
		isRecorded := message.Kind == KindEntries || message.Kind == KindChunk
		if isRecorded {
			c.scheduleEvent(0, func() {
				frames = append(frames, message.AppendTo(nil))
				syncer.HandleMessage(c.now, from, frames[len(frames)-1])
				c.nodes[0].advanceSyncer()
			})
		}
		return !isRecorded
	}
	// Bytes that alias a frame keep all of it in memory.
	requireNoAlias := func(name string, kept []byte) {
		expected := bytes.Clone(kept)
		for _, frame := range frames {
			clear(frame)
		}
		if !bytes.Equal(kept, expected) {
			t.Fatalf("the kept %s aliases its frame", name)
		}
	}
	c.runUntil(time.Minute, func() bool { return syncer.fetcher.download != nil && syncer.fetcher.download.chunks[0] != nil })
	requireNoAlias("chunk", syncer.fetcher.download.chunks[0])
	c.runUntil(time.Minute, func() bool { return len(syncer.backfill.verified) > 0 })
	requireNoAlias("entry", syncer.backfill.verified[0].Block)
}
