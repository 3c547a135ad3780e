package orderstore

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math/bits"
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// maskChecksum returns a CRC as Pebble's logs store it. Pebble does not export that function.
func maskChecksum(checksum uint32) uint32 { return bits.RotateLeft32(checksum, 17) + 0xa282ead8 }

// hasCorrectableChunk reports whether the first invalid chunk from offset on has a checksum that proves a complete write.
func hasCorrectableChunk(log []byte, offset int, logNumber uint32) bool {
	for offset+shortHeaderBytes <= len(log) {
		block := log[offset:min(len(log), (offset/logBlockBytes+1)*logBlockBytes)]
		chunkBytes := getChunkHeaderBytes(log) + int(binary.LittleEndian.Uint16(block[chunkLengthOffset:]))
		if chunkBytes > len(block) || binary.LittleEndian.Uint32(block[chunkLogNumberOffset:]) != logNumber {
			return hasCorrectableHeader(block, logNumber)
		}
		stored, computed := binary.LittleEndian.Uint32(block), crc32.Checksum(block[chunkTypeOffset:chunkBytes], checksumTable)
		if stored != maskChecksum(computed) {
			return isSingleBitError(stored, computed, chunkBytes-chunkTypeOffset) || hasCorrectableHeader(block, logNumber)
		}
		offset = skipPadding(log, offset+chunkBytes)
	}
	return false
}

// hasCorrectableHeader reports whether block starts with a chunk that is valid with logNumber and some length.
func hasCorrectableHeader(block []byte, logNumber uint32) bool {
	block = bytes.Clone(block)
	binary.LittleEndian.PutUint32(block[chunkLogNumberOffset:], logNumber)
	var computed uint32
	for index := chunkTypeOffset; index < len(block); index++ {
		computed = crc32.Update(computed, checksumTable, block[index:index+1])
		if index >= shortHeaderBytes && maskChecksum(computed) == binary.LittleEndian.Uint32(block) {
			return true
		}
	}
	return false
}

// isSingleBitError reports whether one flipped bit, in stored or in the byteCount bytes whose CRC is computed, explains their mismatch.
func isSingleBitError(stored, computed uint32, byteCount int) bool {
	// A CRC is linear, so the effect of a flip depends only on its distance from the end.
	difference := uint32(1)
	for range 8 * byteCount {
		difference = difference>>1 ^ crc32.Castagnoli*(difference&1)
		if maskChecksum(computed^difference) == stored {
			return true
		}
	}
	return bits.OnesCount32(stored^maskChecksum(computed)) == 1
}
