package state

import (
	"github.com/tevora-clearing/tessera/internal/replica/table"
)

const (
	minPositionIndexSize = 16
	// A positionIndex has at least this many entries per decision, which keeps probes short.
	positionIndexFactor = 2
)

// positionIndex is an insert-only hash table of the positions in a list, with linear
// probing. Unlike a map, it can be prefetched. Its size is a power of two.
type positionIndex []positionIndexEntry

type positionIndexEntry struct {
	hash uint32
	// number is the position plus 1, or 0 in an empty entry.
	number uint32
}

func (x positionIndex) getEntry(probe uint32) *positionIndexEntry { return &x[int(probe)&(len(x)-1)] }

func (x positionIndex) prefetchHash(hash uint32) { table.PrefetchValue(x.getEntry(hash)) }

// visitPositions calls visit for each position with hash, until it returns false.
func (x positionIndex) visitPositions(hash uint32, visit func(position int) bool) {
	for probe := hash; ; probe++ {
		entry := x.getEntry(probe)
		if entry.number == 0 || entry.hash == hash && !visit(int(entry.number-1)) {
			return
		}
	}
}

// addPosition must be called for consecutive positions from 0.
func (x *positionIndex) addPosition(hash uint32, position int) {
	if previous := *x; (position+1)*positionIndexFactor > len(previous) {
		*x = make(positionIndex, 2*len(previous))
		for _, entry := range previous {
			if entry.number != 0 {
				x.insertEntry(entry)
			}
		}
	}
	x.insertEntry(positionIndexEntry{hash, uint32(position + 1)})
}

func (x positionIndex) insertEntry(entry positionIndexEntry) {
	probe := entry.hash
	for x.getEntry(probe).number != 0 {
		probe++
	}
	*x.getEntry(probe) = entry
}
