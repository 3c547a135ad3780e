package table

import (
	"cmp"
	"fmt"
)

const (
	// A round of an index build has indexTaskCount tasks in each of its two stages.
	indexPartitionBits = 4
	indexTaskCount     = 1 << indexPartitionBits
	// slotsPerIndexTask bounds the entries that wait between the stages.
	slotsPerIndexTask = 32 << 10
	// indexPrefetchDistance is how many insertions overlap their cache misses.
	indexPrefetchDistance = 16
)

// indexBuilder builds the hash indexes of restored tables. Its first stage hashes
// ranges of slots and partitions the entries by the high bits of their hash. Its
// second stage inserts the partitions, which share no segment.
type indexBuilder struct {
	restorer *Restorer
	layout   *schema
	target   *contents

	partitionBits uint8
	entries       [indexTaskCount][indexTaskCount][]indexEntry // by slot range and partition
}

func (b *indexBuilder) buildIndex(layout *schema, target *contents) error {
	target.index.reserveEntries(target.residentCount, target.memory)
	b.layout, b.target, b.partitionBits = layout, target, min(target.index.depth, indexPartitionBits)
	for class := range target.slabs {
		source, liveCount := &target.slabs[class], 0
		for start := 0; start < int(source.slotCount); start += indexTaskCount * slotsPerIndexTask {
			count, err := b.runRound(class, start)
			if err != nil {
				return err
			}
			liveCount += count
		}
		if liveCount != int(source.liveCount) {
			return fmt.Errorf("size class %d has %d records, expected %d", class, liveCount, source.liveCount)
		}
	}
	return nil
}

func (b *indexBuilder) runRound(class, start int) (recordCount int, err error) {
	var errs [indexTaskCount]error
	ranges := b.entries[:min((int(b.target.slabs[class].slotCount)-start-1)/slotsPerIndexTask+1, indexTaskCount)]
	b.restorer.RunParallel(len(ranges), func(task int) {
		errs[task] = b.partitionSlots(class, start+task*slotsPerIndexTask, &ranges[task])
	})
	var deferred [indexTaskCount][]indexEntry
	b.restorer.RunParallel(1<<b.partitionBits, func(partition int) {
		for task := 0; task < len(ranges) && errs[partition] == nil; task++ {
			deferred[partition], errs[partition] = b.insertWithoutGrowth(ranges[task][partition], deferred[partition])
		}
	})
	if err := cmp.Or(errs[:]...); err != nil {
		return 0, err
	}
	for partition := range deferred {
		for _, entry := range deferred[partition] {
			if err := b.checkKeyIsNew(entry); err != nil {
				return 0, err
			}
			b.target.index.insertEntry(entry, b.target.memory)
		}
		for task := range ranges {
			recordCount += len(ranges[task][partition])
		}
	}
	return recordCount, nil
}

func (b *indexBuilder) partitionSlots(class, start int, partitions *[indexTaskCount][]indexEntry) error {
	for partition := range partitions {
		partitions[partition] = partitions[partition][:0]
	}
	source := &b.target.slabs[class]
	for index := start; index < min(start+slotsPerIndexTask, int(source.slotCount)); index++ {
		slot := source.getSlot(uint32(index))
		if slot[0] == tagFree {
			continue
		}
		if size := b.layout.getRecordSize(slot); slot[0] != tagLive || size > len(slot) {
			return fmt.Errorf("slot %d of %d bytes has tag %d and record size %d", index, len(slot), slot[0], size)
		}
		entry := makeIndexEntry(b.restorer.hasher.hashKey(b.layout.getKey(slot)), b.layout.makeLocation(class, uint32(index)))
		partition := entry >> (64 - b.partitionBits)
		partitions[partition] = append(partitions[partition], entry)
	}
	return nil
}

// insertWithoutGrowth appends to deferred the entries whose segment is full, because
// growth changes the directory that all partitions read.
func (b *indexBuilder) insertWithoutGrowth(entries, deferred []indexEntry) ([]indexEntry, error) {
	index := &b.target.index
	if index.directory == nil {
		return append(deferred, entries...), nil
	}
	for position, entry := range entries {
		index.prefetchBuckets(entries[min(position+indexPrefetchDistance, len(entries)-1)])
		if target := index.getSegment(entry); target.isFull() {
			deferred = append(deferred, entry)
		} else if err := b.checkKeyIsNew(entry); err != nil {
			return nil, err
		} else {
			target.insertEntry(entry)
		}
	}
	return deferred, nil
}

func (b *indexBuilder) checkKeyIsNew(entry indexEntry) error {
	class, index := b.layout.splitLocation(entry.getLocation())
	key := b.layout.getKey(b.target.slabs[class].getSlot(index))
	// An entry has all the bits of the key's hash that the index uses.
	if _, duplicate := b.target.findSlot(b.layout, uint64(entry), key); duplicate != nil {
		return fmt.Errorf("key %x occurs twice", key)
	}
	return nil
}
