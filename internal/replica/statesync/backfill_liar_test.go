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
