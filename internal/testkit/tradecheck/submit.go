package tradecheck

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/timing"
)

// Submission is a running call of StartTrades.
type Submission struct {
	stopStarting, stopWaiting context.CancelFunc
	starter, calls            sync.WaitGroup
	err                       error
}

// StartTrades submits the trades that are not submitted yet, at rate per second, until none is left or Finish is called.
func (t *Trades) StartTrades(ctx context.Context, rate int, lifetime time.Duration) *Submission {
	s := new(Submission)
	startContext, stopStarting := context.WithCancel(ctx)
	waitContext, stopWaiting := context.WithCancel(ctx)
	s.stopStarting, s.stopWaiting = stopStarting, stopWaiting
	s.starter.Go(func() {
		dueTime := time.Now()
		for _, planned := range t.trades {
			if planned.request != nil {
				continue
			}
			dueTime = dueTime.Add(time.Second / time.Duration(rate))
			timing.Sleep(startContext, time.Until(dueTime))
			if startContext.Err() != nil {
				return
			}
			planned.request, s.err = t.signRequest(planned, client.Options{Lifetime: lifetime})
			if s.err != nil {
				return
			}
			s.calls.Go(func() {
				outcome, err := t.driver.Client.Submit(waitContext, planned.request) // An error leaves it PENDING.
				planned.isUnsent = errors.Is(err, client.ErrLedgerRetired) || errors.Is(err, client.ErrOverloaded)
				planned.status, planned.endTime = outcome.Status, time.Now()
			})
		}
	})
	return s
}

// Finish starts no further trade, and waits up to timeout for the outcomes of the others.
func (s *Submission) Finish(timeout time.Duration) error {
	s.stopStarting()
	s.starter.Wait()
	timer := time.AfterFunc(timeout, s.stopWaiting)
	defer timer.Stop()
	s.calls.Wait()
	return s.err
}

// CountSavedAfter returns how many trades to the target became SAVED after start. It must follow Finish.
func (t *Trades) CountSavedAfter(start time.Time) (count int) {
	for _, planned := range t.trades {
		if planned.destination == t.target && planned.status == client.Saved && planned.endTime.After(start) {
			count++
		}
	}
	return count
}
