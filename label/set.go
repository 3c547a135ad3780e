package label

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"iter"
	"math/bits"
	"slices"
	"strconv"

	"github.com/tevora-clearing/tessera/internal/common/boundedjson"
	"github.com/tevora-clearing/tessera/internal/common/codec"
)

// MaxLedgers is the number of distinct ledger IDs.
const MaxLedgers = 256

// LedgerID is the index of a ledger in the manifest.
type LedgerID uint8

// MarshalJSON encodes id as a number. Without it, encoding/json would encode a
// []LedgerID as a base64 string.
func (id LedgerID) MarshalJSON() ([]byte, error) {
	return strconv.AppendUint(nil, uint64(id), 10), nil
}

// Set is a set of ledgers. It is a comparable value whose zero value is empty.
type Set struct {
	// The compiler keeps fields in registers, which it never does for an array.
	word0, word1, word2, word3 uint64
}

const wordCount = MaxLedgers / 64

// newWordSet returns the set whose members are 64*index plus the bit positions of word.
func newWordSet(index int, word uint64) Set {
	switch index {
	case 0:
		return Set{word0: word}
	case 1:
		return Set{word1: word}
	case 2:
		return Set{word2: word}
	}
	return Set{word3: word}
}

// getWord returns the word that has the bit of ledger.
func (s *Set) getWord(ledger LedgerID) *uint64 {
	switch {
	case ledger < 64:
		return &s.word0
	case ledger < 128:
		return &s.word1
	case ledger < 192:
		return &s.word2
	}
	return &s.word3
}

// shiftDown removes the lowest 64 ledgers and lowers the IDs of the others by 64.
func (s Set) shiftDown() Set { return Set{s.word1, s.word2, s.word3, 0} }

// NewSet returns the set of the given ledgers.
func NewSet(ledgers ...LedgerID) Set {
	var set Set
	for _, ledger := range ledgers {
		set = set.Union(newWordSet(int(ledger/64), 1<<(ledger%64)))
	}
	return set
}

// NewBitmapSet returns the set that has ledger 64*i+j if bit j of words[i] is 1. It ignores words after the fourth.
func NewBitmapSet(words ...uint64) Set {
	var padded [wordCount]uint64
	copy(padded[:], words)
	return Set{padded[0], padded[1], padded[2], padded[3]}
}

// NewRangeSet returns the set of ledgers 0 to ledgerCount-1.
func NewRangeSet(ledgerCount int) Set {
	var set Set
	for index := range wordCount {
		set = set.Union(newWordSet(index, 1<<min(max(ledgerCount-64*index, 0), 64)-1))
	}
	return set
}

// Add inserts ledger.
func (s *Set) Add(ledger LedgerID) { *s.getWord(ledger) |= 1 << (ledger % 64) }

// Remove deletes ledger.
func (s *Set) Remove(ledger LedgerID) { *s.getWord(ledger) &^= 1 << (ledger % 64) }

// Contains reports whether ledger is a member.
func (s Set) Contains(ledger LedgerID) bool {
	for ; ledger >= 64; ledger -= 64 {
		s = s.shiftDown()
	}
	return s.word0>>ledger&1 != 0
}

// IsEmpty reports whether s has no member.
func (s Set) IsEmpty() bool { return s.word0|s.word1|s.word2|s.word3 == 0 }

// Len returns the number of members.
func (s Set) Len() int {
	return bits.OnesCount64(s.word0) + bits.OnesCount64(s.word1) + bits.OnesCount64(s.word2) + bits.OnesCount64(s.word3)
}

// Union returns the ledgers that are in s or in other.
func (s Set) Union(other Set) Set {
	return Set{s.word0 | other.word0, s.word1 | other.word1, s.word2 | other.word2, s.word3 | other.word3}
}

// Intersect returns the ledgers that are in both s and other.
func (s Set) Intersect(other Set) Set {
	return Set{s.word0 & other.word0, s.word1 & other.word1, s.word2 & other.word2, s.word3 & other.word3}
}

// Subtract returns the ledgers that are in s and not in other.
func (s Set) Subtract(other Set) Set {
	return Set{s.word0 &^ other.word0, s.word1 &^ other.word1, s.word2 &^ other.word2, s.word3 &^ other.word3}
}

// Intersects reports whether s and other share a member.
func (s Set) Intersects(other Set) bool { return !s.Intersect(other).IsEmpty() }

