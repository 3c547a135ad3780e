package codec

import (
	"encoding/binary"
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

// sample has one field for each primitive.
type sample struct {
	flag         bool
	narrow       uint32
	wide, varint uint64
	text         string
	hashes       [][32]byte
}

func (s *sample) appendTo(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(AppendBool(buffer, s.flag), s.narrow)
	buffer = binary.AppendUvarint(binary.BigEndian.AppendUint64(buffer, s.wide), s.varint)
	return AppendHashes(AppendString(buffer, s.text), s.hashes)
}

func (s *sample) Decode(reader *Reader) {
	s.flag, s.narrow, s.wide, s.varint = reader.ReadBool(), reader.ReadUint32(), reader.ReadUint64(), reader.ReadUvarint()
	s.text, s.hashes = string(reader.ReadBytes()), reader.ReadHashes([][32]byte{}, "hash", 2)
}

func TestOnlyTheCompleteEncodingDecodes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := sample{
			flag: rapid.Bool().Draw(t, "flag"), narrow: rapid.Uint32().Draw(t, "narrow"), wide: rapid.Uint64().Draw(t, "wide"),
			varint: rapid.Uint64().Draw(t, "varint"), text: strings.Repeat("x", rapid.IntRange(0, 300).Draw(t, "textSize")),
			hashes: rapid.SliceOfN(rapid.Make[[32]byte](), 0, 2).Draw(t, "hashes"),
		}
		encoded := expected.appendTo(nil)
		if actual, err := Parse[sample](encoded); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("decoded %+v with error %v, expected %+v", actual, err, expected)
		}
		extended := append(slices.Clone(encoded), 0)
		for size := range len(extended) + 1 {
			if _, err := Parse[sample](extended[:size]); size != len(encoded) && !errors.Is(err, ErrMalformed) {
				t.Fatalf("%d of %d bytes: error is %v, expected %v", size, len(encoded), err, ErrMalformed)
			}
		}
	})
}

func TestReaderKeepsItsFirstError(t *testing.T) {
	readVarint := func(reader *Reader) { reader.ReadUvarint() }
	readCount := func(reader *Reader) { reader.ReadCount("item", 3) }
	readNested := func(reader *Reader) {
		reader.ReadUint8()
		nested := NewReaderAt(reader.Position())
		nested.ReadUint32()
		reader.Advance(nested.Offset(), nested.Err())
	}
	for _, test := range []struct {
		encoded  string
		read     func(*Reader)
		expected string
	}{
		{"\x02", func(reader *Reader) { reader.ReadBool() }, "boolean is 2"},
		{"\x05", func(reader *Reader) { reader.ReadBounded("index", 4) }, "index is 5, limit is 4"},
		{"\x81\x00", readVarint, "varint"},
		{"\x81", readVarint, "varint"},
		{strings.Repeat("\xff", 9) + "\x02", readVarint, "varint"},
		{"\x04abcd", readCount, "item count is 4, limit is 3"},
		{"\x03ab", readCount, "only 2 bytes remain"},
		{"", readNested, "offset 0: expected 1 bytes, 0 remain"},
		{"abc", readNested, "offset 1: expected 4 bytes, 2 remain"},
	} {
		reader := NewReader([]byte(test.encoded))
		test.read(&reader)
		if value := reader.ReadUint8(); value != 0 {
			t.Errorf("%x: the read after the error returned %d, expected 0", test.encoded, value)
		}
		readNested(&reader)
		reader.Failf("later error")
		if err := reader.Finish(); !errors.Is(err, ErrMalformed) || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%x: error is %v, expected %q", test.encoded, err, test.expected)
		}
	}
}

// ReadLittleEndian has one branch for the last 7 bytes of the input and one for the others.
func TestReadLittleEndianIgnoresFollowingBytes(t *testing.T) {
	encoded := []byte{1, 2, 3, 4, 5, 6, 7, 0xf8, 9}
	for size := range 9 {
		var padded [8]byte
		copy(padded[:], encoded[:size])
		expected := binary.LittleEndian.Uint64(padded[:])
		for _, input := range [][]byte{encoded[:size], encoded} {
			reader := NewReader(input)
			actual := reader.ReadLittleEndian(size)
			if actual != expected || reader.Offset() != size {
				t.Errorf("%d bytes of %x: value is %#x and offset is %d, expected %#x", size, input, actual, reader.Offset(), expected)
			}
		}
	}
}

func TestResizeKeepsElementsWithinTheCapacity(t *testing.T) {
	for _, expected := range [][]int{{1, 2}, {1, 2, 3, 0, 0}} {
		if actual := Resize([]int{1, 2, 3}[:1], len(expected)); !slices.Equal(actual, expected) {
			t.Errorf("result is %v, expected %v", actual, expected)
		}
	}
}

func TestReserveDoublesTheCapacity(t *testing.T) {
	values := append(make([]byte, 0, 4), 1, 2, 3)
	if same := Reserve(values, 1); &same[0] != &values[0] {
		t.Error("Reserve has copied a slice that has room")
	}
	for count, expected := range map[int]int{2: 8, 10: 13} {
		if grown := Reserve(values, count); cap(grown) != expected || string(grown) != string(values) {
			t.Errorf("Reserve(%d) gives %v with capacity %d, expected %v and %d", count, grown, cap(grown), values, expected)
		}
	}
}
