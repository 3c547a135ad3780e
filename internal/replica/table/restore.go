package table

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

var (
	// ErrInvalidSnapshot matches every error caused by a snapshot's bytes.
	ErrInvalidSnapshot = errors.New("invalid table snapshot")
	// ErrRestorerState is returned when a Restorer's methods are called out of order.
	ErrRestorerState = errors.New("restorer is in the wrong state")
)

// frameDecoder reads the frames of one format version into a Restorer.
type frameDecoder interface {
	decodeHeader(reader *codec.Reader)
	decodeBody(kind byte, reader *codec.Reader)
	finishDecoding() error
}

// Restorer builds a store's contents from a Checkpoint or a snapshot of format version 1. It does not affect
// the store until Install, so it may run on another goroutine. Its errors are
// sticky. The caller must call Store.Install or Abort.
type Restorer struct {
	// RunParallel calls work for each index below count, possibly concurrently, and
	// returns when all calls have. The default uses only the caller's thread.
	RunParallel func(count int, work func(index int))
	// Files are those of a checkpoint, in order. The Restorer takes the references.
	Files []storagetypes.DataFile

	schemas   []schema
	tables    []contents
	hasher    keyHasher
	overflow  Overflow
	namespace uint32
	sequence  uint64
	stored    *fileSet // nil after Install or Abort

	unparsed   []byte
	decoder    frameDecoder // nil before the header
	tableIDs   []int        // in the header's order
	batch      overflowBatch
	isFinished bool
	err        error
}

// NewRestorer returns a Restorer for the store's tables. Those that the stored data lacks will be empty.
func (s *Store) NewRestorer() *Restorer {
	s.lastNamespace++
	r := &Restorer{
		tables: s.makeEmptyContents(), stored: newFileSet(), RunParallel: runSerially,
		hasher: s.hasher, overflow: s.overflow, namespace: s.lastNamespace,
	}
	for _, t := range s.tables {
		r.schemas = append(r.schemas, t.schema)
	}
	return r
}

func runSerially(count int, work func(index int)) {
	for index := range count {
		work(index)
	}
}

// AddChunk adds the next chunk. For a checkpoint, those of the root are followed by those
// of each file with sequential access. It does not retain chunk.
func (r *Restorer) AddChunk(chunk []byte) error {
	if err := r.checkState("AddChunk", false); err != nil {
		return err
	}
	for len(chunk) > 0 {
		// Only a frame that spans chunks is copied.
		frame := chunk[:min(getFrameSize(chunk), len(chunk))]
		if len(r.unparsed) > 0 || len(frame) < getFrameSize(frame) {
			count := min(getFrameSize(r.unparsed)-len(r.unparsed), len(chunk))
			r.unparsed = append(r.unparsed, chunk[:count]...)
			frame, chunk = r.unparsed, chunk[count:]
		} else {
			chunk = chunk[len(frame):]
		}
		size := getFrameSize(frame)
		if size > maxFrameSize {
			return r.rejectSnapshot(fmt.Errorf("frame size is %d, limit is %d", size, maxFrameSize))
		}
		if len(frame) < size {
			continue
		}
		r.unparsed = r.unparsed[:0]
		if err := r.decodeFrame(frame[frameSizeBytes:]); err != nil {
			return r.rejectSnapshot(err)
		}
	}
	if err := r.batch.flushTo(r.overflow); err != nil {
		r.err = fmt.Errorf("restore table overflow: %w", err)
	}
	return r.err
}

// getFrameSize returns the size of the frame that starts with prefix, as far as prefix shows it.
func getFrameSize(prefix []byte) int {
	if len(prefix) < frameSizeBytes {
		return frameSizeBytes
	}
	return frameSizeBytes + int(binary.BigEndian.Uint32(prefix))
}

// Finish checks that the data is complete, and builds the indexes.
func (r *Restorer) Finish() error {
	if err := r.checkState("Finish", false); err != nil {
		return err
	}
	if r.decoder == nil || len(r.unparsed) > 0 {
		return r.rejectSnapshot(fmt.Errorf("truncated with %d unparsed bytes", len(r.unparsed)))
	}
	if err := r.decoder.finishDecoding(); err != nil {
		return r.rejectSnapshot(err)
	}
	builder := &indexBuilder{restorer: r}
	for id := range r.tables {
		if err := finishTable(&r.schemas[id], &r.tables[id], builder); err != nil {
			return r.rejectSnapshot(fmt.Errorf("table %s: %w", r.schemas[id].name, err))
		}
	}
	r.isFinished = true
	return nil
}