// IsSubsetOf reports whether every member of s is in other.
func (s Set) IsSubsetOf(other Set) bool { return s.Subtract(other).IsEmpty() }

// First returns the lowest member, or 0 if s is empty.
func (s Set) First() LedgerID {
	for ledger := range s.All() {
		return ledger
	}
	return 0
}

// All iterates over the members in ascending order.
func (s Set) All() iter.Seq[LedgerID] {
	return func(yield func(LedgerID) bool) {
		for index, rest := 0, s; !rest.IsEmpty(); index, rest = index+1, rest.shiftDown() {
			for word := rest.word0; word != 0; word &= word - 1 {
				if !yield(LedgerID(index*64 + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

// Members returns the members in ascending order. The result is never nil.
func (s Set) Members() []LedgerID { return slices.AppendSeq(make([]LedgerID, 0, s.Len()), s.All()) }

// String returns the members in the form {0,3,7}.
func (s Set) String() string {
	text := []byte{'{'}
	for ledger := range s.All() {
		if len(text) > 1 {
			text = append(text, ',')
		}
		text = strconv.AppendUint(text, uint64(ledger), 10)
	}
	return string(text) + "}"
}

// MarshalJSON encodes s as an array of ledger numbers.
func (s Set) MarshalJSON() ([]byte, error) { return json.Marshal(s.Members()) }

// UnmarshalJSON decodes an array of ledger numbers.
func (s *Set) UnmarshalJSON(data []byte) error {
	var members []uint
	if err := boundedjson.Unmarshal(data, &members); err != nil {
		return err
	}
	*s = Set{}
	for _, member := range members {
		if member >= MaxLedgers {
			return fmt.Errorf("ledger is %d, expected less than %d", member, MaxLedgers)
		}
		s.Add(LedgerID(member))
	}
	return nil
}

// AppendTo appends the canonical encoding: a size byte and a little-endian
// bitmap without trailing zero bytes.
func (s Set) AppendTo(buffer []byte) []byte {
	start := len(buffer)
	buffer = append(buffer, 0)
	for ; !s.shiftDown().IsEmpty(); s = s.shiftDown() {
		buffer = binary.LittleEndian.AppendUint64(buffer, s.word0)
	}
	// A loop over the bytes would end with an unpredictable branch.
	buffer = binary.LittleEndian.AppendUint64(buffer, s.word0)
	end := len(buffer) - bits.LeadingZeros64(s.word0)/8
	buffer[start] = byte(end - start - 1)
	return buffer[:end]
}

// DecodeAt reads the output of AppendTo from encoded[offset:] into s, reusing its
// memory, and returns the offset at which it ends. It checks only the encoding.
func (s *Set) DecodeAt(encoded []byte, offset int) (end int, err error) {
	if end, isShort := s.decodeShortSet(encoded, offset); isShort {
		return end, nil
	}
	reader := codec.NewReaderAt(encoded, offset)
	s.decodeAnySet(&reader)
	return reader.Offset(), reader.Err()
}

// decodeShortSet decodes a valid set of the first 64 ledgers without a branch on its size, and reports false for other input.
func (s *Set) decodeShortSet(encoded []byte, offset int) (end int, isShort bool) {
	if len(encoded)-offset < 9 {
		return 0, false
	}
	size := int(encoded[offset])
	word := binary.LittleEndian.Uint64(encoded[offset+1:offset+9]) & (1<<uint(8*size) - 1)
	*s, end = Set{word0: word}, offset+1+size
	return end, (bits.Len64(word)+7)/8 == size
}

func (s *Set) decode(reader *codec.Reader) {
	if end, isShort := s.decodeShortSet(reader.Position()); isShort {
		reader.Advance(end, nil)
	} else {
		s.decodeAnySet(reader)
	}
}

func (s *Set) decodeAnySet(reader *codec.Reader) {
	size := int(reader.ReadUint8())
	var decoded Set
	index, lastSize := 0, size
	for ; lastSize > 8 && index < wordCount-1; index, lastSize = index+1, lastSize-8 {
		decoded = decoded.Union(newWordSet(index, reader.ReadLittleEndian(8)))
	}
	lastWord := reader.ReadLittleEndian(min(lastSize, 8))
	*s = decoded.Union(newWordSet(index, lastWord))
	if (bits.Len64(lastWord)+7)/8 != lastSize {
		reader.Failf("ledger bitmap of %d bytes is too long or has a trailing zero byte", size)
		*s = Set{}
	}
}
