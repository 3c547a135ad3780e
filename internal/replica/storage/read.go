package storage

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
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

var errCompacted = fmt.Errorf("%w as a whole block", ErrPruned)

// errReplaced reports a read of a file that a compaction, a repair or pruning has removed meanwhile.
var errReplaced = errors.New("the file was replaced during the read")

// maxReadAttempts bounds the repetitions of a read after errReplaced.
const maxReadAttempts = 8

func retryRead[T any](read func() (T, error)) (result T, err error) {
	for range maxReadAttempts {
		result, err = read()
		if !errors.Is(err, errReplaced) {
			break
		}
	}
	return result, err
}

// ReadBlock returns the whole block at height, committed or not, and its lock. It fails
// with ErrPruned for a compacted block. The caller must not modify them. It is concurrent.
func (s *Store) ReadBlock(height uint64) (block, lock []byte, err error) {
	r, err := s.readRecord(height, recordBlock)
	return r.fields[0], r.fields[1], err
}

// ReadArchivedBlock returns the Block of ReadEntry, which may be compact. It is concurrent.
func (s *Store) ReadArchivedBlock(height uint64) ([]byte, error) {
	block, _, err := s.ReadBlock(height)
	if errors.Is(err, ErrPruned) {
		entry, err := s.readEntryParts(height, partBlock)
		return entry.Block, err
	}
	return block, err
}

// ReadCommit returns what AppendCommit stored at height. The caller must not
// modify it. It is concurrent.
func (s *Store) ReadCommit(height uint64) (certifiedHeader, events []byte, err error) {
	r, err := s.readRecord(height, recordCommit)
	if errors.Is(err, ErrPruned) {
		entry, err := s.readEntryParts(height, partCommit)
		return entry.CertifiedHeader, entry.Events, err
	}
	return r.fields[0], r.fields[1], err
}

// ReadEntry returns the entry at a committed height, in the form in which it is
// stored. The caller must not modify it. It is concurrent.
func (s *Store) ReadEntry(height uint64) (storagetypes.Entry, error) {
	return s.readEntryParts(height, partBlock|partCommit)
}

// readEntryParts is ReadEntry, but may omit the fields outside parts.
func (s *Store) readEntryParts(height uint64, parts entryParts) (storagetypes.Entry, error) {
	entry, err := s.readLocalEntry(height, parts)
	if errors.Is(err, ErrPruned) && s.options.Remote != nil {
		return s.options.Remote.ReadEntry(height)
	}
	return entry, err
}

func (s *Store) readLocalEntry(height uint64, parts entryParts) (storagetypes.Entry, error) {
	return retryRead(func() (storagetypes.Entry, error) {
		commit, view, err := s.readLogRecord(height, recordCommit)
		if errors.Is(err, errCompacted) {
			entry, err := s.readArchivedEntry(view, height, parts)
			return entry, s.classifyReadError(view.original, err)
		}
		if err != nil {
			return storagetypes.Entry{}, err
		}
		block, _, err := s.readLogRecord(height, recordBlock)
		if errors.Is(err, errCompacted) {
			err = errReplaced
		}
		return buildEntry(block.fields[0], commit), err
	})
}

// findSegment returns the segment for height, or nil. It requires the mutex.
func (s *Store) findSegment(height uint64) *segment {
	if height >= s.active.firstHeight {
		return s.active
	}
	index := searchSegments(s.closedSegments, height)
	if index == len(s.closedSegments) || s.closedSegments[index].firstHeight > height {
		return nil
	}
	return s.closedSegments[index]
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
	if found.isArchived() {
		return view, location, nil, fmt.Errorf("%w: height %d", errCompacted, height)
	}
	if height >= view.endHeight() {
		location = s.uncommitted.findBlock(height).location
		if location.size == 0 || kind != recordBlock {
			return view, location, nil, fmt.Errorf("%w: height is %d, committed height is %d", ErrNotFound, height, view.endHeight()-1)
		}
	} else if view.memoryIndex != nil {
		location = view.memoryIndex.locations[height-view.firstHeight].selectExtent(kind)
	}
	if found == s.active {
		view.sizeBytes = s.output.writtenBytes
		if location.end() > view.sizeBytes {
			data = bytes.Clone(s.output.getUnwritten(location))
		}
	}
	return view, location, data, nil
}

func (s *Store) readRecord(height uint64, kind recordKind) (record, error) {
	return retryRead(func() (record, error) {
		r, _, err := s.readLogRecord(height, kind)
		return r, err
	})
}

func (s *Store) readLogRecord(height uint64, kind recordKind) (record, segmentView, error) {
	recent, isRecent := s.findRecentRecord(height, kind)
	if isRecent {
		return recent, segmentView{}, nil
	}
	view, location, data, err := s.locateRecord(height, kind)
	if err != nil {
		return record{}, view, err
	}
	if view.fileIndex != nil {
		locations, err := view.fileIndex.readLocation(s.directory, int(height-view.firstHeight))
		if err != nil {
			return record{}, view, s.classifyReadError(view.original, err)
		}
		location = locations.selectExtent(kind)
	}
	if data == nil {
		data, err = s.readExtent(view, location)
		if err != nil {
			return record{}, view, s.classifyReadError(view.original, err)
		}
	}
	r, err := view.parseExpectedRecord(data, location, height, kind)
	return r, view, s.classifyReadError(view.original, err)
}

// parseExpectedRecord decodes the record at the start of data, which was read at location.
func (v *segmentView) parseExpectedRecord(data []byte, location extent, height uint64, kind recordKind) (record, error) {
	r, _, valid := parseRecord(data, v.salt, location.offset)
	if valid {
		r, valid = decompressRecord(r)
	}
	if !valid || r.kind != kind || r.height != height {
		return record{}, fmt.Errorf("%w: invalid record for height %d in %s at offset %d", ErrCorrupt, height, v.logName(), location.offset)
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

// classifyReadError distinguishes a race with the removal of source from damage, and
// schedules a repair for the latter.
func (s *Store) classifyReadError(source *segment, err error) error {
	if !isDamage(err) {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.findSegment(source.firstHeight) != source {
		return fmt.Errorf("%w: its first height was %d", errReplaced, source.firstHeight)
	}
	s.scheduleRepair(source)
	return wrapAsCorrupt(err)
}
