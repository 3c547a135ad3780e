package signature

import (
	"encoding/binary"

	"filippo.io/edwards25519/field"
)

//go:generate go run ./generator -out arithmetic_amd64.s

const (
	laneCount = 8
	limbCount = 5
	limbBits  = 51
	limbMask  = 1<<limbBits - 1
)

// elementVector is eight values modulo 2^255 - 19 in radix 2^51, indexed by limb
// and lane. Limbs are below 2^51 + 2^18.
type elementVector [limbCount][laneCount]uint64

// pointVector is eight curve points in extended coordinates.
type pointVector struct{ x, y, z, t elementVector }

// In the assembly functions, outputs may alias inputs and counts must be positive.

//go:noescape
func addElements(out, a, b *elementVector)

//go:noescape
func subtractElements(out, a, b *elementVector)

//go:noescape
func multiplyElements(out, a, b *elementVector)

// reduceElement replaces a by its canonical representative.
//
//go:noescape
func reduceElement(a *elementVector)

// squareElements squares count adjacent vectors repetitions times each. One chain
// of squarings is bound by latency; several interleave.
//
//go:noescape
func squareElements(first *elementVector, count, repetitions int)

//go:noescape
func doublePoint(p *pointVector, repetitions int)

//go:noescape
func addPoints(out, p, q *pointVector, twoD *elementVector)

// selectMultiple sets each lane of out to its digit, in [-8, 8], times that lane's
// point, in constant time.
//
//go:noescape
func selectMultiple(out *pointVector, multiples *windowTable, digits *[laneCount]int64)

// selectEntries converts the digits at bits [shift, shift + width) of count rows
// into selections.
//
//go:noescape
func selectEntries(out *selection, rows *rowVector, count, shift, width int)

// addEntries adds the entries of count selections to p. It reads prefetchDistance
// selections past the last, whose addresses need not be valid.
//
//go:noescape
func addEntries(p *pointVector, selections *selection, count int)

// curveConstants holds each constant in all lanes.
type curveConstants struct {
	zero, one, d, twoD, sqrtMinusOne elementVector
	identity                         pointVector
}

var curve = computeCurveConstants()

func computeCurveConstants() *curveConstants {
	newElement := func(value uint32) *field.Element { return new(field.Element).Mult32(new(field.Element).One(), value) }
	d := new(field.Element).Invert(newElement(121666))
	d.Negate(d.Mult32(d, 121665))
	sqrtMinusOne, _ := new(field.Element).SqrtRatio(new(field.Element).Negate(newElement(1)), newElement(1))
	c := &curveConstants{}
	for lane := range laneCount {
		c.one[0][lane] = 1
		c.d.decodeLane(lane, (*[32]byte)(d.Bytes()))
		c.twoD.decodeLane(lane, (*[32]byte)(new(field.Element).Add(d, d).Bytes()))
		c.sqrtMinusOne.decodeLane(lane, (*[32]byte)(sqrtMinusOne.Bytes()))
	}
	c.identity = pointVector{y: c.one, z: c.one}
	return c
}

// extractBits returns at least 57 bits of a little-endian number, from bit offset.
func extractBits(encoded *[32]byte, offset int) uint64 {
	start := min(uint(offset)/8, 24)
	return binary.LittleEndian.Uint64(encoded[start:]) >> ((uint(offset) - 8*start) & 63)
}

// decodeLane sets one lane to the low 255 bits of encoded, which may exceed the modulus.
func (v *elementVector) decodeLane(lane int, encoded *[32]byte) {
	for limb := range v {
		v[limb][lane] = extractBits(encoded, limb*limbBits) & limbMask
	}
}

// encodeLane returns one lane of a vector that reduceElement has reduced.
func (v *elementVector) encodeLane(lane int) (encoded [32]byte) {
	for word := range 4 {
		usedBits := word * (64 - limbBits)
		binary.LittleEndian.PutUint64(encoded[8*word:], v[word][lane]>>usedBits|v[word+1][lane]<<(limbBits-usedBits))
	}
	return encoded
}

func (v *elementVector) copyLane(lane int, source *elementVector, sourceLane int) {
	for limb := range v {
		v[limb][lane] = source[limb][sourceLane]
	}
}

// findZeroLanes reduces v and returns a bit mask of its lanes that are zero.
func (v *elementVector) findZeroLanes() (mask uint8) {
	reduceElement(v)
	for lane := range laneCount {
		mask |= uint8(((v[0][lane]|v[1][lane]|v[2][lane]|v[3][lane]|v[4][lane])-1)>>63) << lane
	}
	return mask
}
