package cold

import (
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

const (
	// maxBatchBytes bounds the records that are sorted in memory.
	maxBatchBytes = 24 << 20
	// mergeBudgetFactor bounds the records that merges rewrite for each added one, apart from
	// the last merge. It exceeds the write amplification, so merges keep up, and it spreads
	// those of sibling nodes, which fall due together, over several updates.
	mergeBudgetFactor = 16
)

// Update adds records with distinct keys to a Tree. After an error, the Tree is only
// fit to be closed.
type Update struct {
	Tree       *Tree
	CreateFile storagetypes.CreateFileFunc
	// MaxNodeBytes is the size above which an inner node is divided.
	MaxNodeBytes int
	// Replaced collects the runs that have left the Tree. The caller closes them.
	Replaced []*Run

	batch []byte
}

// AddRecord copies a record. value may be nil for TagDeleted.
func (u *Update) AddRecord(tag byte, key, value []byte) error {
	u.batch = append(append(append(u.batch, tag), key...), value...)
	u.batch = append(u.batch, make([]byte, u.Tree.Layout.ValueSize-len(value))...)
	if len(u.batch) < maxBatchBytes {
		return nil
	}
	return u.Flush()
}

// Flush writes the added records, and runs at least one merge if any is due.
func (u *Update) Flush() error {
	budget := max(mergeBudgetFactor*len(u.batch)/u.Tree.Layout.getRecordSize(), 1)
	err := u.writeBatch()
	for node := 0; node < nodeCount && budget > 0 && err == nil; node++ {
		var recordCount int
		recordCount, err = u.maybeMerge(node)
		budget -= recordCount
	}
	return err
}

func (u *Update) writeBatch() error {
	layout, batch := u.Tree.Layout, u.batch
	entries := layout.sortBatch(batch)
	u.batch = u.batch[:0]
	return u.addRun(0, func() (next sortedRecord, _ error) {
		if len(entries) > 0 {
			next, entries = layout.getBatchRecord(batch, entries[0]), entries[1:]
		}
		return next, nil
	})
}

func (u *Update) addRun(node int, readNext func() (sortedRecord, error)) error {
	run, err := writeRun(u.Tree.Layout, u.CreateFile, readNext)
	if run != nil {
		// Copies of the Tree use the old array.
		u.Tree.nodes[node] = append(slices.Clip(u.Tree.nodes[node]), run)
	}
	return err
}

// maybeMerge returns how many records it has read. Afterwards each run of node is larger
// than all newer ones together, so their number is logarithmic in the node's size.
func (u *Update) maybeMerge(node int) (recordCount int, err error) {
	runs := u.Tree.nodes[node]
	firstMerged, totalCount := len(runs), 0
	for index, run := range slices.Backward(runs) {
		if run.recordCount <= totalCount {
			firstMerged, recordCount = index, totalCount+run.recordCount
		}
		totalCount += run.recordCount
	}
	switch {
	case node < innerNodeCount && totalCount*u.Tree.Layout.getRecordSize() > u.MaxNodeBytes:
		return totalCount, u.mergeRuns(node, 0, func(keyHash uint64) int { return selectChild(node, keyHash) })
	case firstMerged < len(runs):
		return recordCount, u.mergeRuns(node, firstMerged, func(uint64) int { return node })
	default:
		return 0, nil
	}
}

// mergeRuns replaces the runs of node from firstMerged on by one new run in each node that selectNode returns.
func (u *Update) mergeRuns(node, firstMerged int, selectNode func(keyHash uint64) int) error {
	runs := u.Tree.nodes[node]
	u.Tree.nodes[node], u.Replaced = runs[:firstMerged], append(u.Replaced, runs[firstMerged:]...)
	source, err := newMerger(runs[firstMerged:], firstMerged > 0 || u.Tree.hasRunsBelow(node))
	for err == nil && source.findLowest() != nil {
		target := selectNode(source.findLowest().hash)
		isInRange := func(keyHash uint64) bool { return selectNode(keyHash) == target }
		err = u.addRun(target, func() (sortedRecord, error) { return source.readNext(isInRange) })
	}
	return err
}

func (t *Tree) hasRunsBelow(node int) bool {
	for child := fanout*node + 1; child <= fanout*(node+1) && child < nodeCount; child++ {
		if len(t.nodes[child]) > 0 || t.hasRunsBelow(child) {
			return true
		}
	}
	return false
}
