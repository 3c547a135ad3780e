package table

import (
	"bytes"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/common/codec"
)

// Format version 1 identifies a table by its position in Options.Version1Names. Its
// snapshot is one stream: the header, all pages in the header's order, and then the
// spilled records in key order.
const formatVersion1 = 1

// version1Decoder reads the frames of such a snapshot.
type version1Decoder struct {
	*Restorer
	incompleteSlabs       []incompleteSlab
	expectedSpilledCounts []uint64 // in the header's order
	lastSpilledIndex      uint64
	lastSpilledKey        []byte
}

type incompleteSlab struct {
	*slab
	memory *arena
}

func (d *version1Decoder) decodeHeader(reader *codec.Reader) {
	d.decodeTableList(reader, func(layout *schema, target *contents) {
		reader.ReadBounded("reserved byte", 0)
		d.expectedSpilledCounts = append(d.expectedSpilledCounts, reader.ReadUvarint())
		target.decodeSlabHeaders(layout, reader)
		for class := range target.slabs {
			if target.slabs[class].slotCount > 0 {
				d.incompleteSlabs = append(d.incompleteSlabs, incompleteSlab{&target.slabs[class], target.memory})
			}
		}
	})
}

func (d *version1Decoder) decodeBody(kind byte, reader *codec.Reader) {
	switch {
	case kind == frameVersion1Page && len(d.incompleteSlabs) > 0:
		d.decodePage(reader)
	case kind == frameVersion1Spilled && len(d.incompleteSlabs) == 0:
		d.decodeSpilled(reader)
	default:
		reader.Failf("unexpected frame kind %d", kind)
	}
}

func (d *version1Decoder) decodePage(reader *codec.Reader) {
	target := d.incompleteSlabs[0]
	data := reader.ReadFixed(target.getUsedSize(len(target.pages)))
	copy(target.appendPage(len(data), target.memory), data)
	if target.getUsedSize(len(target.pages)) == 0 {
		d.incompleteSlabs = d.incompleteSlabs[1:]
	}
}

func (d *version1Decoder) decodeSpilled(reader *codec.Reader) {
	index := reader.ReadUvarint()
	if index >= uint64(len(d.tableIDs)) {
		reader.Failf("table index is %d, table count is %d", index, len(d.tableIDs))
		return
	}
	layout, target := &d.schemas[d.tableIDs[index]], &d.tables[d.tableIDs[index]]
	key, valueSize := d.decodeSpilledRecord(layout, reader)
	if index < d.lastSpilledIndex || index == d.lastSpilledIndex && bytes.Compare(key, d.lastSpilledKey) <= 0 {
		reader.Failf("table %s: spilled key %x is out of order", layout.name, key)
	}
	d.lastSpilledIndex, d.lastSpilledKey = index, append(d.lastSpilledKey[:0], key...)
	target.spilledCount++
	target.spilledBytes += int64(len(key) + valueSize)
}

func (d *version1Decoder) finishDecoding() error {
	if len(d.incompleteSlabs) > 0 || len(d.Files) > 0 {
		return fmt.Errorf("it has %d incomplete size classes and %d files, expected none", len(d.incompleteSlabs), len(d.Files))
	}
	for index, id := range d.tableIDs {
		if actual, expected := d.tables[id].spilledCount, d.expectedSpilledCounts[index]; uint64(actual) != expected {
			return fmt.Errorf("table %s: spilled record count is %d, expected %d", d.schemas[id].name, actual, expected)
		}
	}
	return nil
}