// Abort frees what the restorer has built. It has no effect after Install.
func (r *Restorer) Abort() {
	if r.stored == nil {
		return
	}
	for id := range r.tables {
		r.tables[id].memory.dropReference()
	}
	storagetypes.ReleaseFiles(r.Files)
	r.stored.releaseFiles()
	r.stored, r.tables = nil, nil
	// The namespace is never read again, so a failure only leaves scratch space in use.
	_ = deleteNamespace(r.overflow, r.namespace)
}

// Install replaces the store's contents by those of restorer, whose Finish must have succeeded. No
// transaction may be open, and no Checkpoint may be in WriteFiles.
func (s *Store) Install(restorer *Restorer) error {
	s.requireCommitted("Install")
	if err := restorer.checkState("Install", true); err != nil {
		return err
	}
	s.replaceContents(restorer.tables, restorer.stored, restorer.sequence)
	restorer.stored, restorer.tables = nil, nil
	s.recordError(deleteNamespace(s.overflow, s.namespace))
	s.namespace = restorer.namespace
	return s.err
}

func (r *Restorer) checkState(operation string, expectFinished bool) error {
	if r.err == nil && (r.stored == nil || r.isFinished != expectFinished) {
		return fmt.Errorf("%w: %s with finished=%t, released=%t", ErrRestorerState, operation, r.isFinished, r.stored == nil)
	}
	return r.err
}

func (r *Restorer) rejectSnapshot(cause error) error {
	r.err = fmt.Errorf("%w: %w", ErrInvalidSnapshot, cause)
	return r.err
}

func (r *Restorer) decodeFrame(frame []byte) error {
	reader := codec.NewReader(frame)
	kind := reader.ReadUint8()
	if r.decoder != nil {
		r.decoder.decodeBody(kind, &reader)
		return reader.Finish()
	}
	version := reader.ReadUint8()
	switch {
	case kind != frameHeader:
		return fmt.Errorf("the first frame has kind %d, expected %d", kind, frameHeader)
	case version == formatVersion1:
		r.decoder = &version1Decoder{Restorer: r}
	case version == formatVersion:
		r.decoder = &checkpointDecoder{Restorer: r}
	default:
		return fmt.Errorf("format version is %d, this binary supports up to %d; upgrade the binary", version, formatVersion)
	}
	r.decoder.decodeHeader(&reader)
	return reader.Finish()
}

// decodeTableList reads a count and that many declarations. decodeTable reads what follows each.
func (r *Restorer) decodeTableList(reader *codec.Reader, decodeTable func(*schema, *contents)) {
	// A count above len(r.tables) ends at an unknown or repeated declaration.
	for range reader.ReadUvarint() {
		declaration := reader.ReadBytes()
		id := slices.IndexFunc(r.schemas, func(s schema) bool { return bytes.Equal(declaration, s.appendDeclaration(nil)) })
		if id < 0 {
			reader.Failf("table declaration %.80q is unknown, so a later release wrote it; upgrade the binary", declaration)
			return
		}
		if slices.Contains(r.tableIDs, id) {
			reader.Failf("table declaration %.80q is repeated", declaration)
			return
		}
		r.tableIDs = append(r.tableIDs, id)
		decodeTable(&r.schemas[id], &r.tables[id])
	}
}

// decodeSpilledRecord adds the rest of a frame to the overflow.
func (r *Restorer) decodeSpilledRecord(layout *schema, reader *codec.Reader) (key []byte, valueSize int) {
	key, valueSize = reader.ReadFixed(layout.keySize), layout.valueSize
	if valueSize == variableSize {
		valueSize = min(reader.Len(), MaxValueSize)
	}
	r.batch.addPut(r.namespace, layout.id, key, reader.ReadFixed(valueSize))
	r.tables[layout.id].spillFilter.addHash(r.hasher.hashKey(key))
	return key, valueSize
}

func finishTable(layout *schema, target *contents, builder *indexBuilder) error {
	for class := range target.slabs {
		restored := &target.slabs[class]
		freeCount, err := restored.countFreeSlots()
		if err != nil {
			return err
		}
		if restored.reuseLimit == 0 { // Otherwise the list lacks some free slots.
			restored.liveCount = restored.slotCount - freeCount
		}
		target.residentCount += int(restored.liveCount)
		target.residentBytes += int64(restored.liveCount) * int64(restored.slotSize)
	}
	return builder.buildIndex(layout, target)
}

func (s *slab) countFreeSlots() (uint32, error) {
	var count uint32
	for link := s.freeLink; link != 0; link = getFreeLink(s.getSlot(link - 1)) {
		if link > s.slotCount || count == s.slotCount || s.getSlot(link - 1)[0] != tagFree {
			return 0, fmt.Errorf("free list has the invalid link %d after %d of %d slots", link, count, s.slotCount)
		}
		count++
	}
	return count, nil
}
