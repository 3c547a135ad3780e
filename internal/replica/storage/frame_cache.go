package storage

import (
	"bytes"
	"slices"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/tevora-clearing/tessera/internal/replica/compaction"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

type frameKey struct {
	archived *segment
	offset   uint32
}

// entryParts selects the fields of an archived entry that a read copies.
type entryParts uint8

const (
	partBlock  entryParts = 1 << iota
	partCommit            // the certified header, the events and the fingerprints
)

// frameCache keeps the latest decoded frames. Readers get copies, so that the memory of a frame
// can be reused. New memory for each frame made the heap of a replica with readers three times as large.
type frameCache struct {
	mutex  sync.Mutex
	frames *simplelru.LRU[frameKey, *compaction.DecodedFrame]
	// takenCount is the number of frames that are being decoded.
	takenCount int
}

func newFrameCache() *frameCache {
	frames, _ := simplelru.NewLRU[frameKey, *compaction.DecodedFrame](archiveCacheSize, nil) // The size is valid.
	return &frameCache{frames: frames}
}

func (c *frameCache) hasFrame(key frameKey) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.frames.Contains(key)
}

// findEntry returns the result of copyEntry for a cached frame.
func (c *frameCache) findEntry(key frameKey, height uint64, parts entryParts) (entry storagetypes.Entry, isCached bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	frame, isCached := c.frames.Get(key)
	if !isCached {
		return entry, false
	}
	return copyEntry(frame, height, parts), true
}

// decodeEntry adds a frame to the cache, and returns the result of copyEntry.
func (c *frameCache) decodeEntry(key frameKey, height uint64, parts entryParts, decode func(*compaction.DecodedFrame) error) (storagetypes.Entry, error) {
	frame := c.takeFrame()
	err := decode(frame)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.takenCount--
	if err != nil {
		return storagetypes.Entry{}, err
	}
	c.frames.Add(key, frame)
	return copyEntry(frame, height, parts), nil
}

// takeFrame returns a frame to decode into. A full cache gives up its least recently used one.
func (c *frameCache) takeFrame() *compaction.DecodedFrame {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.takenCount++
	if c.frames.Len() <= max(archiveCacheSize-c.takenCount, 0) {
		return new(compaction.DecodedFrame)
	}
	_, frame, _ := c.frames.RemoveOldest()
	return frame
}

// copyEntry returns the zero Entry if frame lacks height.
func copyEntry(frame *compaction.DecodedFrame, height uint64, parts entryParts) storagetypes.Entry {
	index := slices.IndexFunc(frame.Entries, func(entry storagetypes.Entry) bool { return entry.Height == height })
	if index < 0 {
		return storagetypes.Entry{}
	}
	source := &frame.Entries[index]
	entry := storagetypes.Entry{Height: height, Time: source.Time, IsCompact: true}
	if parts&partBlock != 0 {
		entry.Block = bytes.Clone(source.Block)
	}
	if parts&partCommit != 0 {
		entry.CertifiedHeader, entry.Events, entry.ProofOutlines = bytes.Clone(source.CertifiedHeader), bytes.Clone(source.Events), bytes.Clone(source.ProofOutlines)
	}
	return entry
}
