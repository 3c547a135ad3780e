package query

import (
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/internal/replica/session"
)

// The tables may hold uncommitted blocks. A job that has read them responds once the
// last of those has committed, and runs again if it is reverted.

// maxHeldBytes bounds the responses that await a commit. Later jobs wait in their queues.
const maxHeldBytes = 32 << 20

// heldBatch is the jobs of one read of the tables. It has none after a timeout.
type heldBatch struct {
	jobs []job
	// respond ends the job at index.
	respond func(index int)
	// sizeBytes estimates the memory of the jobs and their responses.
	sizeBytes int
}

func (s *scheduler) holdBatch(batch *heldBatch) {
	s.held = append(s.held, batch)
	s.heldBytes += batch.sizeBytes + session.EntryOverheadBytes
	s.waitingCount += len(batch.jobs)
}

// takeHeldJobs empties batch. Its overhead stays charged, because a ReadPoint retains it.
func (s *scheduler) takeHeldJobs(batch *heldBatch) heldBatch {
	taken := *batch
	*batch = heldBatch{}
	s.heldBytes -= taken.sizeBytes
	s.waitingCount -= len(taken.jobs)
	return taken
}

// respondAfterCommit takes the block that the tables reflected when the jobs of batch read them.
func (s *scheduler) respondAfterCommit(batch *heldBatch, point *eventloop.ReadPoint) {
	point.AfterCommit(func(isCommitted bool) {
		taken := s.takeHeldJobs(batch)
		s.heldBytes -= session.EntryOverheadBytes
		for len(s.held) > 0 && len(s.held[0].jobs) == 0 {
			s.held[0], s.held = nil, s.held[1:]
		}
		for index, j := range taken.jobs {
			if isCommitted && point.Height >= s.getMinHeight(&j) {
				taken.respond(index)
				continue
			}
			if isCommitted {
				j.class |= costState // The tables lacked a block that the replica had voted for.
			}
			s.enqueueJob(s.getAccount(j.Reply), j)
		}
	})
}

// sweepHeldBatches fails the jobs of each batch whose last one has waited for readTimeout.
func (s *scheduler) sweepHeldBatches() {
	s.held = slices.DeleteFunc(s.held, func(batch *heldBatch) bool {
		if len(batch.jobs) > 0 && s.loop.Now().Sub(batch.jobs[len(batch.jobs)-1].arrivedAt) >= readTimeout {
			for _, j := range s.takeHeldJobs(batch).jobs {
				s.sendCommitTimeout(j)
			}
		}
		return len(batch.jobs) == 0
	})
}

// needsTablesOnLoop reports whether the handler of j reads the tables on the event loop.
func (j *job) needsTablesOnLoop() bool { return j.class&costTables != 0 && !j.isRead() }

// awaitTables repeats ServeDeferred between two blocks.
func (s *scheduler) awaitTables() {
	if !s.isAwaitingTables {
		s.isAwaitingTables = true
		s.loop.RunWithTables(0, func() {
			s.isAwaitingTables = false
			s.ServeDeferred()
		})
	}
}
