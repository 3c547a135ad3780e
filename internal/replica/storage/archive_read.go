package storage

import (
	"fmt"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/compaction"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

// archiveCacheSize is the number of decoded frames, and of frame tables, that stay in
// memory. That many concurrent scans decode each frame only once.
const archiveCacheSize = 4

// maxConcurrentDecodes bounds the memory and the cores that readers of the archive take.
const maxConcurrentDecodes = 2

type archiveCache struct {
	tables      *lru.Cache[*segment, record]
	frames      *frameCache
	decodeSlots chan struct{}
}

func newArchiveCache() archiveCache {
	tables, _ := lru.New[*segment, record](archiveCacheSize) // The size is valid.
	return archiveCache{tables, newFrameCache(), make(chan struct{}, maxConcurrentDecodes)}
}

// decodeBuffers is the temporary memory of one decode.
type decodeBuffers struct {
	input   readBuffer
	decoder compaction.FrameDecoder
}

var decodeBufferPool = sync.Pool{New: func() any { return new(decodeBuffers) }}

func (s *Store) readArchivedEntry(view segmentView, height uint64, parts entryParts) (storagetypes.Entry, error) {
	table, err := s.readFrameTable(view)
	if err != nil {
		return storagetypes.Entry{}, err
	}
	location, isFound := findFrame(table, height)
	if isFound {
		entry, err := s.readFrameEntry(view, location, height, parts)
		if err != nil || entry.Height == height {
			return entry, err
		}
	}
	return storagetypes.Entry{}, fmt.Errorf("%w: %s has no frame with height %d", ErrCorrupt, view.archiveName, height)
}

func findFrame(table record, height uint64) (location extent, isFound bool) {
	for frames := codec.NewReader(table.fields[0]); frames.Len() > 0; {
		lowestHeight, location := frames.ReadUint64(), readExtent(&frames)
		if lowestHeight <= height {
			return location, true
		}
	}
	return extent{}, false
}

// NeedsDecode reports whether a read of the block at height would now decode a frame. It is concurrent.
func (s *Store) NeedsDecode(height uint64) bool {
	archived := s.findArchiveFile(height)
	if archived == nil {
		return s.options.Remote != nil && !s.HasLocalBlock(height) && s.options.Remote.NeedsDecode(height)
	}
	table, _ := s.archiveCache.tables.Peek(archived)
	location, isFound := findFrame(table, height)
	return !isFound || !s.archiveCache.frames.hasFrame(frameKey{archived, location.offset})
}

// readFrameEntry returns the result of copyEntry for the frame at location.
func (s *Store) readFrameEntry(view segmentView, location extent, height uint64, parts entryParts) (storagetypes.Entry, error) {
	frames, key := s.archiveCache.frames, frameKey{view.original, location.offset}
	entry, isCached := frames.findEntry(key, height, parts)
	if isCached {
		return entry, nil
	}
	s.archiveCache.decodeSlots <- struct{}{}
	defer func() { <-s.archiveCache.decodeSlots }()
	entry, isCached = frames.findEntry(key, height, parts) // Another reader may have decoded it during the wait.
	if isCached {
		return entry, nil
	}
	buffers := decodeBufferPool.Get().(*decodeBuffers)
	defer decodeBufferPool.Put(buffers)
	frame, err := s.readArchiveRecord(&buffers.input, view, location, recordFrame)
	if err != nil {
		return entry, err
	}
	entry, err = frames.decodeEntry(key, height, parts, func(decoded *compaction.DecodedFrame) error {
		return buffers.decoder.DecodeInto(decoded, frame.fields[0])
	})
	if err != nil {
		return entry, fmt.Errorf("decode %s at offset %d: %w", view.archiveName, location.offset, err)
	}
	return entry, nil
}

func (s *Store) readFrameTable(view segmentView) (record, error) {
	table, isCached := s.archiveCache.tables.Get(view.original)
	if isCached {
		return table, nil
	}
	trailer, err := readFileRange(s.volumes, view.archiveName, 0, view.sizeBytes-archiveTrailerBytes, archiveTrailerBytes)
	if err != nil {
		return table, err
	}
	table, err = s.readArchiveRecord(new(readBuffer), view, readExtent(new(codec.NewReader(trailer))), recordFrameTable)
	if err == nil {
		s.archiveCache.tables.Add(view.original, table)
	}
	return table, err
}

// readArchiveRecord returns a record that aliases buffer.
func (s *Store) readArchiveRecord(buffer *readBuffer, view segmentView, location extent, kind recordKind) (record, error) {
	// The trailer has no checksum, so its size may be anything.
	data, err := buffer.readFileRange(s.volumes, view.archiveName, 0, int64(location.offset), int(min(int64(location.size), view.sizeBytes)))
	if err != nil {
		return record{}, err
	}
	r, _, valid := parseRecord(data, view.salt, location.offset)
	if !valid || r.kind != kind {
		return record{}, fmt.Errorf("%w: invalid record in %s at offset %d", ErrCorrupt, view.archiveName, location.offset)
	}
	return r, nil
}
