package gateway

import (
	"cmp"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/tradefile"
)

type batchJob struct {
	trade *tradefile.Trade
	// failed is a direct or indirect dependency that ran and was not saved, or nil.
	failed *tradefile.Trade
	// isCongested means that the file has more trades than slots, and that half of the slots were taken at the job's start.
	isCongested bool
}

type batchCompletion struct {
	batchJob
	status string
	// line is the encoded tradeResult.
	line []byte
}

// batchSchedule starts each trade once all its dependencies have ended. It is not safe for concurrent use.
type batchSchedule struct {
	run func(batchJob) batchCompletion
	// ready is a stack, so that a chain that has begun does not wait for the rest of the file.
	ready                     []*tradefile.Trade
	failedDependencies        map[*tradefile.Trade]*tradefile.Trade
	jobs                      chan batchJob
	completions               chan batchCompletion
	runningCount, workerCount int
	exceedsSlots              bool
	window                    batchWindow
}

func newBatchSchedule(trades []*tradefile.Trade, maxRunningCount int, run func(batchJob) batchCompletion) *batchSchedule {
	capacity := min(len(trades), maxRunningCount)
	s := &batchSchedule{
		run: run, failedDependencies: map[*tradefile.Trade]*tradefile.Trade{}, exceedsSlots: len(trades) > capacity, window: newBatchWindow(time.Now()),
		jobs: make(chan batchJob, capacity), completions: make(chan batchCompletion, capacity),
	}
	for _, trade := range slices.Backward(trades) {
		if trade.DependencyCount == 0 {
			s.ready = append(s.ready, trade)
		}
	}
	return s
}

func (s *batchSchedule) startReadyJobs() {
	for len(s.ready) > 0 && s.runningCount < min(s.window.size, cap(s.jobs)) {
		trade := s.ready[len(s.ready)-1]
		s.ready = s.ready[:len(s.ready)-1]
		s.jobs <- batchJob{trade, s.failedDependencies[trade], s.exceedsSlots && s.runningCount >= cap(s.jobs)/2}
		s.runningCount++
		if s.workerCount < s.runningCount {
			s.workerCount++
			go s.runWorker()
		}
	}
}

// runWorker outlives its job, because growing a new goroutine's stack costs about as much as a signature.
func (s *batchSchedule) runWorker() {
	for job := range s.jobs {
		s.completions <- s.run(job)
	}
}

func (s *batchSchedule) stopWorkers() { close(s.jobs) }

func (s *batchSchedule) completeJob(completion batchCompletion) {
	s.runningCount--
	s.window.completedCount++
	for _, dependent := range completion.trade.Dependents {
		if completion.status != client.Saved.String() || completion.failed != nil {
			s.failedDependencies[dependent] = cmp.Or(completion.failed, completion.trade)
		}
	}
	for _, dependent := range slices.Concat(completion.trade.Dependents, completion.trade.Followers) {
		dependent.DependencyCount--
		if dependent.DependencyCount == 0 {
			s.ready = append(s.ready, dependent)
		}
	}
}
