// Package cold keeps rarely read records in immutable sorted files, called runs, with
// 1.7 bytes of memory per record. The files are a function of the added records alone,
// so replicas can name them by hash and copy them from each other.
//
// The runs form a tree that partitions the keys by hash. New runs enter at the root, and
// a full node is divided among its children. A lookup tests the filters on one path,
// and a merge rewrites at most one node.
package cold

import (
	"iter"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

const (
	fanoutBits = 3
	fanout     = 1 << fanoutBits
	maxDepth   = 2
	// The children of node n are fanout*n+1 and the following ones.
	innerNodeCount = 1 + fanout
	nodeCount      = innerNodeCount + fanout*fanout

	maxRunRecordCount = 1 << 40
)

// selectChild returns the child of node, an inner one, that holds keyHash.
func selectChild(node int, keyHash uint64) int {
	depth := min(node, 1)
	return fanout*node + 1 + int(keyHash<<(depth*fanoutBits)>>(64-fanoutBits))
}

// Tree is a set of runs. A copy is not affected by changes to the original, and is
// valid until one of its runs is closed. Its methods are safe for concurrent use.
type Tree struct {
	Layout Layout
	// nodes has the runs of each node, oldest first. They are newer than those of its children.
	nodes [nodeCount][]*Run
}

// BlockBuffer is scratch space for Tree.Get.
type BlockBuffer [blockBytes]byte

// iteratePath yields the runs that can have keyHash, newest first.
func (t *Tree) iteratePath(keyHash uint64) iter.Seq[*Run] {
	return func(yield func(*Run) bool) {
		child := selectChild(0, keyHash)
		for _, node := range [maxDepth + 1]int{0, child, selectChild(child, keyHash)} {
			for _, run := range slices.Backward(t.nodes[node]) {
				if !yield(run) {
					return
				}
			}
		}
	}
}

// Get returns the value of key, which aliases buffer.
func (t *Tree) Get(key []byte, buffer *BlockBuffer) (value []byte, found bool, err error) {
	target := makeSortKey(key)
	mask := computeFilterMask(target.hash)
	for run := range t.iteratePath(target.hash) {
		if !run.filter.mayContain(target.hash, &mask) {
			continue
		}
		record, err := run.findRecord(target, buffer)
		if err != nil {
			return nil, false, err
		}
		if record != nil {
			return record[1+len(key):], record[0] == TagLive, nil
		}
	}
	return nil, false, nil
}

// VisitFilterLines passes to visit the memory that Get would test for key.
func (t *Tree) VisitFilterLines(key []byte, visit func(line []byte)) {
	keyHash := makeSortKey(key).hash
	for run := range t.iteratePath(keyHash) {
		visit(run.filter.getLine(keyHash)[:])
	}
}

// PrefetchBlock starts the first disk read that Get would wait for, so that the reads of several keys overlap.
func (t *Tree) PrefetchBlock(key []byte) {
	target := makeSortKey(key)
	mask := computeFilterMask(target.hash)
	for run := range t.iteratePath(target.hash) {
		if !run.filter.mayContain(target.hash, &mask) {
			continue
		}
		if run.file.NeedsPrefetch() {
			run.file.Prefetch(int64(run.findBlock(target))*blockBytes, blockBytes)
		}
		return
	}
}

// ListRuns returns all runs, in the order of the encoding.
func (t *Tree) ListRuns() []*Run { return slices.Concat(t.nodes[:]...) }

// AppendFiles appends the file of each of ListRuns.
func (t *Tree) AppendFiles(files []storagetypes.DataFile) []storagetypes.DataFile {
	for _, run := range t.ListRuns() {
		files = append(files, run.file)
	}
	return files
}

// AppendTo appends the record counts of each node's runs.
func (t *Tree) AppendTo(buffer []byte) []byte {
	for _, runs := range &t.nodes {
		buffer = codec.AppendCount(buffer, len(runs))
		for _, run := range runs {
			buffer = codec.AppendCount(buffer, run.recordCount)
		}
	}
	return buffer
}

// DecodeTree reverses AppendTo. The caller must open each of ListRuns.
func DecodeTree(reader *codec.Reader, layout Layout) *Tree {
	t := &Tree{Layout: layout}
	for node := range t.nodes {
		for range reader.ReadCount("run", storagetypes.MaxFileCount) {
			recordCount := int(reader.ReadBounded("recordCount", maxRunRecordCount))
			t.nodes[node] = append(t.nodes[node], &Run{layout: layout, recordCount: recordCount})
		}
	}
	return t
}
