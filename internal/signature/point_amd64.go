package signature

import "math/bits"

const (
	// maxInterleavedVectors is how many exponentiations run together.
	maxInterleavedVectors = 4
	maxDecodedPoints      = maxInterleavedVectors * laneCount

	windowBits       = 4
	windowDigitCount = 256 / windowBits
)

// windowTable holds 0 to 8 times each lane's point.
type windowTable [1<<(windowBits-1) + 1]pointVector

// workspace holds one goroutine's vectors. On the heap, unlike on the stack, they
// are aligned to cache lines.
type workspace struct {
	sum, addend pointVector
	points      [maxInterleavedVectors]pointVector
	multiples   [1]windowTable
	digits      [windowDigitCount][laneCount]int64

	numerators, denominators, powers [maxInterleavedVectors]elementVector
	chain                            [len(powerChain) + 1][maxInterleavedVectors]elementVector
	first, second                    elementVector

	rows        [combCount][rowCount]rowVector
	selections  [len(combSchedule)*rowCount + prefetchDistance]selection
	encodings   [maxDecodedPoints][32]byte
	itemIndexes [maxVectorBatchSize]uint8
}

func (p *pointVector) addPoint(q *pointVector) { addPoints(p, p, q, &curve.twoD) }

func (p *pointVector) copyLane(lane int, source *pointVector, sourceLane int) {
	p.x.copyLane(lane, &source.x, sourceLane)
	p.y.copyLane(lane, &source.y, sourceLane)
	p.z.copyLane(lane, &source.z, sourceLane)
	p.t.copyLane(lane, &source.t, sourceLane)
}

// foldSum adds to each of the first width lanes of w.sum the lanes congruent to it
// modulo width, a power of two.
func (w *workspace) foldSum(width int) {
	for half := laneCount / 2; half >= width; half /= 2 {
		for lane := range half {
			w.addend.copyLane(lane, &w.sum, lane+half)
		}
		w.sum.addPoint(&w.addend)
	}
}

// powerChain is an addition chain for 2^252 - 3. Each step squares the previous
// result and multiplies it by an earlier one; result 0 is the base. The exponents
// before the last are 2^n - 1 for n = 2, 4, 5, 10, 20, 25, 50, 100, 200, 250.
var powerChain = [...]struct{ squaringCount, factor int }{
	{1, 0}, {2, 1}, {1, 0}, {5, 3}, {10, 4}, {5, 3}, {25, 6}, {50, 7}, {100, 8}, {50, 7}, {2, 0},
}

// raisePowers returns the first count of w.powers raised to (p - 5) / 8 = 2^252 - 3.
func (w *workspace) raisePowers(count int) []elementVector {
	copy(w.chain[0][:], w.powers[:count])
	for index, step := range powerChain {
		results := &w.chain[index+1]
		copy(results[:], w.chain[index][:count])
		squareElements(&results[0], count, step.squaringCount)
		for vector := range count {
			multiplyElements(&results[vector], &results[vector], &w.chain[step.factor][vector])
		}
	}
	return w.chain[len(powerChain)][:count]
}

// invertElement raises v to p - 2 = 8 * (2^252 - 3) + 3, in constant time.
func (w *workspace) invertElement(v *elementVector) {
	w.powers[0] = *v
	power, cube := &w.raisePowers(1)[0], &w.chain[1][0]
	squareElements(power, 1, 3)
	multiplyElements(v, power, cube)
}

