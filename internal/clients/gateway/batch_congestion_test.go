package gateway

import (
	"testing"

	"github.com/tevora-clearing/tessera/internal/clients/tradefile"
)

func TestOnlyAFileWithQueuedTradesIsCongested(t *testing.T) {
	for tradeCount, expectedCount := range map[int]int{maxRunningTrades: 0, maxRunningTrades + 1: maxRunningTrades / 2} {
		trades := make([]*tradefile.Trade, tradeCount)
		for index := range trades {
			trades[index] = new(tradefile.Trade)
		}
		schedule := newBatchSchedule(trades, maxRunningTrades, func(job batchJob) batchCompletion { return batchCompletion{batchJob: job} })
		schedule.window.size = maxRunningTrades
		schedule.startReadyJobs()
		congestedCount := 0
		for range schedule.runningCount {
			if (<-schedule.completions).isCongested {
				congestedCount++
			}
		}
		schedule.stopWorkers()
		if congestedCount != expectedCount {
			t.Errorf("%d of %d trades start as congested, expected %d", congestedCount, tradeCount, expectedCount)
		}
	}
}
