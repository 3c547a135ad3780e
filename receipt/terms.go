package receipt

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/tevora-clearing/tessera/internal/common/codec"
)

// MaxWarrantNumberSize limits Terms.Warrant, in bytes.
const MaxWarrantNumberSize = 128

// LockPurpose says why a receipt is locked.
type LockPurpose uint8

// The purposes of a lock.
const (
	PurposePledge LockPurpose = iota + 1
	PurposeDelivery
	PurposeLoadOut
)

var purposeNames = [...]string{PurposePledge: "pledge", PurposeDelivery: "delivery", PurposeLoadOut: "load-out"}

// String returns "pledge", "delivery" or "load-out".
func (p LockPurpose) String() string {
	if p < PurposePledge || p > PurposeLoadOut {
		return fmt.Sprintf("LockPurpose(%d)", uint8(p))
	}
	return purposeNames[p]
}

// ParseLockPurpose is the inverse of LockPurpose.String.
func ParseLockPurpose(name string) (LockPurpose, error) {
	if index := slices.Index(purposeNames[:], name); index > 0 {
		return LockPurpose(index), nil
	}
	return 0, fmt.Errorf("purpose is %.40q, expected pledge, delivery or load-out", name)
}

// Lock gives Holder the control of a receipt whose owner keeps the title.
type Lock struct {
	Holder  PublicKey   `json:"holder"`
	Purpose LockPurpose `json:"purpose"`
	// ExpiresAt is 0 for a lock without an expiry.
	ExpiresAt Timestamp `json:"expires_at,omitzero"`
}

// IsExpired reports whether l has an expiry that is not after now.
func (l *Lock) IsExpired(now Timestamp) bool { return l.ExpiresAt != 0 && l.ExpiresAt <= now }

// Freeze is the authority's hold on a receipt.
type Freeze struct {
	Reference string `json:"reference"`
	// Since is the deadline of the order that froze the receipt.
	Since Timestamp `json:"since"`
}

// Terms restrict who can spend a state. Each field is zero if it does not apply. States share
// their Terms, so a value must not change once a state refers to it.
type Terms struct {
	Lock   Lock   `json:"lock,omitzero"`
	Freeze Freeze `json:"freeze,omitzero"`
	// Warrant is the warrant number of a lot that cannot be split or merged.
	Warrant string `json:"warrant,omitzero"`
}

const (
	termsHaveLock byte = 1 << iota
	termsHaveFreeze
	termsHaveWarrant
	termsFlagLimit
)

// GetValue returns the zero Terms for nil.
func (t *Terms) GetValue() Terms {
	if t == nil {
		return Terms{}
	}
	return *t
}

// newTerms returns nil for the zero Terms, which have no encoding.
func newTerms(value Terms) *Terms {
	if value == (Terms{}) {
		return nil
	}
	return new(value)
}

// HasLock reports whether t, which may be nil, has a lock. An expired lock stays until an order clears it.
func (t *Terms) HasLock() bool { return t != nil && t.Lock != Lock{} }

// HasFreeze reports whether t, which may be nil, has a freeze.
func (t *Terms) HasFreeze() bool { return t != nil && t.Freeze != Freeze{} }

// IsIndivisible reports whether t, which may be nil, has a warrant number.
func (t *Terms) IsIndivisible() bool { return t != nil && t.Warrant != "" }

// IsLockedTo reports whether t, which may be nil, has a lock of holder.
func (t *Terms) IsLockedTo(holder PublicKey) bool { return t.HasLock() && t.Lock.Holder == holder }

func (t *Terms) validate() error {
	switch {
	case t == nil:
	case *t == Terms{}:
		return errors.New("terms are present but empty")
	case t.HasLock() && (t.Lock.Purpose < PurposePledge || t.Lock.Purpose > PurposeLoadOut || t.Lock.ExpiresAt < 0):
		return fmt.Errorf("lock has purpose %d and expiry %d, expected a purpose of 1 to 3 and a non-negative time", t.Lock.Purpose, t.Lock.ExpiresAt)
	case t.HasFreeze() && (t.Freeze.Since <= 0 || !isBoundedText(t.Freeze.Reference, MaxReferenceSize)):
		return fmt.Errorf("freeze has time %d and a reference of %d bytes, expected a positive time and up to %d bytes of UTF-8",
			t.Freeze.Since, len(t.Freeze.Reference), MaxReferenceSize)
	case !isBoundedText(t.Warrant, MaxWarrantNumberSize):
		return fmt.Errorf("warrant number has %d bytes, expected up to %d bytes of UTF-8", len(t.Warrant), MaxWarrantNumberSize)
	}
	return nil
}

func isBoundedText(text string, maxSize int) bool {
	return len(text) <= maxSize && utf8.ValidString(text)
}

// appendTo encodes nil as one zero byte.
func (t *Terms) appendTo(buffer []byte) []byte {
	flagOffset := len(buffer)
	buffer = append(buffer, 0)
	if t.HasLock() {
		buffer[flagOffset] |= termsHaveLock
		buffer = binary.BigEndian.AppendUint64(append(append(buffer, t.Lock.Holder[:]...), byte(t.Lock.Purpose)), uint64(t.Lock.ExpiresAt))
	}
	if t.HasFreeze() {
		buffer[flagOffset] |= termsHaveFreeze
		buffer = binary.BigEndian.AppendUint64(codec.AppendString(buffer, t.Freeze.Reference), uint64(t.Freeze.Since))
	}
	if t.IsIndivisible() {
		buffer[flagOffset] |= termsHaveWarrant
		buffer = codec.AppendString(buffer, t.Warrant)
	}
	return buffer
}

func decodeTerms(reader *codec.Reader) *Terms {
	var terms Terms
	flags := byte(reader.ReadBounded("terms flags", uint64(termsFlagLimit-1)))
	if flags&termsHaveLock != 0 {
		reader.ReadInto(terms.Lock.Holder[:])
		terms.Lock.Purpose, terms.Lock.ExpiresAt = LockPurpose(reader.ReadUint8()), Timestamp(reader.ReadUint64())
	}
	if flags&termsHaveFreeze != 0 {
		terms.Freeze.Reference = string(reader.ReadFixed(reader.ReadCount("freeze reference byte", MaxReferenceSize)))
		terms.Freeze.Since = Timestamp(reader.ReadUint64())
	}
	if flags&termsHaveWarrant != 0 {
		terms.Warrant = string(reader.ReadFixed(reader.ReadCount("warrant number byte", MaxWarrantNumberSize)))
	}
	if terms.appendTo(nil)[0] != flags {
		reader.Failf("terms flags %#x name an empty field", flags)
	}
	return newTerms(terms)
}
