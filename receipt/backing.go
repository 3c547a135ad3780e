package receipt

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/label"
)

// Share is the quantity that one issuer's warehouse holds for a receipt.
// Metal quantities are in milligrams.
type Share struct {
	Issuer   label.LedgerID `json:"issuer"`
	Quantity uint64         `json:"quantity,string"`
}

// Backing lists a receipt's shares in strictly ascending order of issuer.
type Backing []Share

// Issuers returns the set of issuers.
func (b Backing) Issuers() label.Set {
	var issuers label.Set
	for _, share := range b {
		issuers.Add(share.Issuer)
	}
	return issuers
}

// Total returns the sum of the quantities, which fits 64 bits in a valid backing.
func (b Backing) Total() uint64 {
	var total uint64
	for _, share := range b {
		total += share.Quantity
	}
	return total
}

// Contains reports whether issuer has a share.
func (b Backing) Contains(issuer label.LedgerID) bool {
	_, found := b.findShare(issuer)
	return found
}

// findShare returns the index at which issuer's share is or would be inserted.
func (b Backing) findShare(issuer label.LedgerID) (int, bool) {
	for index, share := range b {
		if share.Issuer >= issuer {
			return index, share.Issuer == issuer
		}
	}
	return len(b), false
}

func (b Backing) validate(ledgerCount int) error {
	if len(b) == 0 {
		return errors.New("backing names no issuer")
	}
	var total, carry uint64
	for index, share := range b {
		total, carry = bits.Add64(total, share.Quantity, 0)
		switch {
		case int(share.Issuer) >= ledgerCount:
			return fmt.Errorf("issuer is %d, expected less than %d", share.Issuer, ledgerCount)
		case index > 0 && share.Issuer <= b[index-1].Issuer:
			return fmt.Errorf("issuer %d is repeated or out of order", share.Issuer)
		case share.Quantity == 0:
			return fmt.Errorf("quantity of issuer %d is 0, expected a positive value", share.Issuer)
		case carry != 0:
			return fmt.Errorf("%w: total quantity exceeds 64 bits", ErrOverflow)
		}
	}
	return nil
}

// Divide returns one backing per element of quantities, filled issuer by issuer
// so that each has few issuers, followed by the remainder if there is one.
func (b Backing) Divide(quantities []uint64) ([]Backing, error) {
	remainder := slices.Clone(b)
	parts := make([]Backing, len(quantities), len(quantities)+1)
	for index, quantity := range quantities {
		if quantity == 0 {
			return nil, fmt.Errorf("%w: quantity %d is 0 in the split", ErrInvalidQuantity, index+1)
		}
		for quantity > 0 {
			if len(remainder) == 0 {
				return nil, fmt.Errorf("%w: the split quantities exceed the receipt's total", ErrNotConserved)
			}
			taken := min(quantity, remainder[0].Quantity)
			parts[index] = append(parts[index], Share{Issuer: remainder[0].Issuer, Quantity: taken})
			quantity -= taken
			remainder[0].Quantity -= taken
			if remainder[0].Quantity == 0 {
				remainder = remainder[1:]
			}
		}
	}
	if len(remainder) > 0 {
		parts = append(parts, remainder)
	}
	return parts, nil
}

// AppendTo appends the canonical encoding of b.
func (b Backing) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendCount(buffer, len(b))
	for _, share := range b {
		buffer = binary.AppendUvarint(append(buffer, byte(share.Issuer)), share.Quantity)
	}
	return buffer
}

// decode reads the canonical encoding into b, reusing its memory.
func (b *Backing) decode(reader *codec.Reader) {
	*b = codec.Resize(*b, reader.ReadCount("issuer", label.MaxLedgers))
	shares := *b
	encoded, offset := reader.Position()
	for len(shares) > 0 && offset < len(encoded) {
		quantity, size := codec.DecodeShortUvarint(encoded[offset+1:])
		if size == 0 {
			break
		}
		shares[0] = Share{Issuer: label.LedgerID(encoded[offset]), Quantity: quantity}
		shares, offset = shares[1:], offset+1+size
	}
	reader.Advance(offset, nil)
	for index := range shares {
		shares[index] = Share{Issuer: label.LedgerID(reader.ReadUint8()), Quantity: reader.ReadUvarint()}
	}
}
