package legacy

import (
	"encoding/binary"

	"github.com/tevora-clearing/tessera/internal/replica/table"
)

const multimapIndexSize = 4

// multimap maps a 32-byte key to a list of fixed-size values, with one
// record per value so that an append takes constant time. Record 0 holds the count.
type multimap struct {
	records   *table.Table
	valueSize int
}

func declareMultimap(store *table.Store, name string, valueSize, memoryBytes int) multimap {
	recordSize := multimapIndexSize + valueSize
	return multimap{store.NewTable(name, digestSize+multimapIndexSize, recordSize).SpillAbove(memoryBytes), valueSize}
}

func makeMultimapKey(key [digestSize]byte, index uint32) []byte {
	return binary.BigEndian.AppendUint32(append(make([]byte, 0, digestSize+multimapIndexSize), key[:]...), index)
}

func (m multimap) hasValues(key [digestSize]byte) bool {
	return m.records.Len() > 0 && hasKey(m.records, makeMultimapKey(key, 0))
}

func (m multimap) appendValue(key [digestSize]byte, value []byte) {
	buffer, count := make([]byte, 0, 64), uint32(0)
	if first, found := m.records.Get(makeMultimapKey(key, 0)); found {
		count = binary.BigEndian.Uint32(first)
		m.records.Put(makeMultimapKey(key, 0), append(binary.BigEndian.AppendUint32(buffer, count+1), first[multimapIndexSize:]...))
	}
	m.records.Put(makeMultimapKey(key, count), append(binary.BigEndian.AppendUint32(buffer, 1), value...))
}

// listValues appends the values of key to buffer, oldest first.
func (m multimap) listValues(buffer []byte, key [digestSize]byte) []byte {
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

// takeValues is like listValues, and deletes the values.
func (m multimap) takeValues(buffer []byte, key [digestSize]byte) []byte {
	if m.records.Len() == 0 {
		return buffer
	}
	offset := len(buffer)
	buffer = m.listValues(buffer, key)
	for index := uint32(0); offset < len(buffer); index, offset = index+1, offset+m.valueSize {
		m.records.Delete(makeMultimapKey(key, index))
	}
	return buffer
}
