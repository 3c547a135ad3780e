package state

import (
	"encoding/binary"

	"github.com/tevora-clearing/tessera/internal/replica/table"
)

const multimapIndexSize = 4

// Multimap maps a 32-byte key to a list of fixed-size values, with one
// record per value so that an append takes constant time. Record 0 holds the count.
type Multimap struct {
	records   *table.Table
	valueSize int
}

// DeclareMultimap declares its table in store.
func DeclareMultimap(store *table.Store, name string, valueSize, memoryBytes int) Multimap {
	recordSize := multimapIndexSize + valueSize
	return Multimap{store.NewTable(name, DigestSize+multimapIndexSize, recordSize).SpillAbove(memoryBytes), valueSize}
}

func makeMultimapKey(key [DigestSize]byte, index uint32) []byte {
	return binary.BigEndian.AppendUint32(append(make([]byte, 0, DigestSize+multimapIndexSize), key[:]...), index)
}

// HasValues reports whether the list of key is not empty.
func (m Multimap) HasValues(key [DigestSize]byte) bool {
	return m.records.Len() > 0 && HasKey(m.records, makeMultimapKey(key, 0))
}

// IsEmpty reports whether no key has a value.
func (m Multimap) IsEmpty() bool { return m.records.Len() == 0 }

// AppendValue adds value to the list of key.
func (m Multimap) AppendValue(key [DigestSize]byte, value []byte) {
	buffer, count := make([]byte, 0, 64), uint32(0)
	if first, found := m.records.Get(makeMultimapKey(key, 0)); found {
		count = binary.BigEndian.Uint32(first)
		m.records.Put(makeMultimapKey(key, 0), append(binary.BigEndian.AppendUint32(buffer, count+1), first[multimapIndexSize:]...))
	}
	m.records.Put(makeMultimapKey(key, count), append(binary.BigEndian.AppendUint32(buffer, 1), value...))
}

// ListValues appends the values of key to buffer, oldest first.
func (m Multimap) ListValues(buffer []byte, key [DigestSize]byte) []byte {
	for index, count := uint32(0), uint32(1); index < count; index++ {
		value, found := m.records.Get(makeMultimapKey(key, index))
		if !found {
			break
		}
		count = max(count, binary.BigEndian.Uint32(value))
		buffer = append(buffer, value[multimapIndexSize:]...)
	}
	return buffer
}

// TakeValues is like ListValues, and deletes the values.
func (m Multimap) TakeValues(buffer []byte, key [DigestSize]byte) []byte {
	if m.records.Len() == 0 {
		return buffer
	}
	offset := len(buffer)
	buffer = m.ListValues(buffer, key)
	for index := uint32(0); offset < len(buffer); index, offset = index+1, offset+m.valueSize {
		m.records.Delete(makeMultimapKey(key, index))
	}
	return buffer
}
