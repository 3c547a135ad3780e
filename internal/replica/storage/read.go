package storage

import (
	"bytes"
	"fmt"
	"sort"
)

// readAheadBytes is the least size of a log read, so that a replay of small
// blocks does not wait for the disk once per record.
const readAheadBytes = 64 << 10

// readWindow is an immutable copy of part of a segment.
type readWindow struct {
	salt   uint64
	offset int64
	data   []byte
}

// segmentView is a copy of a segment's description, for use without the mutex.
type segmentView struct {
	segment
	original *segment
}

// newSegmentView requires the mutex.
func newSegmentView(original *segment) segmentView {
	view := segmentView{*original, original}
	if original.memoryIndex != nil {
		view.memoryIndex = new(*original.memoryIndex)
	}
	return view
}

// ReadBlock returns the block at height, committed or not, and its lock. The
// caller must not modify them. It is concurrent.
func (s *Store) ReadBlock(height uint64) (block, lock []byte, err error) {
	r, err := s.readRecord(height, recordBlock)
	return r.fields[0], r.fields[1], err
}

// ReadCommit returns what AppendCommit stored at height. The caller must not
// modify it. It is concurrent.
func (s *Store) ReadCommit(height uint64) (certifiedHeader, events []byte, err error) {
	r, err := s.readRecord(height, recordCommit)
	return r.fields[0], r.fields[1], err
}

// findSegment returns the segment for height, or nil. It requires the mutex.
func (s *Store) findSegment(height uint64) *segment {
	if height >= s.active.firstHeight {
		return s.active
	}
	index := s.searchClosedSegments(height)
	if index == len(s.closedSegments) || s.closedSegments[index].firstHeight > height {
		return nil
	}
	return s.closedSegments[index]
}

// searchClosedSegments returns the index of the first one that ends above height.
func (s *Store) searchClosedSegments(height uint64) int {
	return sort.Search(len(s.closedSegments), func(index int) bool { return s.closedSegments[index].endHeight() > height })
}

func (l commitLocation) selectExtent(kind recordKind) extent {
	if kind == recordBlock {
		return l.block
	}
	return l.commit
}

// locateRecord returns the segment of a record, its location unless that is in
// an index file, and its bytes if they are not written yet.
func (s *Store) locateRecord(height uint64, kind recordKind) (view segmentView, location extent, data []byte, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	found := s.findSegment(height)
	if found == nil {
		return view, location, nil, fmt.Errorf("%w: height %d", ErrPruned, height)
	}
	view = newSegmentView(found)
	if height >= view.endHeight() {
		location = s.pendingBlocks[height]
		if location.size == 0 || kind != recordBlock {
			return view, location, nil, fmt.Errorf("%w: height is %d, committed height is %d", ErrNotFound, height, view.endHeight()-1)
		}
	} else if view.memoryIndex != nil {
		location = view.memoryIndex.locations[height-view.firstHeight].selectExtent(kind)
	}
	if found == s.active {
		view.sizeBytes = s.output.writtenBytes
		if location.end() > view.sizeBytes {
			data = bytes.Clone(s.output.buffer[int64(location.offset)-s.output.bufferOffset:][:location.size])
		}
	}
	return view, location, data, nil
}

func (s *Store) readRecord(height uint64, kind recordKind) (record, error) {
	view, location, data, err := s.locateRecord(height, kind)
	if err != nil {
		return record{}, err
	}
	if view.fileIndex != nil {
		locations, err := view.fileIndex.readLocation(s.directory, int(height-view.firstHeight))
		if err != nil {
			return record{}, s.classifyReadError(view, err)
		}
		location = locations.selectExtent(kind)
	}
	if data == nil {
		data, err = s.readExtent(view, location)
		if err != nil {
			return record{}, s.classifyReadError(view, err)
		}
	}
	r, _, valid := parseRecord(data, view.salt, location.offset)
	if !valid || r.kind != kind || r.height != height {
		return record{}, s.classifyReadError(view, fmt.Errorf("%w: invalid record for height %d in %s at offset %d",
			ErrCorrupt, height, view.logName(), location.offset))
	}
	return r, nil
}

func (s *Store) readExtent(view segmentView, location extent) ([]byte, error) {
	offset := int64(location.offset)
	if cached := s.readCache.Load(); cached != nil && cached.salt == view.salt &&
		cached.offset <= offset && location.end() <= cached.offset+int64(len(cached.data)) {
		return cached.data[offset-cached.offset:], nil
	}
	size := max(int64(location.size), min(readAheadBytes, view.sizeBytes-offset))
	data, err := readFileRange(s.directory, view.logName(), ModeDirect, offset, int(size))
	if err == nil && size <= readAheadBytes {
		s.readCache.Store(&readWindow{view.salt, offset, data})
	}
	return data, err
}

// classifyReadError distinguishes a race with pruning from damage, and schedules
// a rescan for the latter.
func (s *Store) classifyReadError(view segmentView, err error) error {
	if !isDamage(err) {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.findSegment(view.firstHeight) != view.original {
		return fmt.Errorf("%w: %s was removed", ErrPruned, view.logName())
	}
	view.original.needsRescan, s.mayHaveTask = true, true
	return wrapAsCorrupt(err)
}
