package codec

import (
	"encoding/binary"
	"math/bits"
)

// A quantity in milligrams takes five or six bytes as a varint, and a merged receipt has one for
// each issuer. These functions convert the up to eight bytes of a short varint as one word.

const continuationBits = 0x8080808080808080

// DecodeShortUvarint returns the size 0 unless encoded has at least 8 bytes, which start with a whole, minimal, nonzero varint.
func DecodeShortUvarint(encoded []byte) (value uint64, size int) {
	if len(encoded) < 8 {
		return 0, 0
	}
	word := binary.LittleEndian.Uint64(encoded)
	lastBit := bits.TrailingZeros64(^word & continuationBits)
	if lastBit == 64 || byte(word>>(lastBit&56)) == 0 {
		return 0, 0
	}
	word &= 1<<(lastBit&63) - 1
	word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
	word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
	return word&0x000000000fffffff | word&0x0fffffff00000000>>4, lastBit/8 + 1
}

// AppendUvarint is binary.AppendUvarint, except that it may overwrite up to 7 more bytes of the spare capacity of buffer.
func AppendUvarint(buffer []byte, value uint64) []byte {
	if value>>56 != 0 || cap(buffer)-len(buffer) < 8 {
		return binary.AppendUvarint(buffer, value)
	}
	word := value&0x000000000fffffff | value&0x00fffffff0000000<<4
	word = word&0x00003fff00003fff | word&0x0fffc0000fffc000<<2
	word = word&0x007f007f007f007f | word&0x3f803f803f803f80<<1
	lastShift := (bits.Len64(word|1) - 1) & 56
	return binary.LittleEndian.AppendUint64(buffer, word|continuationBits&(1<<lastShift-1))[:len(buffer)+lastShift/8+1]
}
