package execution

import (
	"slices"
	"sync"

	"github.com/tevora-clearing/tessera/internal/common/wire"
	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

// window holds the executed blocks that are not committed. The execute stage adds one while the event loop commits another.
type window struct {
	mutex sync.Mutex
	// results are in order of height. Each has a savepoint in the tables.
	results []*Result
	// finalSavepointCount counts the savepoints of committed blocks, which the owner of the tables has yet to commit.
	finalSavepointCount int
}

// finishBlock ends the execution of e.executed, whose header is complete.
func (e *Engine) finishBlock(header *proof.Header, rulesVersion uint8) {
	result, parent := e.executed, e.executedSummary
	e.loop.Halt(e.tables.Finish())
	result.ChannelOutput = e.channels.Output()
	result.ExecutedRequests = e.ledger.ListExecutedRequests(result.Inputs.Requests)
	result.Summary, result.ReadPoint = e.summarizeState(header, rulesVersion), eventloop.NewPendingReadPoint(header.Height, header.Time)
	result.parentSummary, result.parentReadPoint, result.isBarrier = parent, e.readPoint, e.needsTablesAtCommit(parent, result.Summary)
	e.executed, e.executedSummary, e.readPoint = nil, result.Summary, result.ReadPoint
	e.window.mutex.Lock()
	defer e.window.mutex.Unlock()
	e.window.results = append(e.window.results, result)
}

// commitSavepoints does the part of the earlier commits that needs the tables.
func (e *Engine) commitSavepoints() {
	e.window.mutex.Lock()
	count := e.window.finalSavepointCount
	e.window.finalSavepointCount = 0
	e.window.mutex.Unlock()
	for range count {
		e.loop.Halt(e.tables.Commit())
	}
}

// GetOldestUncommitted returns the executed block that CommitBlock would commit, or nil.
func (e *Engine) GetOldestUncommitted() *Result {
	e.window.mutex.Lock()
	defer e.window.mutex.Unlock()
	if len(e.window.results) == 0 {
		return nil
	}
	return e.window.results[0]
}

// GetNewestUncommitted returns the last block whose execution has ended, or nil if that is committed.
func (e *Engine) GetNewestUncommitted() *Result {
	e.window.mutex.Lock()
	defer e.window.mutex.Unlock()
	if len(e.window.results) == 0 {
		return nil
	}
	return e.window.results[len(e.window.results)-1]
}

// ExecutedHeight returns the height of the last block whose execution has ended.
func (e *Engine) ExecutedHeight() uint64 {
	if newest := e.GetNewestUncommitted(); newest != nil {
		return newest.ReadPoint.Height
	}
	return e.CommittedHeight()
}

// HasUncommittedBlock reports whether an execution has ended whose writes may be reverted.
func (e *Engine) HasUncommittedBlock() bool { return e.GetOldestUncommitted() != nil }

// AwaitsCommit reports whether the last executed block must commit before ExecuteBlock is called again.
// At the commit of such a block, the tables hold exactly the committed state.
func (e *Engine) AwaitsCommit() bool {
	newest := e.GetNewestUncommitted()
	return newest != nil && newest.isBarrier
}

// GetReadPoint returns the last block that the tables reflect, committed or not. It needs the tables.
func (e *Engine) GetReadPoint() *eventloop.ReadPoint { return e.readPoint }

// RevertBlock undoes the newest uncommitted block. It needs the tables.
func (e *Engine) RevertBlock() {
	last := len(e.window.results) - 1
	result := e.window.results[last]
	e.window.results = slices.Delete(e.window.results, last, last+1)
	e.tables.Rollback()
	e.executedSummary, e.readPoint = result.parentSummary, result.parentReadPoint
	result.ReadPoint.Resolve(false)
}

// CommitBlock makes the oldest uncommitted block final, and may run beside ExecuteBlock. The block's Events must have
// their certified header. The caller resolves its ReadPoint, once the block can be read. A failure halts the loop.
func (e *Engine) CommitBlock() {
	if e.loop.Err() != nil {
		return
	}
	e.window.mutex.Lock()
	result := e.window.results[0]
	e.window.results = slices.Delete(e.window.results, 0, 1)
	e.window.finalSavepointCount++
	e.window.mutex.Unlock()

	e.setCommitted(result.Events.Certified, result.Summary)
	if result.Summary.KeyEpoch != e.committed.Header.Epoch {
		e.loop.Halt(e.learnOwnKeys(result.Events))
	}
	e.config.AfterCommit(result)
}

func (e *Engine) learnOwnKeys(events *blockdata.Events) error {
	for index, event := range events.List {
		if kind, _, _ := wire.PeekOutcome(event); kind == message.EventKeysChanged {
			change := events.ProveEvent(index)
			if err := e.config.Ledger.Keyring.AddEpochChange(&change); err != nil {
				return err
			}
		}
	}
	return nil
}
