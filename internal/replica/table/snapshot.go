package table

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/tevora-clearing/tessera/internal/common/codec"
)

// ChunkSize is the size of every snapshot chunk but the last, in bytes.
const ChunkSize = 1 << 20

// A snapshot is a stream of frames, cut into chunks without regard to them. A
// frame is a 4-byte size, a kind and a body. The first frame is the header; then
// come all pages in the header's order; then the spilled records in key order.
const (
	snapshotFormatVersion = 1

	frameHeader  = 0
	framePage    = 1
	frameSpilled = 2

	frameSizeBytes = 4
	maxFrameSize   = 32 << 20
)

// ErrSnapshotReleased is returned when a Snapshot is used after its release.
var ErrSnapshotReleased = errors.New("snapshot is already released")

// Snapshot is the committed contents of a Store at one time. It may be used from
// any goroutine while the store changes.
type Snapshot struct {
	isConsumed    atomic.Bool
	sizeBytes     int64
	header        []byte
	headerIndexes []int           // by table ID
	captures      [][]pageCapture // by slab
	memory        *arena
	namespace     uint32
	scanSpilled   func(start, end []byte, visit func(key, value []byte) bool) error
	releaseView   func()
}

// Snapshot captures the store in time proportional to its page count. No
// transaction may be open. The caller must call WriteChunks or Release.
func (s *Store) Snapshot() *Snapshot {
	s.requireTransaction("Snapshot", false)
	snapshot := &Snapshot{sizeBytes: s.SizeBytes(), memory: s.memory, namespace: s.namespace}
	s.memory.addReference()
	snapshot.scanSpilled, snapshot.releaseView = s.overflow.NewView()
	included := slices.DeleteFunc(slices.Clone(s.tables), func(t *Table) bool { return t.isOptional && t.countUsedClasses() == 0 })
	snapshot.headerIndexes = make([]int, len(s.tables))
	header := codec.AppendCount([]byte{snapshotFormatVersion}, len(included))
	for index, t := range included {
		snapshot.headerIndexes[t.id] = index
		header = codec.AppendBytes(header, t.appendDeclaration(nil))
		header = append(header, 0) // reserved
		header = codec.AppendCount(header, t.spilledCount)
		header = codec.AppendCount(header, t.countUsedClasses())
		for class := range t.countUsedClasses() {
			source := &t.slabs[class]
			for _, field := range []uint32{source.slotCount, source.freeLink, source.spillCursor} {
				header = binary.AppendUvarint(header, uint64(field))
			}
			snapshot.captures = append(snapshot.captures, source.capturePages())
		}
	}
	snapshot.header = header
	return snapshot
}

// countUsedClasses excludes the trailing slabs that only reverted writes created.
func (c *contents) countUsedClasses() int {
	count := len(c.slabs)
	for count > 0 && c.slabs[count-1].slotCount == 0 {
		count--
	}
	return count
}

func (s *slab) capturePages() []pageCapture {
	captures := make([]pageCapture, (int(s.slotCount)+1<<s.pageBits-1)>>s.pageBits)
	for index := range captures {
		s.pages[index].addCapture(&captures[index], s.getUsedSize(index))
	}
	return captures
}

// WriteChunks passes each chunk to write, which must not retain it, and then
// releases the snapshot. The chunks are byte-identical on all replicas.
func (s *Snapshot) WriteChunks(write func(chunk []byte) error) error {
	if s.isConsumed.Swap(true) {
		return ErrSnapshotReleased
	}
	defer s.releaseResources()
	output := chunkWriter{write: write, buffer: make([]byte, 0, min(s.sizeBytes, ChunkSize+2*maxPageSize))}
	output.writeFrame(frameHeader, func(buffer []byte) []byte { return append(buffer, s.header...) })
	for _, captures := range s.captures {
		for index := 0; index < len(captures) && output.err == nil; index++ {
			output.writeFrame(framePage, captures[index].appendPage)
			captures[index].releasePage()
		}
	}
	start, end := appendOverflowKey(nil, s.namespace, 0, nil), appendOverflowKey(nil, s.namespace+1, 0, nil)
	err := s.scanSpilled(start, end, func(key, value []byte) bool {
		output.writeFrame(frameSpilled, func(buffer []byte) []byte {
			tableID := uint32(binary.BigEndian.Uint64(key))
			return append(append(binary.AppendUvarint(buffer, uint64(s.headerIndexes[tableID])), key[overflowPrefixSize:]...), value...)
		})
		return output.err == nil
	})
	if err != nil {
		return fmt.Errorf("scan table overflow: %w", err)
	}
	output.flushChunks(1)
	return output.err
}

// Release discards the snapshot. It has no effect once WriteChunks has started.
func (s *Snapshot) Release() {
	if !s.isConsumed.Swap(true) {
		s.releaseResources()
	}
}

func (s *Snapshot) releaseResources() {
	for _, captures := range s.captures {
		for index := range captures {
			captures[index].releasePage()
		}
	}
	s.releaseView()
	s.memory.dropReference()
}

// chunkWriter cuts frames into chunks. It stops writing after the first error.
type chunkWriter struct {
	write  func(chunk []byte) error
	buffer []byte
	err    error
}

func (w *chunkWriter) writeFrame(kind byte, appendBody func(buffer []byte) []byte) {
	start := len(w.buffer)
	w.buffer = appendBody(append(binary.BigEndian.AppendUint32(w.buffer, 0), kind))
	binary.BigEndian.PutUint32(w.buffer[start:], uint32(len(w.buffer)-start-frameSizeBytes))
	w.flushChunks(ChunkSize)
}

// flushChunks writes chunks while at least minSize bytes are buffered.
func (w *chunkWriter) flushChunks(minSize int) {
	for len(w.buffer) >= minSize && w.err == nil {
		size := min(len(w.buffer), ChunkSize)
		w.err = w.write(w.buffer[:size:size])
		w.buffer = append(w.buffer[:0], w.buffer[size:]...)
	}
}
