package signature

import (
	"encoding/binary"
	"math"
	"unsafe"
)

const (
	maxLaneCount  = 8
	avx2LaneCount = 4
	limbCount     = 5
	limbBits      = 51
	limbMask      = 1<<limbBits - 1
	avx2LimbCount = 6
)

// uint256 is a scalar, a field element or an encoded point, least significant word first.
type uint256 [4]uint64

// signBit is the sign of x in the last word of an encoded point.
const signBit = 1 << 63

func decodeUint256(encoded []byte) uint256 {
	order := binary.LittleEndian
	return uint256{order.Uint64(encoded), order.Uint64(encoded[8:]), order.Uint64(encoded[16:]), order.Uint64(encoded[24:])}
}

func (u *uint256) encodeInto(encoded []byte) {
	for index, word := range u {
		binary.LittleEndian.PutUint64(encoded[8*index:], word)
	}
}

// elementVector is one value modulo p = 2^255 - 19 per lane. IFMA indexes it by limb and lane,
// in radix 2^51, where a limb can slightly exceed its radix. AVX2 uses it as a floatVector.
type elementVector [limbCount][maxLaneCount]uint64

// floatVector is indexed by limb and lane. A value is the sum of its limbs. Limb i is a multiple of
// 2^getFloatOffset(i), and its magnitude can slightly exceed half of the next limb's weight.
type floatVector [avx2LimbCount][avx2LaneCount]float64

func (v *elementVector) getFloats() *floatVector { return (*floatVector)(unsafe.Pointer(v)) } //nolint:gosec // floatVector is smaller.

func getFloatOffset(limb int) int { return (85*limb + 1) / 2 }

func getPowerOfTwo(exponent int) float64 { return math.Float64frombits(uint64(1023+exponent) << 52) }

// setLane sets one lane of v to the low 255 bits of value, which may exceed p.
func (b *backend) setLane(v *elementVector, lane int, value uint256) {
	if b.laneCount == avx2LaneCount {
		v.getFloats().setLane(lane, value)
		return
	}
	for index, limb := range [...]uint64{value[0], value[0]>>51 | value[1]<<13, value[1]>>38 | value[2]<<26, value[2]>>25 | value[3]<<39, value[3] >> 12} {
		v[index][lane] = limb & limbMask
	}
}

func (v *floatVector) setLane(lane int, value uint256) {
	var carry int64
	for index, word := range [...]uint64{value[0], value[0]>>43 | value[1]<<21, value[1] >> 21, value[2], value[2]>>42 | value[3]<<22, value[3] >> 21} {
		width := getFloatOffset(index+1) - getFloatOffset(index)
		limb := int64(word&(1<<width-1)) + carry
		carry = (limb + 1<<(width-1)) >> width
		v[index][lane] = float64(limb-carry<<width) * getPowerOfTwo(getFloatOffset(index))
	}
	v[0][lane] += float64(19 * carry)
}

// getLimbs returns the signed limbs in radix 2^51 of one lane plus p, which is positive.
func (v *floatVector) getLimbs(lane int) (l0, l1, l2, l3, l4 int64) {
	f0, f1, f2 := int64(v[0][lane]), int64(v[1][lane]*0x1p-43), int64(v[2][lane]*0x1p-85)
	f3, f4, f5 := int64(v[3][lane]*0x1p-128), int64(v[4][lane]*0x1p-170), int64(v[5][lane]*0x1p-213)
	return f0 + f1<<43&limbMask - 19, f1>>8 + f2<<34&limbMask, f2>>17 + f3<<26&limbMask, f3>>25 + f4<<17&limbMask, f4>>34 + f5<<9 + 1<<limbBits
}

// getLane returns the canonical value of one lane of v, in constant time.
func (b *backend) getLane(v *elementVector, lane int) uint256 {
	var l0, l1, l2, l3, l4 int64
	if b.laneCount == avx2LaneCount {
		l0, l1, l2, l3, l4 = v.getFloats().getLimbs(lane)
	} else {
		l0, l1, l2, l3, l4 = int64(v[0][lane]), int64(v[1][lane]), int64(v[2][lane]), int64(v[3][lane]), int64(v[4][lane])
	}
	// The value is below 2p. It is at least p exactly if adding 19 carries into bit 255.
	l0 += 19 * ((l4 + (l3+(l2+(l1+(l0+19)>>limbBits)>>limbBits)>>limbBits)>>limbBits) >> limbBits)
	l1 += l0 >> limbBits
	l2 += l1 >> limbBits
	l3 += l2 >> limbBits
	l4 += l3 >> limbBits
	return uint256{
		uint64(l0&limbMask | l1<<51), uint64(l1&limbMask>>13 | l2<<38), uint64(l2&limbMask>>26 | l3<<25), uint64(l3&limbMask>>39 | l4&limbMask<<12),
	}
}

func (b *backend) isZeroLane(v *elementVector, lane int) bool { return b.getLane(v, lane) == uint256{} }

func (b *backend) copyLane(v *elementVector, lane int, source *elementVector, sourceLane int) {
	for offset := 0; offset < maxLaneCount; offset += b.laneCount {
		for limb := range v {
			v[limb][lane+offset] = source[limb][sourceLane+offset]
		}
	}
}

// powerChain is an addition chain for 2^252 - 3. Each step squares the previous
// result and multiplies it by an earlier one; result 0 is the base. The exponents
// before the last are 2^n - 1 for n = 2, 4, 5, 10, 20, 25, 50, 100, 200, 250.
var powerChain = [...]struct{ squaringCount, factor int }{
	{1, 0}, {2, 1}, {1, 0}, {5, 3}, {10, 4}, {5, 3}, {25, 6}, {50, 7}, {100, 8}, {50, 7}, {2, 0},
}

// raisePower raises v to (p - 5) / 8 = 2^252 - 3.
func (w *workspace) raisePower(v *elementVector) {
	for index, step := range powerChain {
		w.chain[index] = *v
		w.squareElement(v, step.squaringCount)
		w.multiplyElements(v, v, &w.chain[step.factor])
	}
}

// invertElement raises v to p - 2 = 8 * (2^252 - 3) + 3, in constant time.
func (w *workspace) invertElement(v *elementVector) {
	w.raisePower(v)
	w.squareElement(v, 3)
	w.multiplyElements(v, v, &w.chain[1])
}
