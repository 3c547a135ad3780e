package mempool

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/receipt"
)

// runBlocks offers offeredCount requests per block, of which a block takes up to capacity.
func (f *fixture) runBlocks(blockTime time.Duration, offeredCount, capacity int) (committedCount int, maxDelay time.Duration) {
	for range blockCount {
		f.AdmitArrivals()
		requests, _ := f.SelectRequests(capacity * len(f.encodeRead(0)))
		for number := range offeredCount {
			f.HandleSubmit(f.client.Reply, f.encodeRead(number))
		}
		f.AdmitArrivals()
		f.host.AdvanceTime(blockTime)
		maxDelay = max(maxDelay, f.loop.Now().Sub(f.OldestPendingTime()))
		f.MarkCommitted(requests)
		f.RemoveCommitted(false)
		committedCount += len(requests)
	}
	return committedCount, maxDelay
}

const blockCount = 200

func TestBacklogIsShedAtTheTargetDelay(t *testing.T) {
	const capacity = 50
	f := newFixture(t, 0, 64<<20)
	committedCount, maxDelay := f.runBlocks(50*time.Millisecond, 3*capacity, capacity)
	if committedCount < (blockCount-1)*capacity || maxDelay > 2*time.Second {
		t.Errorf("%d requests committed with delays up to %v, expected full blocks and at most 2s", committedCount, maxDelay)
	}
	for number := range blockdata.MaxRequests {
		f.HandleSubmit(f.client.Reply, f.encodeRead(number))
	}
	shedCount := f.client.Sessions.OverloadedCount()
	lightClient := session.Reply{Session: f.client.Sessions.OpenSession(session.Client{ID: 1, Key: receipt.PublicKey{1}})}
	for number := range capacity {
		f.HandleSubmit(lightClient, f.encodeRead(-number))
	}
	if f.client.Sessions.OverloadedCount() != shedCount {
		t.Error("a light client's request was shed")
	}
}

func TestSlowBlocksAreNoBacklog(t *testing.T) {
	f := newFixture(t, 0, 64<<20)
	f.runBlocks(3*time.Second, 100, 100)
	shedCount := f.client.Sessions.OverloadedCount()
	if shedCount > 0 {
		t.Errorf("shedCount is %d, expected 0", shedCount)
	}
}

// windowEngine has executed blocks above the committed one.
type windowEngine struct {
	heightEngine
	executedHeight uint64
}

func (e *windowEngine) ExecutedHeight() uint64 { return e.executedHeight }

func TestProposedBlocksAreABacklogOnlyWhileTheyWaitForExecution(t *testing.T) {
	const blockCount = 4
	for executedHeight, expected := range map[uint64]bool{2: true, blockCount: false} {
		f := newFixture(t, 0, 1<<20)
		engine := &windowEngine{heightEngine{Engine: f.config.Engine}, executedHeight}
		f.config.Engine = engine
		var blocks [blockCount][]ledger.PreparedRequest
		for index := range blocks {
			f.HandleSubmit(f.client.Reply, f.encodeRead(index))
			f.admitAll()
			blocks[index], _ = f.SelectRequests(blockdata.MaxRequestWeight)
		}
		f.host.AdvanceTime(targetQueueDelay)
		for _, block := range blocks[:2] {
			engine.height++
			f.MarkCommitted(block)
			f.RemoveCommitted(false)
		}
		if actual := f.backlogLimits[smallClass].isActive; actual != expected {
			t.Errorf("the limit is active: %t with %d executed blocks, expected %t", actual, executedHeight, expected)
		}
	}
}
