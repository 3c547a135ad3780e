package cold

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/tevora-clearing/tessera/internal/replica/offheap"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

// A record is a tag, a key and a value.
const (
	// TagDeleted hides the older records of a key. Its value is zero.
	TagDeleted = 0
	TagLive    = 1
)

// A run's file has blocks of records, sorted by the key's hash and then by the key,
// followed by an index: the filter, and the first hash and key of each block. Each
// block and the index end with a checksum.
const (
	blockBytes    = 4096
	checksumBytes = 4
	hashBytes     = 8
	// minOffHeapBytes is the size from which an index would inflate the collector's heap target.
	minOffHeapBytes = 64 << 10
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// computeChecksum covers the position too, so that a misdirected write is detected.
func computeChecksum(data []byte, blockIndex int) uint32 {
	return crc32.Update(uint32(blockIndex)+1, castagnoliTable, data)
}

// Layout gives the fixed sizes of a table's records.
type Layout struct{ KeySize, ValueSize int }

func (l Layout) getRecordSize() int { return 1 + l.KeySize + l.ValueSize }

func (l Layout) getRecordsPerBlock() int { return (blockBytes - checksumBytes) / l.getRecordSize() }

func (l Layout) getSortKey(record []byte) sortKey { return makeSortKey(record[1:][:l.KeySize]) }

// sortKey orders records. Colliding hashes cost only false positives of a filter.
type sortKey struct {
	hash uint64
	key  []byte
}

func makeSortKey(key []byte) sortKey { return sortKey{xxhash.Sum64(key), key} }

func compareSortKeys(first, second sortKey) int {
	if first.hash != second.hash {
		return cmp.Compare(first.hash, second.hash)
	}
	return bytes.Compare(first.key, second.key)
}

// Run is an immutable sorted file, of which only the index is in memory.
type Run struct {
	filter      filter
	fences      []byte
	index       []byte // the allocation that holds both
	layout      Layout
	recordCount int
	file        storagetypes.DataFile
}

func (r *Run) countBlocks() int {
	return (r.recordCount + r.layout.getRecordsPerBlock() - 1) / r.layout.getRecordsPerBlock()
}

func (r *Run) computeIndexBytes() int {
	return computeFilterBytes(r.recordCount) + r.countBlocks()*(hashBytes+r.layout.KeySize) + checksumBytes
}

func (r *Run) allocateIndex() {
	size, filterBytes := r.computeIndexBytes(), computeFilterBytes(r.recordCount)
	if size < minOffHeapBytes {
		r.index = make([]byte, size)
	} else {
		r.index = offheap.Allocate(size)
	}
	r.filter, r.fences = r.index[:filterBytes], r.index[filterBytes:size-checksumBytes]
}

// Open loads the index of a run from DecodeTree. The run owns file even after an error.
func (r *Run) Open(file storagetypes.DataFile) error {
	r.file = file
	blockCount, description := r.countBlocks(), file.Description()
	expectedBytes := uint64(blockCount*blockBytes + r.computeIndexBytes())
	if description.Access != storagetypes.AccessRandom || description.SizeBytes != expectedBytes {
		return fmt.Errorf("file of a run has access %d and %d bytes, expected %d bytes", description.Access, description.SizeBytes, expectedBytes)
	}
	r.allocateIndex()
	if err := file.ReadAt(r.index, int64(blockCount)*blockBytes); err != nil {
		return err
	}
	return r.verifyChecksum(r.index, blockCount)
}

// Close releases the run's memory and file.
func (r *Run) Close() {
	if len(r.index) >= minOffHeapBytes {
		offheap.Free(r.index)
	}
	if r.file != nil {
		r.file.Release()
	}
	*r = Run{}
}

func (r *Run) verifyChecksum(data []byte, blockIndex int) error {
	end := len(data) - checksumBytes
	if computeChecksum(data[:end], blockIndex) != binary.BigEndian.Uint32(data[end:]) {
		return r.file.ReportDamage(fmt.Errorf("checksum mismatch in block %d", blockIndex))
	}
	return nil
}

// readRecords reads the blocks from firstBlock on that fit in buffer, and returns their records.
func (r *Run) readRecords(buffer []byte, firstBlock int) ([]byte, error) {
	buffer = buffer[:min(len(buffer), (r.countBlocks()-firstBlock)*blockBytes)]
	if err := r.file.ReadAt(buffer, int64(firstBlock)*blockBytes); err != nil {
		return nil, err
	}
	records, recordsPerBlock := buffer[:0], r.layout.getRecordsPerBlock()
	for blockIndex := firstBlock; len(buffer) > 0; blockIndex, buffer = blockIndex+1, buffer[blockBytes:] {
		if err := r.verifyChecksum(buffer[:blockBytes], blockIndex); err != nil {
			return nil, err
		}
		count := min(recordsPerBlock, r.recordCount-blockIndex*recordsPerBlock)
		records = append(records, buffer[:count*r.layout.getRecordSize()]...)
	}
	return records, nil
}

// findBlock returns the only block that can have target.
func (r *Run) findBlock(target sortKey) int {
	fenceSize := hashBytes + r.layout.KeySize
	return sort.Search(len(r.fences)/fenceSize-1, func(index int) bool {
		next := r.fences[(index+1)*fenceSize:][:fenceSize]
		return compareSortKeys(target, sortKey{binary.BigEndian.Uint64(next), next[hashBytes:]}) < 0
	})
}

// findRecord returns the record of target in buffer, or nil.
func (r *Run) findRecord(target sortKey, buffer *BlockBuffer) ([]byte, error) {
	records, err := r.readRecords(buffer[:], r.findBlock(target))
	size := r.layout.getRecordSize()
	index, found := sort.Find(len(records)/size, func(index int) int {
		return compareSortKeys(target, r.layout.getSortKey(records[index*size:]))
	})
	if !found {
		return nil, err
	}
	return records[index*size:][:size], nil
}
