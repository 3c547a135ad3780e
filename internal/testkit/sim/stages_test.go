package sim

import (
	"io"
	"sync"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
)

// concurrentHost starts the tasks of the check and execute stages on goroutines. The simulator
// joins each at the time that it has drawn, so the race detector sees all that the replica did until then.
type concurrentHost struct{ replica.Host }

func (h concurrentHost) RunOnStage(stage eventloop.Stage, work func(), done func(clock.Reading)) {
	if stage != eventloop.LogStage {
		go work()
	}
	h.Host.RunOnStage(stage, work, done)
}

func (concurrentHost) RunParallel(count int, work func(index int)) {
	var tasks sync.WaitGroup
	for index := range count {
		tasks.Go(func() { work(index) })
	}
	tasks.Wait()
}

func (h concurrentHost) RunParallelFirst(count int, work func(index int)) { h.RunParallel(count, work) }

// TestConcurrentStageSeeds shows, under -race, that the event loop reads nothing that a stage owns, and that parallel tasks share nothing.
func TestConcurrentStageSeeds(t *testing.T) {
	summary := runAndReportSeeds(t, func(seed uint64, trace io.Writer) (Coverage, error) {
		options := drawOptions([...]uint64{FirstLargeBlockSeed, FirstWindowSeed}[seed%2] + seed/2)
		options.ConfigureReplica = func(_ *Node, _ *replica.Config, host replica.Host) replica.Host { return concurrentHost{host} }
		return runFaults(options, trace, func(*Simulation) {})
	}, *largeBlockSeedCount/2)
	if !*printsTrace && summary.Coverage["stage.execute"] == 0 {
		t.Error("the execute stage ran 0 tasks, expected at least 1")
	}
}
