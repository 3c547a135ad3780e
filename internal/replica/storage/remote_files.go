package storage

import (
	"math"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/compaction"
)

// ArchiveFile describes an archive file by its name.
type ArchiveFile struct {
	Name string
	HeightRange
	FirstTime, LastTime, SizeBytes int64
}

// ParseArchiveFile reports false for the name of any other file.
func ParseArchiveFile(name string) (file ArchiveFile, isValid bool) {
	archived := parseArchiveName(name)
	if archived == nil {
		return file, false
	}
	return ArchiveFile{name, archived.getHeights(), archived.firstTime, archived.lastTime, archived.sizeBytes}, true
}

// LocalFile is an archive file of a Store. Its methods are concurrent, and fail if the file is removed meanwhile.
type LocalFile struct {
	ArchiveFile
	// UsedHeights are those that the Store reads from this file. Later ones are in another file too.
	UsedHeights HeightRange

	store *Store
	view  segmentView
}

// newLocalFile requires the mutex.
func (s *Store) newLocalFile(archived *segment) LocalFile {
	file, _ := ParseArchiveFile(archived.archiveName)
	return LocalFile{file, archived.getHeights(), s, newSegmentView(archived)}
}

// iterateArchiveFiles yields the undamaged archive files with one of heights. It requires the mutex.
func (s *Store) iterateArchiveFiles(heights HeightSet, yield func(*segment) bool) {
	var previous *segment
	for _, limits := range heights {
		for _, closed := range s.closedSegments[searchSegments(s.closedSegments, limits.FirstHeight):] {
			if closed.firstHeight >= limits.EndHeight {
				break
			}
			if closed != previous && closed.isArchived() && !closed.needsRescan && !yield(closed) {
				return
			}
			previous = closed
		}
	}
}

// iterateUploadBacklog yields the archive files with a block that object storage lacks. It requires the mutex.
func (s *Store) iterateUploadBacklog(yield func(*segment) bool) {
	s.iterateArchiveFiles(HeightSet{{1, math.MaxUint64}}.Subtract(s.remote.Intact...), yield)
}

// ListUploadBacklog returns the first limit archive files with a block that object storage lacks. It is concurrent.
func (s *Store) ListUploadBacklog(limit int) (files []LocalFile) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for archived := range s.iterateUploadBacklog {
		files = append(files, s.newLocalFile(archived))
		if len(files) == limit {
			break
		}
	}
	return files
}

// SumUploadBacklog returns the size of all files of ListUploadBacklog. It is concurrent.
func (s *Store) SumUploadBacklog() (sizeBytes int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for archived := range s.iterateUploadBacklog {
		sizeBytes += archived.sizeBytes
	}
	return sizeBytes
}

// FindEvictableFile returns the oldest archive file whose blocks and postings
// object storage has, if the retention size would prune it. It is concurrent.
func (s *Store) FindEvictableFile() (file LocalFile, isFound bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.iterateArchiveFiles(s.remote.Indexed, func(archived *segment) bool {
		isFound = s.isEvictable(archived)
		if isFound {
			file = s.newLocalFile(archived)
		}
		return !isFound && s.isPrunable(archived)
	})
	return file, isFound
}

// isEvictable keeps the blocks that the compaction of a lower segment will read. It requires the mutex.
func (s *Store) isEvictable(archived *segment) bool {
	index := searchSegments(s.logSegments, compaction.GetWindowStart(archived.firstHeight))
	isInWindow := index < len(s.logSegments) && s.logSegments[index].firstHeight < archived.firstHeight
	heights := archived.getHeights()
	return !isInWindow && s.isPrunable(archived) && s.remote.Intact.ContainsRange(heights) && s.remote.Indexed.ContainsRange(heights)
}

// Evict removes a result of FindEvictableFile, unless it is needed again. A failure stops the Store.
func (f LocalFile) Evict() error {
	s, archived := f.store, f.view.original
	s.archiveMutex.Lock()
	defer s.archiveMutex.Unlock()
	s.mutex.Lock()
	isEvicted := s.findSegment(archived.firstHeight) == archived && s.isEvictable(archived)
	if isEvicted {
		s.prunedHeight = max(s.prunedHeight, archived.endHeight())
	}
	s.mutex.Unlock()
	if !isEvicted {
		return nil
	}
	s.replaceClosedSegments([]*segment{archived})
	return s.recordError(s.removeSegmentFiles(archived))
}

// FindEvictableSegment returns the heights of the oldest file, if it is a log segment that object storage makes
// redundant and that cannot be compacted. An old directory has those: the rest of their window is never copied. It is concurrent.
func (s *Store) FindEvictableSegment() (heights HeightRange, isFound bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if oldest := s.findEvictableSegment(); oldest != nil {
		return oldest.getHeights(), true
	}
	return heights, false
}

// findEvictableSegment requires the mutex.
func (s *Store) findEvictableSegment() *segment {
	if len(s.closedSegments) == 0 {
		return nil
	}
	oldest := s.closedSegments[0]
	isRemote := s.remote.Intact.ContainsRange(oldest.getHeights()) && s.remote.Indexed.ContainsRange(oldest.getHeights())
	if !isRemote || oldest.isArchived() || oldest.isStoredRemotely || !s.isPrunable(oldest) || s.hasHeights(oldest.firstHeight, oldest.getWindowEnd()) {
		return nil
	}
	return oldest
}

// EvictSegment schedules the removal of a result of FindEvictableSegment, unless it is needed again. It is concurrent.
func (s *Store) EvictSegment(heights HeightRange) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if oldest := s.findEvictableSegment(); oldest != nil && oldest.getHeights() == heights {
		oldest.isStoredRemotely, s.mayHaveTask = true, true
	}
}

// Open opens the file for reading.
func (f LocalFile) Open() (File, error) {
	file, err := f.store.volumes.Open(f.Name, 0)
	return file, f.store.classifyReadError(f.view.original, err)
}

// VisitFrames verifies each frame's checksum, from the highest down, and passes visit its heights and
// its offset in the file. The frame is valid during that call. Damage schedules the file's repair.
func (f LocalFile) VisitFrames(visit func(heights HeightRange, offset int64, frame []byte)) error {
	table, err := f.store.readFrameTable(f.view)
	var buffer readBuffer
	for frames, endHeight := codec.NewReader(table.fields[0]), f.EndHeight; err == nil && frames.Len() > 0; {
		lowestHeight, location := frames.ReadUint64(), readExtent(&frames)
		var frame record
		frame, err = f.store.readArchiveRecord(&buffer, f.view, location, recordFrame)
		if err == nil {
			const emptyFieldBytes = 2 // They end the record.
			visit(HeightRange{lowestHeight, endHeight}, location.end()-emptyFieldBytes-int64(len(frame.fields[0])), frame.fields[0])
		}
		endHeight = lowestHeight
	}
	return f.store.classifyReadError(f.view.original, err)
}
