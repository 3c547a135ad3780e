package loadgen

import (
	"maps"
	"slices"
)

const (
	recordsPerPage  = 1024
	numbersPerGroup = 16
)

// recordGroup has, for each of its consecutive numbers, the index of the record plus 1, or 0.
type recordGroup [numbersPerGroup]uint32

// recordTable maps receipt numbers to records. It stores them densely whatever the numbers
// are, because one part of a trace has only a fraction of each range.
type recordTable struct {
	// groups has no pointers, so the garbage collector does not scan it.
	groups      map[int64]recordGroup
	pages       []*[recordsPerPage]record
	recordCount uint32
}

func (t *recordTable) getRecord(index uint32) *record {
	return &t.pages[index/recordsPerPage][index%recordsPerPage]
}

// findRecord returns the record of number, or nil.
func (t *recordTable) findRecord(number int64) *record {
	if entry := t.groups[number/numbersPerGroup][number%numbersPerGroup]; entry != 0 {
		return t.getRecord(entry - 1)
	}
	return nil
}

func (t *recordTable) findOrCreateRecord(number int64) *record {
	group := t.groups[number/numbersPerGroup]
	entry := &group[number%numbersPerGroup]
	if *entry == 0 {
		if t.recordCount%recordsPerPage == 0 {
			t.pages = append(t.pages, new([recordsPerPage]record))
		}
		t.recordCount++
		*entry = t.recordCount
		t.groups[number/numbersPerGroup] = group
	}
	return t.getRecord(*entry - 1)
}

// listNumbers returns the numbers of all receipts that were ever created, in ascending order.
func (t *recordTable) listNumbers() []int64 {
	numbers := make([]int64, 0, t.recordCount)
	for _, groupNumber := range slices.Sorted(maps.Keys(t.groups)) {
		for offset, entry := range t.groups[groupNumber] {
			if entry != 0 && t.getRecord(entry-1).getStatus() != recordAbsent {
				numbers = append(numbers, groupNumber*numbersPerGroup+int64(offset))
			}
		}
	}
	return numbers
}
