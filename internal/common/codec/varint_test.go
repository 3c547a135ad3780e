package codec

import (
	"bytes"
	"encoding/binary"
	"testing"

	"pgregory.net/rapid"
)

func TestWordVarintsMatchTheStandardLibrary(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		value := rapid.Uint64().Draw(t, "value") >> rapid.IntRange(0, 63).Draw(t, "shift")
		expected := binary.AppendUvarint([]byte{1}, value)
		if encoded := AppendUvarint(append(make([]byte, 0, 16), 1), value); !bytes.Equal(encoded, expected) {
			t.Fatalf("AppendUvarint(%d) is %x, expected %x", value, encoded, expected)
		}
		// A changed byte can make the varint longer, shorter or not minimal.
		encoded := append(expected[1:], rapid.SliceOfN(rapid.Byte(), 8, 8).Draw(t, "suffix")...)
		encoded[rapid.IntRange(0, 8).Draw(t, "index")] &= rapid.SampledFrom([]byte{0, 0x7f, 0x80, 0xff}).Draw(t, "mask")
		value, size := binary.Uvarint(encoded)
		if size <= 0 || size > 8 || encoded[size-1] == 0 {
			value, size = 0, 0
		}
		if decoded, decodedSize := DecodeShortUvarint(encoded); decoded != value || decodedSize != size {
			t.Fatalf("DecodeShortUvarint(%x) is %d with size %d, expected %d and %d", encoded, decoded, decodedSize, value, size)
		}
	})
}
