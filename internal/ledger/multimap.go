package ledger

import (
	"encoding/binary"

	"github.com/tevora-clearing/tessera/internal/table"
	"github.com/tevora-clearing/tessera/receipt"
)

const multimapIndexSize = 4

// multimap maps a 32-byte key to a list of fixed-size values, with one record
// per value so that an append takes constant time. Record 0 holds the count.
type multimap struct{ records *table.Table }

func declareMultimap(store *table.Store, name string, valueSize, memoryBytes int) multimap {
	return multimap{store.NewTable(name, digestSize+multimapIndexSize, multimapIndexSize+valueSize).SpillAbove(memoryBytes)}
}

func (m multimap) prefetchKey(key *receipt.Digest) {
	var recordKey [digestSize + multimapIndexSize]byte
	copy(recordKey[:], key[:])
	m.records.Prefetch(recordKey[:])
}

func (m multimap) appendValue(key [digestSize]byte, value []byte) {
	var recordKey [digestSize + multimapIndexSize]byte
	copy(recordKey[:], key[:])
	buffer := make([]byte, 0, 64)
	if first, found := m.records.Get(recordKey[:]); found {
		count := binary.BigEndian.Uint32(first)
		m.records.Put(recordKey[:], append(binary.BigEndian.AppendUint32(buffer, count+1), first[multimapIndexSize:]...))
		binary.BigEndian.PutUint32(recordKey[digestSize:], count)
	}
	m.records.Put(recordKey[:], append(binary.BigEndian.AppendUint32(buffer, 1), value...))
}

// takeValues deletes the values of key and appends them to buffer, oldest first.
func (m multimap) takeValues(buffer []byte, key [digestSize]byte) []byte {
	var recordKey [digestSize + multimapIndexSize]byte
	copy(recordKey[:], key[:])
	for index, count := uint32(0), uint32(1); index < count; index++ {
		binary.BigEndian.PutUint32(recordKey[digestSize:], index)
		value, found := m.records.Get(recordKey[:])
		if !found {
			break
		}
		count = max(count, binary.BigEndian.Uint32(value))
		buffer = append(buffer, value[multimapIndexSize:]...)
		m.records.Delete(recordKey[:])
	}
	return buffer
}
