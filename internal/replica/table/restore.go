package table

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
)

var (
	// ErrInvalidSnapshot matches every error caused by a snapshot's bytes.
	ErrInvalidSnapshot = errors.New("invalid table snapshot")
	// ErrRestorerState is returned when a Restorer's methods are called out of order.
	ErrRestorerState = errors.New("restorer is in the wrong state")
)

// Restorer builds a store's contents from a snapshot's chunks. It does not affect
// the store until Install, so it may run on another goroutine. Its errors are
// sticky. The caller must call Store.Install or Abort.
type Restorer struct {
	// RunParallel calls work for each index below count, possibly concurrently, and
	// returns when all calls have. The default uses only the caller's thread.
	RunParallel func(count int, work func(index int))

	schemas   []schema
	tables    []contents
	memory    *arena // nil after Install or Abort
	hasher    keyHasher
	overflow  Overflow
	namespace uint32

	unparsed              []byte
	tableIDs              []int // by index in the header
	hasHeader             bool
	incompleteSlabs       []*slab
	expectedSpilledCounts []uint64
	lastSpilledKey        []byte
	batch                 overflowBatch
	isFinished            bool
	err                   error
}

// NewRestorer returns a Restorer for snapshots of a store with the same tables.
func (s *Store) NewRestorer() *Restorer {
	s.lastNamespace++
	r := &Restorer{
		tables: make([]contents, len(s.tables)), memory: newArena(), RunParallel: runSerially,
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

// AddChunk adds the snapshot's next chunk. It does not retain chunk.
func (r *Restorer) AddChunk(chunk []byte) error {
	if err := r.checkState("AddChunk", false); err != nil {
		return err
	}
	r.unparsed = append(r.unparsed, chunk...)
	remaining := r.unparsed
	for len(remaining) >= frameSizeBytes {
		size := int(binary.BigEndian.Uint32(remaining))
		if size > maxFrameSize {
			return r.rejectSnapshot(fmt.Errorf("frame size is %d, limit is %d", size, maxFrameSize))
		}
		if len(remaining) < frameSizeBytes+size {
			break
		}
		if err := r.decodeFrame(remaining[frameSizeBytes:][:size]); err != nil {
			return r.rejectSnapshot(err)
		}
		remaining = remaining[frameSizeBytes+size:]
	}
	r.unparsed = append(r.unparsed[:0], remaining...)
	if err := r.batch.flushTo(r.overflow); err != nil {
		r.err = fmt.Errorf("restore table overflow: %w", err)
	}
	return r.err
}

// Finish checks that the snapshot is complete and builds the hash indexes.
func (r *Restorer) Finish() error {
	if err := r.checkState("Finish", false); err != nil {
		return err
	}
	if !r.hasHeader || len(r.unparsed) > 0 || len(r.incompleteSlabs) > 0 {
		return r.rejectSnapshot(fmt.Errorf("truncated with %d unparsed bytes and %d incomplete size classes",
			len(r.unparsed), len(r.incompleteSlabs)))
	}
	builder := &indexBuilder{restorer: r}
	for id := range r.tables {
		if err := r.finishTable(&r.schemas[id], &r.tables[id], builder); err != nil {
			return r.rejectSnapshot(fmt.Errorf("table %s: %w", r.schemas[id].name, err))
		}
	}
	r.isFinished = true
	return nil
}

// Abort frees what the restorer has built. It has no effect after Install.
func (r *Restorer) Abort() {
	if r.memory != nil {
		r.memory.dropReference()
		r.memory, r.tables = nil, nil
		// The namespace is never read again, so a failure only leaves scratch space in use.
		_ = deleteNamespace(r.overflow, r.namespace)
	}
}

// Install replaces the store's contents by those of restorer, whose Finish must
// have succeeded. No transaction may be open. Open snapshots stay valid.
func (s *Store) Install(restorer *Restorer) error {
	s.requireTransaction("Install", false)
	if err := restorer.checkState("Install", true); err != nil {
		return err
	}
	s.replaceContents(restorer.tables, restorer.memory)
	restorer.memory, restorer.tables = nil, nil
	s.recordError(deleteNamespace(s.overflow, s.namespace))
	s.namespace = restorer.namespace
	return s.err
}

func (r *Restorer) checkState(operation string, expectFinished bool) error {
	if r.err == nil && (r.memory == nil || r.isFinished != expectFinished) {
		return fmt.Errorf("%w: %s with finished=%t, released=%t", ErrRestorerState, operation, r.isFinished, r.memory == nil)
	}
	return r.err
}

func (r *Restorer) rejectSnapshot(cause error) error {
	r.err = fmt.Errorf("%w: %w", ErrInvalidSnapshot, cause)
	return r.err
}

func (r *Restorer) decodeFrame(frame []byte) error {
	reader := codec.NewReader(frame)
	switch kind := reader.ReadUint8(); {
	case kind == frameHeader && !r.hasHeader:
		r.decodeHeader(&reader)
	case kind == framePage && len(r.incompleteSlabs) > 0:
		r.decodePage(&reader)
	case kind == frameSpilled && r.hasHeader && len(r.incompleteSlabs) == 0:
		r.decodeSpilled(&reader)
	default:
		reader.Failf("unexpected frame kind %d", kind)
	}
	return reader.Finish()
}

func (r *Restorer) decodeHeader(reader *codec.Reader) {
	r.hasHeader = true
	if version := reader.ReadUint8(); version != snapshotFormatVersion {
		reader.Failf("format version is %d, expected %d", version, snapshotFormatVersion)
	}
	r.expectedSpilledCounts = make([]uint64, len(r.tables))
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
		layout, target := &r.schemas[id], &r.tables[id]
		if reserved := reader.ReadUint8(); reserved != 0 {
			reader.Failf("reserved byte of table %d is %d, expected 0", id, reserved)
		}
		r.expectedSpilledCounts[id] = reader.ReadUvarint()
		target.slabs = make([]slab, reader.ReadCount("size class", layout.getClass(MaxValueSize)+1))
		for class := range target.slabs {
			restored := &target.slabs[class]
			*restored = newSlab(layout.getSlotSize(class))
			restored.slotCount = uint32(reader.ReadBounded("slotCount", uint64(layout.getMaxSlotCount())))
			restored.freeLink = uint32(reader.ReadBounded("freeLink", uint64(restored.slotCount)))
			restored.spillCursor = uint32(reader.ReadBounded("spillCursor", uint64(restored.slotCount)))
			if restored.slotCount > 0 {
				r.incompleteSlabs = append(r.incompleteSlabs, restored)
				r.memory.expectedBytes += int(restored.slotCount) * restored.slotSize
			}
		}
	}
	for id, layout := range r.schemas {
		if !layout.isOptional && !slices.Contains(r.tableIDs, id) {
			reader.Failf("table %s is missing", layout.name)
		}
	}
}

func (r *Restorer) decodePage(reader *codec.Reader) {
	target := r.incompleteSlabs[0]
	data := reader.ReadFixed(target.getUsedSize(len(target.pages)))
	copy(target.appendPage(len(data), r.memory), data)
	if target.getUsedSize(len(target.pages)) == 0 {
		r.incompleteSlabs = r.incompleteSlabs[1:]
	}
}

func (r *Restorer) decodeSpilled(reader *codec.Reader) {
	index := reader.ReadUvarint()
	if index >= uint64(len(r.tableIDs)) {
		reader.Failf("table index is %d, table count is %d", index, len(r.tableIDs))
		return
	}
	id := r.tableIDs[index]
	layout := &r.schemas[id]
	key, valueSize := reader.ReadFixed(layout.keySize), layout.valueSize
	if valueSize == variableSize {
		valueSize = min(reader.Len(), MaxValueSize)
	}
	r.batch.addPut(r.namespace, layout.id, key, reader.ReadFixed(valueSize))
	overflowKey := r.batch.keys[len(r.batch.keys)-1]
	if bytes.Compare(overflowKey, r.lastSpilledKey) <= 0 {
		reader.Failf("table %s: spilled key %x is out of order", layout.name, key)
	}
	r.lastSpilledKey = overflowKey
	r.tables[id].countSpilled(r.hasher.hashKey(key), len(key)+valueSize)
}

func (r *Restorer) finishTable(layout *schema, target *contents, builder *indexBuilder) error {
	if expected := r.expectedSpilledCounts[layout.id]; uint64(target.spilledCount) != expected {
		return fmt.Errorf("spilled record count is %d, expected %d", target.spilledCount, expected)
	}
	for class := range target.slabs {
		restored := &target.slabs[class]
		freeCount, err := restored.countFreeSlots()
		if err != nil {
			return err
		}
		restored.liveCount = restored.slotCount - freeCount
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
