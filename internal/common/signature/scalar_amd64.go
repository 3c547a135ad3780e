package signature

import (
	"encoding/binary"
	"math/bits"
)

// groupOrder is the order of the base point.
var groupOrder = uint256{0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, 1 << 60}

// addMasked adds addend to u if mask is all ones, and nothing if it is zero.
func (u *uint256) addMasked(addend *uint256, mask uint64) {
	a0, a1, a2, a3 := addend[0]&mask, addend[1]&mask, addend[2]&mask, addend[3]&mask
	var carry uint64
	u[0], carry = bits.Add64(u[0], a0, 0)
	u[1], carry = bits.Add64(u[1], a1, carry)
	u[2], carry = bits.Add64(u[2], a2, carry)
	u[3], _ = bits.Add64(u[3], a3, carry)
}

// reduceWide returns a little-endian number modulo groupOrder, in constant time.
// The library's reduction would be a tenth of a verification.
func reduceWide(encoded *[64]byte) uint256 {
	order := binary.LittleEndian
	r := uint256{order.Uint64(encoded[40:]), order.Uint64(encoded[48:]), order.Uint64(encoded[56:])}
	for offset := 32; offset >= 0; offset -= 8 {
		// With groupOrder = 2^252 + c, the value r * 2^64 + word = q * 2^252 + low is
		// congruent to low - q*c, which is above -2^190. q is at most 2^64.
		quotient, topMask := r[2]>>60|r[3]<<4, -(r[3] >> 60)
		carry, p0 := bits.Mul64(quotient, groupOrder[0])
		p2, p1 := bits.Mul64(quotient, groupOrder[1])
		p1, carry = bits.Add64(p1, carry, 0)
		p1, p2 = p1|groupOrder[0]&topMask, (p2+carry)|groupOrder[1]&topMask
		low1, low2, low3 := r[0], r[1], r[2]&(1<<60-1)
		var borrow uint64
		r[0], borrow = bits.Sub64(order.Uint64(encoded[offset:]), p0, 0)
		r[1], borrow = bits.Sub64(low1, p1, borrow)
		r[2], borrow = bits.Sub64(low2, p2, borrow)
		r[3], borrow = bits.Sub64(low3, 0, borrow)
		r.addMasked(&groupOrder, -borrow)
	}
	return r
}

// signedDigits has one bit per digit of a scalar: 1 for +1 and 0 for -1. Its methods
// take constant time.
type signedDigits [40]byte

// recodeScalar sets a zero d to digitCount digits. Their sum is always odd, so an even
// scalar is first increased by the group order.
func (d *signedDigits) recodeScalar(scalar *uint256, digitCount int, isNegated bool) {
	odd := *scalar
	odd.addMasked(&groupOrder, odd[0]&1-1)
	// The bits are (odd + 2^digitCount - 1) / 2.
	words := [len(d) / 8]uint64{odd[0]>>1 | odd[1]<<63, odd[1]>>1 | odd[2]<<63, odd[2]>>1 | odd[3]<<63, odd[3] >> 1}
	words[(digitCount-1)/64] |= 1 << ((digitCount - 1) % 64)
	for index, word := range &words {
		if isNegated {
			word = ^word
		}
		binary.LittleEndian.PutUint64(d[8*index:], word)
	}
}

// extractColumns computes the columns whose first teeth start at the digit offset.
// Each is twice the index of its entry, plus 1 if the entry is to be subtracted.
func (d *signedDigits) extractColumns(columns *[columnGroupSize]uint16, shape *combShape, offset int) {
	const fieldOnes = 0x0001_0001_0001_0001
	loadTooth := func(start uint) uint16 { return uint16(binary.LittleEndian.Uint32(d[start/8%32:]) >> (start % 8)) }
	start := uint(offset + (shape.toothCount-1)*shape.spacing)
	isNegative := ^loadTooth(start)
	// The 16-bit field q of sum r is column 4q + r.
	var sum0, sum1, sum2, sum3 uint64
	appendBits := func(tooth uint16) {
		spread := uint64(tooth) | uint64(tooth)<<12
		spread |= spread << 24
		sum0, sum1 = 2*sum0+spread&fieldOnes, 2*sum1+spread>>1&fieldOnes
		sum2, sum3 = 2*sum2+spread>>2&fieldOnes, 2*sum3+spread>>3&fieldOnes
	}
	for start > uint(offset) {
		start -= uint(shape.spacing)
		appendBits(loadTooth(start) ^ isNegative)
	}
	appendBits(isNegative)
	for first := 0; first < columnGroupSize; first += 4 {
		columns[first], columns[first+1], columns[first+2], columns[first+3] = uint16(sum0), uint16(sum1), uint16(sum2), uint16(sum3)
		sum0, sum1, sum2, sum3 = sum0>>16, sum1>>16, sum2>>16, sum3>>16
	}
}
