package storage

import (
	"fmt"
	"slices"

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

type frameKey struct {
	archived *segment
	offset   uint32
}

type archiveCache struct {
	tables      *lru.Cache[*segment, record]
	frames      *lru.Cache[frameKey, []storagetypes.Entry]
	decodeSlots chan struct{}
}

func newArchiveCache() archiveCache {
	// New fails only for a size below 1.
	tables, _ := lru.New[*segment, record](archiveCacheSize)
	frames, _ := lru.New[frameKey, []storagetypes.Entry](archiveCacheSize)
	return archiveCache{tables, frames, make(chan struct{}, maxConcurrentDecodes)}
}

func (s *Store) readArchivedEntry(view segmentView, height uint64) (storagetypes.Entry, error) {
	table, err := s.readFrameTable(view)
	if err != nil {
		return storagetypes.Entry{}, err
	}
	for frames := codec.NewReader(table.fields[0]); frames.Len() > 0; {
		lowestHeight, location := frames.ReadUint64(), readExtent(&frames)
		if lowestHeight > height {
			continue
		}
		entries, err := s.readFrame(view, location)
		if err != nil {
			return storagetypes.Entry{}, err
		}
		index := slices.IndexFunc(entries, func(entry storagetypes.Entry) bool { return entry.Height == height })
		if index >= 0 {
			return entries[index], nil
		}
		break
	}
	return storagetypes.Entry{}, fmt.Errorf("%w: %s has no frame with height %d", ErrCorrupt, view.archiveName, height)
}

func (s *Store) readFrame(view segmentView, location extent) ([]storagetypes.Entry, error) {
	key := frameKey{view.original, location.offset}
	entries, isCached := s.archiveCache.frames.Get(key)
	if isCached {
		return entries, nil
	}
	s.archiveCache.decodeSlots <- struct{}{}
	defer func() { <-s.archiveCache.decodeSlots }()
	frame, err := s.readArchiveRecord(view, location, recordFrame)
	if err != nil {
		return nil, err
	}
	entries, err = compaction.DecodeFrame(frame.fields[0])
	if err != nil {
		return nil, fmt.Errorf("decode %s at offset %d: %w", view.archiveName, location.offset, err)
	}
	s.archiveCache.frames.Add(key, entries)
	return entries, nil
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
	table, err = s.readArchiveRecord(view, readExtent(new(codec.NewReader(trailer))), recordFrameTable)
	if err == nil {
		s.archiveCache.tables.Add(view.original, table)
	}
	return table, err
}

func (s *Store) readArchiveRecord(view segmentView, location extent, kind recordKind) (record, error) {
	// The trailer has no checksum, so its size may be anything.
	data, err := readFileRange(s.volumes, view.archiveName, 0, int64(location.offset), int(min(int64(location.size), view.sizeBytes)))
	if err != nil {
		return record{}, err
	}
	r, _, valid := parseRecord(data, view.salt, location.offset)
	if !valid || r.kind != kind {
		return record{}, fmt.Errorf("%w: invalid record in %s at offset %d", ErrCorrupt, view.archiveName, location.offset)
	}
	return r, nil
}
