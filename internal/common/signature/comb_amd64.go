package signature

import (
	"math/bits"
	"unsafe"
)

const (
	// maxStepCount bounds the vector additions of one call of appendSums.
	maxStepCount = 2 * maxSpacing

	prefetchDistance = 4
	entrySize        = unsafe.Sizeof(combEntry{})
	// columnGroupSize is how many columns extractColumns computes at once.
	columnGroupSize = 16
)

// selection is, per lane, the address of an entry to add, plus 1 to subtract it.
// No entry is on a stack, so the addresses stay valid.
type selection [maxLaneCount]uintptr

// combTerm is a table's point times a scalar that is less than the group order.
type combTerm struct {
	combTable
	scalar    uint256
	isNegated bool
}

// combSchedule assigns the blocks of up to width sums to lanes. Block j of sum i has
// the position j * width + i, in rows of one vector, so few sums need few rows.
type combSchedule struct {
	width, positionCount, columnCount int
	// Column c has one step per row, from steps[c+1] to steps[c].
	steps [maxSpacing + 1]uint8
}

func countBlocks(terms []combTerm) (blockCount int) {
	for index := range terms {
		blockCount = max(blockCount, terms[index].shape.blockCount)
	}
	return blockCount
}

func (b *backend) splitPosition(position int) (row, lane int) {
	return position >> bits.TrailingZeros(uint(b.laneCount)), position & (b.laneCount - 1)
}

func (b *backend) planSchedule(termLists [][]combTerm) combSchedule {
	schedule := combSchedule{width: 1 << bits.Len(uint(len(termLists[0])-1))}
	var rowCounts [maxSpacing]uint8 // by the last column that needs them
	for _, terms := range termLists {
		for index := range terms {
			shape := terms[index].shape
			lastRow, _ := b.splitPosition(schedule.positionCount + (shape.blockCount-1)*schedule.width)
			rowCounts[shape.spacing-1] = max(rowCounts[shape.spacing-1], uint8(lastRow+1))
			schedule.columnCount = max(schedule.columnCount, shape.spacing)
		}
		schedule.positionCount += countBlocks(terms) * schedule.width
	}
	var rowCount uint8
	for column := schedule.columnCount - 1; column >= 0; column-- {
		rowCount = max(rowCount, rowCounts[column])
		schedule.steps[column] = schedule.steps[column+1] + rowCount
	}
	return schedule
}

// appendSums appends to w.sums a vector whose lane i is the sum of term i of each list.
// If a point has a small-order component, the sum can be off by a small-order point.
// The other lanes get arbitrary points on the curve.
func (w *workspace) appendSums(termLists ...[]combTerm) {
	schedule := w.planSchedule(termLists)
	// All selections come first, so that addEntries can prefetch across columns.
	var identities selection
	for lane := range identities {
		identities[lane] = uintptr(unsafe.Pointer(&identityEntry))
	}
	for step := range schedule.steps[0] {
		w.selections[step] = identities
	}
	position := 0
	for _, terms := range termLists {
		for index := range terms {
			w.selectEntries(&schedule, &terms[index], position+index)
		}
		position += countBlocks(terms) * schedule.width
	}

	w.sums = append(w.sums, w.identity)
	sum := &w.sums[len(w.sums)-1]
	for column := schedule.columnCount - 1; column >= 0; column-- {
		start, end := schedule.steps[column+1], schedule.steps[column]
		w.addEntries(sum, &w.selections[start], int(end-start))
		if column > 0 {
			w.doublePoint(sum, 1)
		}
	}
	w.foldLanes(sum, schedule.width, schedule.positionCount)
}

// selectEntries sets the selections of term, whose first block is at position.
func (w *workspace) selectEntries(schedule *combSchedule, term *combTerm, position int) {
	shape, blockSize := term.shape, term.shape.getBlockSize()
	var digits signedDigits
	digits.recodeScalar(&term.scalar, shape.blockCount*shape.toothCount*shape.spacing, term.isNegated)
	var columns [maxSpacing]uint16
	for block := range shape.blockCount {
		for first := 0; first < shape.spacing; first += columnGroupSize {
			digits.extractColumns((*[columnGroupSize]uint16)(columns[first:]), shape, block*shape.toothCount*shape.spacing+first)
		}
		row, lane := w.splitPosition(position + block*schedule.width)
		entries, steps := term.entries[block*blockSize:][:blockSize], schedule.steps[1:][:shape.spacing]
		if w.secretEntries != nil {
			w.selectSecretEntries(entries, &columns, steps, row, lane)
		} else {
			selectPublicEntries(w.selections[row:], &entries[0], &columns, steps, lane)
		}
	}
}

// Inlining would spill the loop's variables.
//
//go:noinline
func selectPublicEntries(selections []selection, block *combEntry, columns *[maxSpacing]uint16, steps []uint8, lane int) {
	for index, column := range columns[:len(steps)] {
		selections[steps[index]][lane&(maxLaneCount-1)] = uintptr(unsafe.Pointer(block)) + uintptr(column>>1)*entrySize + uintptr(column&1)
	}
}

// selectSecretEntries selects copies of the entries, whose addresses reveal nothing.
func (w *workspace) selectSecretEntries(block []combEntry, columns *[maxSpacing]uint16, steps []uint8, row, lane int) {
	for index, column := range columns[:len(steps)] {
		step := int(steps[index]) + row
		entry := &w.secretEntries[step*w.laneCount+lane]
		copyEntry(entry, (*[secretBlockSize]combEntry)(block), uint64(column>>1))
		w.selections[step][lane] = uintptr(unsafe.Pointer(entry)) + uintptr(column&1)
	}
}
