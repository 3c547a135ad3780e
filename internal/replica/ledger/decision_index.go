package ledger

import "github.com/tevora-clearing/tessera/internal/replica/table"

const (
	minDecisionIndexSize = 16
	// A decisionIndex has at least this many entries per decision, which keeps probes short.
	decisionIndexFactor = 2
)

// decisionIndex is an insert-only hash table of the positions in one decisionGroup, with linear
// probing. Unlike a map, it can be prefetched. Its size is a power of two.
type decisionIndex []decisionIndexEntry

type decisionIndexEntry struct {
	hash uint32
	// number is the position plus 1, or 0 in an empty entry.
	number uint32
}

func (x decisionIndex) getEntry(probe uint32) *decisionIndexEntry { return &x[int(probe)&(len(x)-1)] }

func (x decisionIndex) prefetchHash(hash uint32) { table.PrefetchValue(x.getEntry(hash)) }

func (x decisionIndex) isSparse(positionCount int) bool {
	return len(x) > 4*decisionIndexFactor*positionCount
}

// visitPositions calls visit for each position with hash, until it returns false.
func (x decisionIndex) visitPositions(hash uint32, visit func(position int) bool) {
	for probe := hash; ; probe++ {
		entry := x.getEntry(probe)
		if entry.number == 0 || entry.hash == hash && !visit(int(entry.number-1)) {
			return
		}
	}
}

// addPosition must be called for consecutive positions from 0.
func (x *decisionIndex) addPosition(hash uint32, position int) {
	if previous := *x; position*decisionIndexFactor >= len(previous) {
		*x = make(decisionIndex, 2*len(previous))
		for _, entry := range previous {
			if entry.number != 0 {
				x.insertEntry(entry)
			}
		}
	}
	x.insertEntry(decisionIndexEntry{hash, uint32(position + 1)})
}

func (x decisionIndex) insertEntry(entry decisionIndexEntry) {
	probe := entry.hash
	for x.getEntry(probe).number != 0 {
		probe++
	}
	*x.getEntry(probe) = entry
}
