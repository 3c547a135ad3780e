package server

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
)

func startIdleLoop(t *testing.T) *eventLoop {
	loop := newEventLoop(time.Now)
	go func() { _ = loop.run(func(clock.Reading) (clock.Instant, error) { return clock.Never, nil }) }()
	t.Cleanup(loop.stop)
	return loop
}

func TestLoopRunsInputsSeriallyAndInSourceOrder(t *testing.T) {
	const sourceCount, inputCount = 8, 5000
	loop := startIdleLoop(t)
	var unfinished sync.WaitGroup
	var activeCount atomic.Int32
	unfinished.Add(sourceCount * inputCount)
	for range sourceCount {
		go func() {
			var quota sourceQuota
			expectedIndex := 0
			for index := range inputCount {
				loop.submitFrom(&quota, 1<<16, func(clock.Reading) {
					defer unfinished.Done()
					defer activeCount.Add(-1)
					count := activeCount.Add(1)
					if count != 1 || index != expectedIndex {
						t.Errorf("input %d ran among %d, expected input %d alone", index, count, expectedIndex)
					}
					expectedIndex++
				})
			}
		}()
	}
	unfinished.Wait()
}

func TestFloodingSourceBlocksOnlyItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop, release := startIdleLoop(t), make(chan struct{})
		loop.submit(func(clock.Reading) { <-release })
		synctest.Wait()
		var submittedCount atomic.Int32
		go func() {
			var quota sourceQuota
			for range 100 {
				loop.submitFrom(&quota, maxSourceBytes/4, func(clock.Reading) {})
				submittedCount.Add(1)
			}
		}()
		synctest.Wait()
		loop.submitFrom(&sourceQuota{}, 1, func(clock.Reading) {})
		blockedCount := submittedCount.Load()
		close(release)
		synctest.Wait()
		if blockedCount != 4 || submittedCount.Load() != 100 {
			t.Errorf("the source queued %d inputs, then %d, expected 4, then 100", blockedCount, submittedCount.Load())
		}
	})
}

func TestLoopAdvancesOnTimeAndStopsOnError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop, expectedErr := newEventLoop(time.Now), errors.New("sync failed")
		dueTime := loop.readClock().Monotonic.Add(4321 * time.Millisecond)
		err := loop.run(func(now clock.Reading) (clock.Instant, error) {
			if now.Monotonic >= dueTime {
				return 0, expectedErr
			}
			return dueTime, nil
		})
		if !errors.Is(err, expectedErr) || loop.readClock().Monotonic != dueTime {
			t.Errorf("failure is %v at %v, expected %v at %v", err, loop.readClock().Monotonic, expectedErr, dueTime)
		}
		loop.submit(func(clock.Reading) { t.Error("an input ran after the failure") })
	})
}
