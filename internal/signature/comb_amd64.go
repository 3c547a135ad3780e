package signature

import (
	"math/bits"
	"sync"
	"unsafe"

	"filippo.io/edwards25519"
)

// A comb table of a point P has rowCount rows; entry j of row i is j * 2^(20i) * P.
// Each 20-bit chunk of a scalar is cut into signed digits that select entries of
// its row. A multiplication then needs 15 doublings instead of 252.
const (
	rowBits  = 20
	rowCount = 13

	keyRowSize  = 17 // digits of 5, 5, 5 and 5 bits
	baseRowSize = 65 // digits of 7, 7 and 6 bits

	keyComb   = 0
	baseComb  = 1
	combCount = 2

	prefetchDistance = 3
)

// combSchedule lists the digits of both combs by descending weight.
var combSchedule = [...]struct{ comb, shift, width int }{
	{keyComb, 15, 5}, {baseComb, 14, 6}, {keyComb, 10, 5}, {baseComb, 7, 7},
	{keyComb, 5, 5}, {keyComb, 0, 5}, {baseComb, 0, 7},
}

// combBiases has the top bit of each digit set. After adding it to a chunk, every
// signed digit is its bit field minus half its radix, with no carry to propagate.
var combBiases = func() (biases [combCount]uint64) {
	for _, digit := range combSchedule {
		biases[digit.comb] |= 1 << (digit.shift + digit.width - 1)
	}
	return biases
}()

// combEntry is an affine point, in two cache lines.
type combEntry struct {
	yPlusX, yMinusX, scaledT [limbCount]uint64
	_                        uint64
}

type keyTable [rowCount * keyRowSize]combEntry

// rowVector is, per lane, a row of a comb table and its biased chunk. The tables
// are global or outside the Go heap, so their addresses stay valid.
type rowVector struct {
	addresses [laneCount]uintptr
	chunks    [laneCount]uint64
}

// selection is, per lane, an entry to add, or to subtract if its digit is negative.
type selection struct {
	_ [laneCount]uintptr
	_ [laneCount]int64
}

// getBaseTable returns the comb table of the negated base point.
var getBaseTable = sync.OnceValue(func() []combEntry {
	table := make([]combEntry, rowCount*baseRowSize)
	negatedBase := new(edwards25519.Point).Negate(edwards25519.NewGeneratorPoint())
	new(workspace).buildCombTable(table, [32]byte(negatedBase.Bytes()))
	return table
})

// buildCombTable fills table for encoded, which must be on the curve.
func (w *workspace) buildCombTable(table []combEntry, encoded [32]byte) {
	rowSize := len(table) / rowCount
	multiples := make([]pointVector, rowSize)
	source := w.decodePoint(encoded)
	for firstRow := 0; firstRow < rowCount; firstRow += laneCount {
		count := min(laneCount, rowCount-firstRow)
		w.sum.spreadPowers(source, count, rowBits)
		computeMultiples(multiples, &w.sum)
		w.normalizePoints(multiples)
		for index := range multiples {
			p := &multiples[index]
			addElements(&w.first, &p.y, &p.x)
			subtractElements(&w.second, &p.y, &p.x)
			multiplyElements(&p.t, &p.x, &p.y)
			multiplyElements(&p.t, &p.t, &curve.twoD)
			for lane := range count {
				entry := &table[(firstRow+lane)*rowSize+index]
				for limb := range limbCount {
					entry.yPlusX[limb], entry.yMinusX[limb] = w.first[limb][lane], w.second[limb][lane]
					entry.scaledT[limb] = p.t[limb][lane]
				}
			}
		}
	}
}

// normalizePoints makes x and y affine with one inversion. It overwrites z and t.
func (w *workspace) normalizePoints(points []pointVector) {
	product := &w.first
	*product = curve.one
	for index := range points {
		points[index].t = *product
		multiplyElements(product, product, &points[index].z)
	}
	w.invertElement(product)
	for index := len(points) - 1; index >= 0; index-- {
		p := &points[index]
		multiplyElements(&p.t, &p.t, product)
		multiplyElements(product, product, &p.z)
		multiplyElements(&p.x, &p.x, &p.t)
		multiplyElements(&p.y, &p.y, &p.t)
	}
}

// combLayout spreads the rows of up to width multiplications over all lanes, so
// that a group of few signatures needs fewer steps. Multiplication i uses the
// lanes congruent to i modulo width.
type combLayout struct{ width, stepCount int }

// resetRows prepares w.rows for count multiplications, with every digit zero.
func (w *workspace) resetRows(count int) combLayout {
	width := 1 << bits.Len(uint(count-1))
	layout := combLayout{width: width, stepCount: (rowCount*width + laneCount - 1) / laneCount}
	identityAddress := uintptr(unsafe.Pointer(&getBaseTable()[0]))
	for comb := range w.rows {
		rows := w.rows[comb][:layout.stepCount]
		for lane := range laneCount {
			rows[0].addresses[lane], rows[0].chunks[lane] = identityAddress, combBiases[comb]
		}
		for step := range rows {
			rows[step] = rows[0]
		}
	}
	return layout
}

// setRows makes multiplication index add scalar, below 2^253, times table's point.
func (w *workspace) setRows(layout combLayout, index, comb int, table []combEntry, scalar *[32]byte) {
	rows, bias, rowSize := &w.rows[comb], combBiases[comb], len(table)/rowCount
	var chunk uint64
	for row := range rowCount {
		chunk = chunk>>rowBits + extractBits(scalar, row*rowBits)&(1<<rowBits-1) + bias
		position := uint(row*layout.width + index)
		target, lane := &rows[position/laneCount], position%laneCount
		target.addresses[lane], target.chunks[lane] = uintptr(unsafe.Pointer(&table[row*rowSize])), chunk
	}
}

// sumRows sets lane i of w.sum to multiplication i, over the combs from firstComb.
func (w *workspace) sumRows(layout combLayout, firstComb int) {
	// All selections come first, so that addEntries can prefetch across digits.
	next := 0
	for _, digit := range combSchedule {
		if digit.comb >= firstComb {
			selectEntries(&w.selections[next], &w.rows[digit.comb][0], layout.stepCount, digit.shift, digit.width)
			next += layout.stepCount
		}
	}
	w.sum = curve.identity
	next, shift := 0, 0
	for _, digit := range combSchedule {
		if digit.comb >= firstComb {
			if shift > digit.shift {
				doublePoint(&w.sum, shift-digit.shift)
			}
			addEntries(&w.sum, &w.selections[next], layout.stepCount)
			next, shift = next+layout.stepCount, digit.shift
		}
	}
	w.foldSum(layout.width)
}
