package cold

import (
	"cmp"
	"math/bits"
	"slices"
)

// batchEntry locates a record in a batch.
type batchEntry struct {
	hash   uint64
	offset int
}

func (l Layout) getBatchRecord(batch []byte, entry batchEntry) sortedRecord {
	record := batch[entry.offset:][:l.getRecordSize()]
	return sortedRecord{sortKey{entry.hash, record[1:][:l.KeySize]}, record}
}

// sortBatch orders concatenated records. Hashes are uniform, so a counting sort by their
// high bits leaves buckets of a few records.
func (l Layout) sortBatch(batch []byte) []batchEntry {
	hashes := make([]uint64, len(batch)/l.getRecordSize())
	bucketBits := bits.Len(uint(len(hashes) / 8))
	nextIndexes := make([]int32, 1<<bucketBits+1)
	for index := range hashes {
		hashes[index] = l.getSortKey(batch[index*l.getRecordSize():]).hash
		nextIndexes[hashes[index]>>(64-bucketBits)+1]++
	}
	for bucket := 1; bucket < len(nextIndexes); bucket++ {
		nextIndexes[bucket] += nextIndexes[bucket-1]
	}
	entries := make([]batchEntry, len(hashes))
	for index, hash := range hashes {
		next := &nextIndexes[hash>>(64-bucketBits)]
		entries[*next] = batchEntry{hash, index * l.getRecordSize()}
		*next++
	}
	compareEntries := func(first, second batchEntry) int {
		if first.hash != second.hash {
			return cmp.Compare(first.hash, second.hash)
		}
		return compareSortKeys(l.getBatchRecord(batch, first).sortKey, l.getBatchRecord(batch, second).sortKey)
	}
	var start int32
	for _, end := range nextIndexes {
		slices.SortFunc(entries[start:end], compareEntries)
		start = end
	}
	return entries
}
