package server

import (
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/heapsize"
	"github.com/tevora-clearing/tessera/internal/replica"
	"github.com/tevora-clearing/tessera/internal/replica/offheap"
)

// A replica with a machine of its own gives each kind of buffer 1/bufferMemoryDivisor of the memory, within
// these bounds. The upper ones suffice for the busiest ledger at 500,000 transfers/s. An idle replica uses none of it.
const (
	bufferMemoryDivisor = 32
	maxPendingBytes     = 512 << 20
	maxRecentEventBytes = 128 << 20
	// The commits that await a compaction are up to two windows of 64 blocks.
	minRecentCommitBytes, maxRecentCommitBytes = 128 << 20, 1 << 30
	minExtraHeapBytes, maxExtraHeapBytes       = 8 << 20, 256 << 20
	// hugeHeapFactor times the recent commits is the part of the Go heap that may use huge pages.
	hugeHeapFactor = 4
	// The tables are outside the Go heap, which can be so small that the collector would run every few blocks.
	sharedCollectionInterval, dedicatedCollectionInterval = 15 * time.Second, 4 * time.Second
)

// memoryBudget divides the memory of a replica.
type memoryBudget struct {
	// receiptBytes is three quarters of the memory.
	receiptBytes int64
	// These are MaxPendingBytes and RecentEventBytes of replica.Options, and RecentBytes of storage.Options.
	pendingBytes, recentEventBytes int
	recentCommitBytes              int64
	heap                           heapsize.Policy
}

func newMemoryBudget(totalBytes int64, isSharedMachine bool) memoryBudget {
	bufferBytes, interval := totalBytes/bufferMemoryDivisor, dedicatedCollectionInterval
	if isSharedMachine {
		bufferBytes, interval = 0, sharedCollectionInterval
	}
	return memoryBudget{
		receiptBytes:      totalBytes / 4 * 3,
		pendingBytes:      max(int(min(bufferBytes, maxPendingBytes)), replica.DefaultOptions().MaxPendingBytes),
		recentEventBytes:  max(int(min(bufferBytes, maxRecentEventBytes)), replica.DefaultOptions().RecentEventBytes),
		recentCommitBytes: max(min(bufferBytes, maxRecentCommitBytes), minRecentCommitBytes),
		heap:              heapsize.Policy{Interval: interval, MaxExtraBytes: max(min(bufferBytes, maxExtraHeapBytes), minExtraHeapBytes)},
	}
}

var configureHeapOnce sync.Once

// configureHeap has an effect only for the first replica of the process.
func (b memoryBudget) configureHeap() {
	configureHeapOnce.Do(func() {
		offheap.AdviseHugeHeap(int(b.recentCommitBytes) * hugeHeapFactor)
		heapsize.ApplyPolicy(b.heap)
	})
}
