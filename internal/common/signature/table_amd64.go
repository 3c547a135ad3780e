package signature

import "slices"

// combShape describes a signed multi-comb (Hamburg, 2012). A scalar is written with
// the digits +1 and -1, and cut into blockCount blocks of toothCount teeth of spacing
// digits. A column is the digits at one position in each tooth of a block. The table
// has the sum for each value of a column, up to its sign, so a multiplication takes
// blockCount * spacing additions and spacing - 1 doublings.
type combShape struct{ blockCount, toothCount, spacing int }

const (
	maxSpacing = 64
	// secretBlockSize is the block size of signingShape.
	secretBlockSize = 8
)

var (
	// Building and using a narrow table costs about as much as a multiplication without one.
	narrowShape  = &combShape{blockCount: 1, toothCount: 4, spacing: maxSpacing} // 768 bytes
	wideShape    = &combShape{blockCount: 2, toothCount: 8, spacing: 16}         // 24 KiB
	baseShape    = &combShape{blockCount: 2, toothCount: 10, spacing: 13}        // 96 KiB
	signingShape = &combShape{blockCount: 8, toothCount: 4, spacing: 8}          // 6 KiB
)

func (s *combShape) getBlockSize() int { return 1 << (s.toothCount - 1) }

func (s *combShape) countEntries() int { return s.blockCount * s.getBlockSize() }

// combEntry is an affine point. scaledT is 2*d*x*y.
type combEntry struct{ yPlusX, yMinusX, scaledT uint256 }

var identityEntry = combEntry{yPlusX: uint256{1}, yMinusX: uint256{1}}

// combTable holds multiples of one point. In entry i of a block, the last tooth has
// the digit +1, and tooth j has +1 if bit j of i is set.
type combTable struct {
	shape   *combShape
	entries []combEntry
}

// buildTables fills tables, which have one shape, for the points with the given
// encodings. It sets the table of a point that is not on the curve to the zero value.
func (w *workspace) buildTables(tables []combTable, encodings []uint256) {
	for group := range slices.Chunk(tables, w.laneCount) {
		shape, isOnCurve := group[0].shape, w.decodePoints(&w.point, encodings[:len(group)])
		for block := range shape.blockCount {
			if block > 0 {
				w.doublePoint(&w.point, shape.spacing)
			}
			w.computeBlock(shape)
			w.storeBlock(group, block)
		}
		for lane := range group {
			if !isOnCurve[lane] {
				group[lane] = combTable{}
			}
		}
		encodings = encodings[len(group):]
	}
}

func (w *workspace) buildTable(shape *combShape, encoded []byte) combTable {
	tables := []combTable{{shape, make([]combEntry, shape.countEntries())}}
	w.buildTables(tables, []uint256{decodeUint256(encoded)})
	return tables[0]
}

// computeBlock sets w.blockPoints, and advances w.point from the first tooth to the last.
func (w *workspace) computeBlock(shape *combShape) {
	w.blockPoints = slices.Grow(w.blockPoints[:0], shape.getBlockSize())[:shape.getBlockSize()]
	points, first := w.blockPoints, &w.blockPoints[0]
	*first = w.identity
	for tooth := range shape.toothCount - 1 {
		w.addPoint(first, &w.point)
		w.doublePoint(&w.point, 1)
		points[1<<tooth] = w.point // the difference between the tooth's two digits
		w.doublePoint(&w.point, shape.spacing-1)
	}
	w.subtractElements(&first.x, &w.zero, &first.x)
	w.subtractElements(&first.t, &w.zero, &first.t)
	w.addPoint(first, &w.point)
	for count := 1; count < len(points); count *= 2 {
		for index := count - 1; index >= 0; index-- {
			w.addPoints(&points[count+index], &points[index], &points[count], &w.twoD)
		}
	}
}

// storeBlock converts each lane of w.blockPoints into a block of that lane's table.
func (w *workspace) storeBlock(tables []combTable, block int) {
	w.normalizePoints(w.blockPoints)
	for index := range w.blockPoints {
		p := &w.blockPoints[index]
		w.addElements(&w.first, &p.y, &p.x)
		w.subtractElements(&w.second, &p.y, &p.x)
		w.multiplyElements(&p.t, &p.x, &p.y)
		w.multiplyElements(&p.t, &p.t, &w.twoD)
		for lane, table := range tables {
			table.entries[block*len(w.blockPoints)+index] = combEntry{w.getLane(&w.first, lane), w.getLane(&w.second, lane), w.getLane(&p.t, lane)}
		}
	}
}
