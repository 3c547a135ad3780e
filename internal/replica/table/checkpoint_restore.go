package table

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/internal/replica/table/cold"
)

// checkpointDecoder reads the frames of a Checkpoint.
type checkpointDecoder struct {
	*Restorer
	incrementCount, spillFileCount int
	runs                           []*cold.Run // in the order of their files
	idsByNameHash                  map[uint32]uint32
	// incrementSequence is that of the increment that is being read.
	incrementSequence uint64
	slots             []int
}

func (d *checkpointDecoder) decodeHeader(reader *codec.Reader) {
	d.sequence = reader.ReadUvarint()
	d.incrementCount = int(reader.ReadBounded("incrementCount", storagetypes.MaxFileCount))
	d.spillFileCount = int(reader.ReadBounded("spillFileCount", storagetypes.MaxFileCount))
	d.incrementSequence, d.idsByNameHash = d.sequence-uint64(d.incrementCount), map[uint32]uint32{}
	d.decodeTableList(reader, func(layout *schema, target *contents) {
		d.idsByNameHash[layout.nameHash] = layout.id
		target.spilledCount = int(reader.ReadBounded("spilledCount", math.MaxInt))
		target.spilledBytes = int64(reader.ReadBounded("spilledBytes", math.MaxInt64))
		target.coldCount = int(reader.ReadBounded("coldCount", math.MaxInt))
		target.decodeSlabHeaders(layout, reader)
		for class := range target.slabs {
			restored := &target.slabs[class]
			restored.liveCount = uint32(reader.ReadBounded("liveCount", uint64(restored.slotCount)))
			restored.reuseLimit = uint32(reader.ReadBounded("reuseLimit", uint64(restored.slotCount)))
		}
		hasTree := reader.ReadBool()
		if !hasTree {
			return
		}
		if layout.coldLimit == 0 {
			reader.Failf("table %s has cold records, so a later release wrote it; upgrade the binary", layout.name)
		}
		tree := cold.DecodeTree(reader, layout.getColdLayout())
		d.stored.trees[layout.id], d.runs = tree, append(d.runs, tree.ListRuns()...)
	})
}

// decodeBody skips what old files say about tables, pages and slots that no longer exist.
func (d *checkpointDecoder) decodeBody(kind byte, reader *codec.Reader) {
	if kind == frameSequence {
		d.incrementSequence++
		sequence := reader.ReadUvarint()
		if sequence != d.incrementSequence {
			reader.Failf("sequence of an increment is %d, expected %d", sequence, d.incrementSequence)
		}
		return
	}
	id, exists := d.idsByNameHash[reader.ReadUint32()]
	switch {
	case kind < frameSlots || kind > frameSpilledDelete:
		reader.Failf("unexpected frame kind %d", kind)
	case !exists:
		reader.ReadFixed(reader.Len())
	case kind == frameSlots:
		d.decodeSlots(&d.tables[id], reader)
	case kind == frameSpilledPut:
		d.decodeSpilledRecord(&d.schemas[id], reader)
	default:
		d.batch.addDelete(d.namespace, id, reader.ReadFixed(d.schemas[id].keySize))
	}
}

func (d *checkpointDecoder) decodeSlots(table *contents, reader *codec.Reader) {
	class, pageIndex := reader.ReadUvarint(), reader.ReadUvarint()
	d.slots = d.slots[:0]
	nextSlot := 0
	for range reader.ReadCount("slot", maxPageSize) {
		slot := nextSlot + int(reader.ReadBounded("gap", maxPageSize))
		d.slots, nextSlot = append(d.slots, slot), slot+1
	}
	data := reader.ReadFixed(reader.Len())
	if class >= uint64(len(table.slabs)) || pageIndex >= uint64(table.slabs[class].countUsedPages()) {
		return
	}
	target := &table.slabs[class]
	if len(d.slots) == 0 {
		for len(target.pages) <= int(pageIndex) {
			target.appendPage(target.getUsedSize(0), table.memory)
			target.copySequences = append(target.copySequences, 0)
		}
		copy(target.pages[pageIndex].data[:target.getUsedSize(int(pageIndex))], data)
		target.copySequences[pageIndex] = d.incrementSequence
		return
	}
	if len(data) != len(d.slots)*target.slotSize {
		reader.Failf("%d slots of %d bytes have %d bytes", len(d.slots), target.slotSize, len(data))
	} else if int(pageIndex) < len(target.pages) && target.copySequences[pageIndex] > 0 { // Otherwise a whole copy follows.
		target.restoreSlots(int(pageIndex), d.slots, data)
	}
}

func (s *slab) restoreSlots(pageIndex int, slots []int, data []byte) {
	used := s.pages[pageIndex].data[:s.getUsedSize(pageIndex)]
	for position, slot := range slots {
		copy(used[min(slot*s.slotSize, len(used)):], data[position*s.slotSize:][:s.slotSize])
	}
}

func (d *checkpointDecoder) finishDecoding() error {
	streamCount := d.incrementCount + d.spillFileCount
	if expected := streamCount + len(d.runs); len(d.Files) != expected || d.incrementSequence != d.sequence {
		return fmt.Errorf("it has %d files and ends at increment %d, expected %d and %d", len(d.Files), d.incrementSequence, expected, d.sequence)
	}
	for id := range d.tables {
		for class, restored := range d.tables[id].slabs {
			if len(restored.pages) < restored.countUsedPages() || slices.Contains(restored.copySequences, 0) {
				return fmt.Errorf("table %s lacks a page of size class %d", d.schemas[id].name, class)
			}
		}
	}
	files, errs := d.Files, make([]error, len(d.runs))
	d.stored.increments, d.stored.spillFiles = slices.Clone(files[:d.incrementCount]), slices.Clone(files[d.incrementCount:streamCount])
	d.Files = nil
	d.RunParallel(len(d.runs), func(index int) { errs[index] = d.runs[index].Open(files[streamCount+index]) })
	return cmp.Or(errs...)
}
