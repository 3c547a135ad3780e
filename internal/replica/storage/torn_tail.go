package storage

import (
	"bytes"
	"encoding/binary"
)

// sectorBytes is the least unit that a disk writes atomically.
const sectorBytes = 512

// provesDamage reports whether the invalid record at offset of a segment cannot be a torn tail. Either a
// later marker shows that it was synced, or every sector from it up to a later state record was written.
// A sync ends with a state record that repeats an earlier one, so damage to that record loses nothing.
func provesDamage(data []byte, offset int, salt uint64) bool {
	// A valid record can end with zeros that are alone in their sector.
	written := data[:min(findUnwrittenSector(data, offset)/sectorBytes*sectorBytes+sectorBytes, len(data))]
	return containsRecord(data, offset, salt, recordMarker, salt) || containsRecord(written, offset, salt, recordState, 0)
}

// findUnwrittenSector returns the start of the first sector whose bytes from offset on are zeros, or the size of data.
func findUnwrittenSector(data []byte, offset int) int {
	for offset < len(data) {
		end := min(offset-offset%sectorBytes+sectorBytes, len(data))
		if len(bytes.TrimLeft(data[offset:end], "\x00")) == 0 {
			break
		}
		offset = end
	}
	return offset
}

// containsRecord reports whether a valid record with kind and height starts at or after offset.
func containsRecord(data []byte, offset int, salt uint64, kind recordKind, height uint64) bool {
	pattern := binary.BigEndian.AppendUint64([]byte{byte(kind)}, height)
	for falseCount := 0; offset+recordHeaderBytes <= len(data) && falseCount < maxFalseRecordCount; falseCount++ {
		distance := bytes.Index(data[offset+recordKindOffset:], pattern)
		if distance < 0 {
			return false
		}
		offset += distance
		_, _, valid := parseRecord(data[offset:], salt, uint32(offset))
		if valid {
			return true
		}
		offset++
	}
	return false
}
