package label

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"iter"
	"math/bits"
	"slices"
	"strconv"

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
type Set [4]uint64

// NewSet returns the set of the given ledgers.
func NewSet(ledgers ...LedgerID) Set {
	var set Set
	for _, ledger := range ledgers {
		set.Add(ledger)
	}
	return set
}

// NewRangeSet returns the set of ledgers 0 to ledgerCount-1.
func NewRangeSet(ledgerCount int) Set {
	var set Set
	for word := range set {
		set[word] = 1<<min(max(ledgerCount-64*word, 0), 64) - 1
	}
	return set
}

// Add inserts ledger.
func (s *Set) Add(ledger LedgerID) { s[ledger/64] |= 1 << (ledger % 64) }

// Remove deletes ledger.
func (s *Set) Remove(ledger LedgerID) { s[ledger/64] &^= 1 << (ledger % 64) }

// addAll and removeAll work in place. The processor stalls on the copy of a set whose words were just written.
func (s *Set) addAll(other *Set) {
	s[0], s[1], s[2], s[3] = s[0]|other[0], s[1]|other[1], s[2]|other[2], s[3]|other[3]
}

func (s *Set) removeAll(other *Set) {
	s[0], s[1], s[2], s[3] = s[0]&^other[0], s[1]&^other[1], s[2]&^other[2], s[3]&^other[3]
}

// Contains reports whether ledger is a member.
func (s Set) Contains(ledger LedgerID) bool { return s[ledger/64]>>(ledger%64)&1 != 0 }

// IsEmpty reports whether s has no member.
func (s Set) IsEmpty() bool { return s[0]|s[1]|s[2]|s[3] == 0 }

// Len returns the number of members.
func (s Set) Len() int {
	return bits.OnesCount64(s[0]) + bits.OnesCount64(s[1]) + bits.OnesCount64(s[2]) + bits.OnesCount64(s[3])
}

// Union returns the ledgers that are in s or in other.
func (s Set) Union(other Set) Set {
	return Set{s[0] | other[0], s[1] | other[1], s[2] | other[2], s[3] | other[3]}
}

// Intersect returns the ledgers that are in both s and other.
func (s Set) Intersect(other Set) Set {
	return Set{s[0] & other[0], s[1] & other[1], s[2] & other[2], s[3] & other[3]}
}

// Subtract returns the ledgers that are in s and not in other.
func (s Set) Subtract(other Set) Set {
	return Set{s[0] &^ other[0], s[1] &^ other[1], s[2] &^ other[2], s[3] &^ other[3]}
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
		for index, word := range s {
			for ; word != 0; word &= word - 1 {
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
	if err := json.Unmarshal(data, &members); err != nil {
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
func (s Set) AppendTo(buffer []byte) []byte { return s.appendBitmap(buffer) }

func (s *Set) appendBitmap(buffer []byte) []byte {
	fullWords, lastWord := 0, s[0]
	if s[1]|s[2]|s[3] != 0 {
		for index, word := range s {
			if word != 0 {
				fullWords, lastWord = index, word
			}
		}
	}
	zeroByteCount := bits.LeadingZeros64(lastWord) / 8
	buffer = append(buffer, byte(8*fullWords+8-zeroByteCount))
	for _, word := range s[:fullWords] {
		buffer = binary.LittleEndian.AppendUint64(buffer, word)
	}
	// A loop over the bytes would end with an unpredictable branch.
	buffer = binary.LittleEndian.AppendUint64(buffer, lastWord)
	return buffer[:len(buffer)-zeroByteCount]
}

// DecodeAt reads the output of AppendTo from encoded[offset:] into s, reusing its
// memory, and returns the offset at which it ends. It checks only the encoding.
func (s *Set) DecodeAt(encoded []byte, offset int) (end int, err error) {
	reader := codec.NewReaderAt(encoded, offset)
	s.decode(&reader)
	return reader.Offset(), reader.Err()
}

func (s *Set) decode(reader *codec.Reader) {
	size := int(reader.ReadUint8())
	*s = Set{}
	index, lastSize := 0, size
	for ; lastSize > 8 && index < len(s)-1; index, lastSize = index+1, lastSize-8 {
		s[index] = reader.ReadLittleEndian(8)
	}
	s[index] = reader.ReadLittleEndian(min(lastSize, 8))
	if (bits.Len64(s[index])+7)/8 != lastSize {
		reader.Failf("ledger bitmap of %d bytes is too long or has a trailing zero byte", size)
		*s = Set{}
	}
}
