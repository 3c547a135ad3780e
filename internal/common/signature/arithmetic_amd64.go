package signature

import "encoding/binary"

const (
	maxLaneCount  = 8
	avx2LaneCount = 4
	limbCount     = 5
	limbBits      = 51
	limbMask      = 1<<limbBits - 1
	lowHalfBits   = 26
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

// elementVector is one value modulo p = 2^255 - 19 per lane, in radix 2^51, indexed by
// limb and lane. AVX2 has four lanes: it keeps a limb's low 26 bits at the lane's
// index and the rest four words later. A limb can slightly exceed its radix.
type elementVector [limbCount][maxLaneCount]uint64

// setLane sets one lane of v to the low 255 bits of value, which may exceed p.
func (b *backend) setLane(v *elementVector, lane int, value uint256) {
	limbs := [limbCount]uint64{value[0], value[0]>>51 | value[1]<<13, value[1]>>38 | value[2]<<26, value[2]>>25 | value[3]<<39, value[3] >> 12}
	for index, limb := range limbs {
		limb &= limbMask
		if b.laneCount == avx2LaneCount {
			v[index][lane], v[index][lane+avx2LaneCount] = limb&(1<<lowHalfBits-1), limb>>lowHalfBits
		} else {
			v[index][lane] = limb
		}
	}
}

// getLane returns the canonical value of one lane of v, in constant time.
func (b *backend) getLane(v *elementVector, lane int) uint256 {
	l0, l1, l2, l3, l4 := v[0][lane], v[1][lane], v[2][lane], v[3][lane], v[4][lane]
	if b.laneCount == avx2LaneCount {
		high := lane + avx2LaneCount
		l0, l1, l2 = l0+v[0][high]<<lowHalfBits, l1+v[1][high]<<lowHalfBits, l2+v[2][high]<<lowHalfBits
		l3, l4 = l3+v[3][high]<<lowHalfBits, l4+v[4][high]<<lowHalfBits
	}
	// The value is below 2p. It is at least p exactly if adding 19 carries into bit 255.
	l0 += 19 * ((l4 + (l3+(l2+(l1+(l0+19)>>limbBits)>>limbBits)>>limbBits)>>limbBits) >> limbBits)
	l1 += l0 >> limbBits
	l2 += l1 >> limbBits
	l3 += l2 >> limbBits
	l4 += l3 >> limbBits
	return uint256{l0&limbMask | l1<<51, l1&limbMask>>13 | l2<<38, l2&limbMask>>26 | l3<<25, l3&limbMask>>39 | l4&limbMask<<12}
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
