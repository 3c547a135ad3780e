package storage

import (
	"errors"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

// backwardReadBytes is the size of one read, unless an entry is larger. More would delay a sync of the log.
const backwardReadBytes = 1 << 20

// backwardReader reads the entries of closed log segments through one buffer. It is fast for descending heights.
type backwardReader struct {
	store     *Store
	buffer    *[]byte
	view      segmentView
	locations []commitLocation
	// window is the part of the segment from windowOffset on that is in buffer.
	window       []byte
	windowOffset int64
}

// readEntry returns an entry that is valid until the next call.
func (r *backwardReader) readEntry(height uint64) (storagetypes.Entry, error) {
	view, isClosedLog := r.store.findClosedLogSegment(height)
	if !isClosedLog {
		return r.store.ReadEntry(height)
	}
	entry, err := r.readLoggedEntry(view, height)
	return entry, r.store.classifyReadError(view.original, err)
}

func (s *Store) findClosedLogSegment(height uint64) (view segmentView, found bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	closed := s.findSegment(height)
	if closed == nil || closed == s.active || closed.isArchived() {
		return view, false
	}
	return newSegmentView(closed), true
}

func (r *backwardReader) readLoggedEntry(view segmentView, height uint64) (entry storagetypes.Entry, err error) {
	if view.original != r.view.original {
		locations, err := view.readLocations(r.store.directory)
		if err != nil {
			return entry, err
		}
		r.view, r.locations, r.window = view, locations, nil
	}
	location := r.locations[height-view.firstHeight]
	err = r.moveWindow(int64(location.block.offset), location.commit.end())
	if err != nil {
		return entry, err
	}
	block, blockErr := view.parseExpectedRecord(r.window[int64(location.block.offset)-r.windowOffset:], location.block, height, recordBlock)
	commit, commitErr := view.parseExpectedRecord(r.window[int64(location.commit.offset)-r.windowOffset:], location.commit, height, recordCommit)
	return buildEntry(block.fields[0], commit), errors.Join(blockErr, commitErr)
}

// moveWindow makes the window include the offsets from start to end.
func (r *backwardReader) moveWindow(start, end int64) error {
	if r.windowOffset <= start && end <= r.windowOffset+int64(len(r.window)) {
		return nil
	}
	file, err := r.store.directory.Open(r.view.logName(), ModeDirect)
	if err != nil {
		return err
	}
	r.windowOffset = min(start, max(end-backwardReadBytes, 0)) &^ (pageBytes - 1)
	size := roundUpToPage(int(end - r.windowOffset))
	if size > len(*r.buffer) {
		*r.buffer = allocateAligned(size + size/4)
	}
	r.window, err = readInto(file, r.windowOffset, (*r.buffer)[:size])
	if err == nil && r.windowOffset+int64(len(r.window)) < end {
		err = fmt.Errorf("%w: %s ends before offset %d", ErrCorrupt, r.view.logName(), end)
	}
	return errors.Join(err, file.Close())
}
