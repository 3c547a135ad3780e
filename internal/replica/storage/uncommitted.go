package storage

import (
	"encoding/binary"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
)

// blockRecord locates a block record. Its content is zero unless this process has appended it.
type blockRecord struct {
	height   uint64
	location extent
	content  record
}

// uncommittedBlocks applies the rules by which block and commit records replace each other, for
// the writer and for a scan alike. Each list has consecutive, ascending heights.
type uncommittedBlocks struct {
	// locked ends with the block that has the replica's lock.
	locked []blockRecord
	// staged are the latest blocks without a lock. They take effect only with a lock of their
	// successor or with their commit, so that an interrupted write loses no synced lock.
	staged []blockRecord
}

func findBlockRecord(blocks []blockRecord, height uint64) (index int, found bool) {
	index = slices.IndexFunc(blocks, func(block blockRecord) bool { return block.height == height })
	return index, index >= 0
}

// appendSuccessors appends added to the blocks up to their parent, or returns them alone if blocks lacks that.
func appendSuccessors(blocks []blockRecord, added ...blockRecord) []blockRecord {
	parentIndex, _ := findBlockRecord(blocks, added[0].height-1)
	return slices.Concat(blocks[:parentIndex+1], added)
}

func (u *uncommittedBlocks) addBlock(block blockRecord, hasLock bool) {
	u.staged = appendSuccessors(u.staged, block)
	if hasLock {
		u.locked, u.staged = appendSuccessors(u.locked, u.staged...), nil
	}
}

// findBlock returns the block that a commit at height would refer to, or the zero value.
func (u *uncommittedBlocks) findBlock(height uint64) blockRecord {
	for _, blocks := range [...][]blockRecord{u.staged, u.locked} {
		if index, found := findBlockRecord(blocks, height); found {
			return blocks[index]
		}
	}
	return blockRecord{}
}

// commitBlock removes the result of findBlock. A staged block has replaced the ancestor of all locked ones.
func (u *uncommittedBlocks) commitBlock(height uint64) {
	if index, isStaged := findBlockRecord(u.staged, height); isStaged {
		u.locked, u.staged = nil, u.staged[index+1:]
	} else if index, isLocked := findBlockRecord(u.locked, height); isLocked {
		u.locked = slices.Delete(u.locked, 0, index+1)
	}
}

func (u *uncommittedBlocks) listBlocks() []blockRecord { return slices.Concat(u.locked, u.staged) }

// encodeLocations returns the field of a state record that locates the blocks. It is never empty.
// A salvage thus finds them before a damaged record, and knows when it lacks one.
func (u *uncommittedBlocks) encodeLocations() (encoded []byte) {
	for _, blocks := range [...][]blockRecord{u.locked, u.staged} {
		encoded = codec.AppendCount(encoded, len(blocks))
		for _, block := range blocks {
			encoded = block.location.appendTo(binary.AppendUvarint(encoded, block.height))
		}
	}
	return encoded
}

// decodeLocations reports whether encoded is the result of encodeLocations for a state record at offset.
func (u *uncommittedBlocks) decodeLocations(encoded []byte, offset uint32) bool {
	reader := codec.NewReader(encoded)
	for _, blocks := range [...]*[]blockRecord{&u.locked, &u.staged} {
		*blocks = make([]blockRecord, reader.ReadCount("block", len(encoded)))
		for index := range *blocks {
			(*blocks)[index] = blockRecord{height: reader.ReadUvarint(), location: readExtent(&reader)}
		}
	}
	return reader.Finish() == nil && !slices.ContainsFunc(u.listBlocks(), func(block blockRecord) bool { return block.location.end() > int64(offset) })
}