// decodePoints decodes the first vectorCount * 8 of w.encodings into w.points and
// returns the lanes that are on the curve. As ZIP-215 requires, it accepts y >= p,
// and x = 0 with the sign bit set.
func (w *workspace) decodePoints(vectorCount int) (validLanes [maxInterleavedVectors]uint8) {
	// x^2 = u / v with u = y^2 - 1 and v = d*y^2 + 1.
	for vector := range vectorCount {
		p, u, v := &w.points[vector], &w.numerators[vector], &w.denominators[vector]
		for lane := range laneCount {
			p.y.decodeLane(lane, &w.encodings[vector*laneCount+lane])
		}
		multiplyElements(u, &p.y, &p.y)
		multiplyElements(v, u, &curve.d)
		subtractElements(u, u, &curve.one)
		addElements(v, v, &curve.one)
		multiplyElements(&w.powers[vector], u, v)
	}
	powers := w.raisePowers(vectorCount)
	for vector := range vectorCount {
		// If u / v is a square, x = u * (u*v)^((p-5)/8) satisfies v*x^2 = u or -u.
		p, u, v := &w.points[vector], &w.numerators[vector], &w.denominators[vector]
		multiplyElements(&p.x, u, &powers[vector])
		multiplyElements(v, v, &p.x)
		multiplyElements(v, v, &p.x)
		subtractElements(&w.first, v, u)
		addElements(&w.second, v, u)
		rotatedLanes := w.second.findZeroLanes()
		validLanes[vector] = w.first.findZeroLanes() | rotatedLanes
		multiplyElements(&w.first, &p.x, &curve.sqrtMinusOne)
		p.x.copyLanes(rotatedLanes, &w.first)

		reduceElement(&p.x)
		var negatedLanes uint8
		for lane := range laneCount {
			negatedLanes |= (uint8(p.x[0][lane]&1) ^ w.encodings[vector*laneCount+lane][31]>>7) << lane
		}
		subtractElements(&w.first, &curve.zero, &p.x)
		p.x.copyLanes(negatedLanes, &w.first)
		p.z = curve.one
		multiplyElements(&p.t, &p.x, &p.y)
	}
	return validLanes
}

// decodePoint returns a vector whose lane 0 is encoded, which must be on the curve.
func (w *workspace) decodePoint(encoded [32]byte) *pointVector {
	w.encodings[0] = encoded
	w.decodePoints(1)
	return &w.points[0]
}

func (v *elementVector) copyLanes(mask uint8, source *elementVector) {
	for ; mask != 0; mask &= mask - 1 {
		lane := bits.TrailingZeros8(mask)
		v.copyLane(lane, source, lane)
	}
}

// spreadPowers sets lane i < count of p to 2^(i * stride) times lane 0 of source,
// and multiplies source by 2^(count * stride).
func (p *pointVector) spreadPowers(source *pointVector, count, stride int) {
	for lane := range count {
		p.copyLane(lane, source, 0)
		doublePoint(source, stride)
	}
}

// computeMultiples sets multiples[i] to i * p.
func computeMultiples(multiples []pointVector, p *pointVector) {
	multiples[0], multiples[1] = curve.identity, *p
	for index := 2; index < len(multiples); index++ {
		addPoints(&multiples[index], &multiples[index-1], p, &curve.twoD)
	}
}

// recodeWindows returns the digits in [-8, 8) of a scalar below 2^253, least
// significant first, in constant time.
func recodeWindows(scalar *[32]byte) (digits [windowDigitCount]int8) {
	var carry int8
	for index := range digits {
		digit := int8(scalar[index/2]>>(index%2*windowBits)&15) + carry
		carry = (digit + 8) >> windowBits
		digits[index] = digit - carry<<windowBits
	}
	return digits
}

func (w *workspace) setDigits(lane int, scalar [32]byte) {
	for position, digit := range recodeWindows(&scalar) {
		w.digits[position][lane] = int64(digit)
	}
}

// multiplyWindows sets w.sum to the sum of each table's points times the numbers in
// the next digitCount of w.digits, in constant time.
func (w *workspace) multiplyWindows(tables []windowTable, digitCount int) {
	w.sum = curve.identity
	for position := digitCount - 1; position >= 0; position-- {
		for index := range tables {
			selectMultiple(&w.addend, &tables[index], &w.digits[index*digitCount+position])
			w.sum.addPoint(&w.addend)
		}
		if position > 0 {
			doublePoint(&w.sum, windowBits)
		}
	}
}
