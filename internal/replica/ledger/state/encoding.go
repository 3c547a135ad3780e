package state

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/preimage"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// Sizes of encoded values, in bytes.
const (
	IDSize      = len(receipt.ID{})
	DigestSize  = len(receipt.Digest{})
	OrderIDSize = len(receipt.OrderID{})
	TimeSize    = 8
	HeightSize  = 8
)

// DecodeSet decodes a stored set. An absent value is the empty set.
func DecodeSet(value []byte) (set label.Set) {
	if len(value) > 0 {
		_, err := set.DecodeAt(value, 0)
		CheckStoredValue("ledger set", err)
	}
	return set
}

// CheckStoredValue stops the replica if a value that it wrote itself does not
// decode, because its memory is then corrupt.
func CheckStoredValue(name string, err error) {
	if err != nil {
		panic(fmt.Sprintf("ledger: stored %s is corrupt: %v", name, err))
	}
}

// AppendTime appends value in TimeSize bytes.
func AppendTime(buffer []byte, value receipt.Timestamp) []byte {
	return binary.BigEndian.AppendUint64(buffer, uint64(value))
}

// ReadTime reads a result of AppendTime.
func ReadTime(reader *codec.Reader) receipt.Timestamp { return receipt.Timestamp(reader.ReadUint64()) }

// AppendPosition appends the position of an input in its order.
func AppendPosition(buffer []byte, position receipt.Position) []byte {
	return preimage.AppendPosition(buffer, position.Item, position.Index)
}

// ReadPosition reads a result of AppendPosition.
func ReadPosition(reader *codec.Reader) receipt.Position {
	return receipt.Position{Item: int(reader.ReadUvarint()), Index: int(reader.ReadUvarint())}
}

// GetUint64 returns the value of key, or 0 if it is absent.
func GetUint64(source *table.Table, key []byte) uint64 {
	if value, found := source.Get(key); found {
		return binary.BigEndian.Uint64(value)
	}
	return 0
}

// HasKey reports whether source has a record under key.
func HasKey(source *table.Table, key []byte) bool {
	_, found := source.Get(key)
	return found
}

// ScanAll visits the records in memory and the spilled ones, until visit returns false.
func ScanAll(source *table.Table, visit func(key, value []byte) bool) {
	if _, isDone := source.Scan(0, visit); isDone {
		source.ScanSpilled(nil, visit)
	}
}

// SelectKeys returns the sorted keys of the records, in memory or spilled, whose values isSelected accepts.
func SelectKeys(source *table.Table, isSelected func(value []byte) bool) (keys [][]byte) {
	ScanAll(source, func(key, value []byte) bool {
		if isSelected(value) {
			keys = append(keys, bytes.Clone(key))
		}
		return true
	})
	slices.SortFunc(keys, bytes.Compare)
	return keys
}

// ExtendSlice lengthens values by one element. An element within the old capacity
// keeps its contents, so that its slices can be reused.
func ExtendSlice[T any](values []T) []T { return codec.Resize(values, len(values)+1) }
