package mempool

import (
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
)

// A follower times each of its requests from the arrival. Only commits of the requests ahead
// of it postpone that timer, so nothing that the leader withholds or lets expire gains it time.

// OldestPendingTime returns since when the leader has had a request to propose, or clock.Never.
func (p *Pool) OldestPendingTime() clock.Instant {
	switch {
	case len(p.queue) == 0:
		return clock.Never
	case p.config.Consensus.IsLeader():
		return p.queue[0].pendingSince
	default:
		return p.oldestTimerStart
	}
}

// CreditProgress postpones, by quotaAllowance for each quota of the last block, the timers of the requests that it need not have had.
func (p *Pool) CreditProgress(quotaAllowance time.Duration) {
	allowance := time.Duration(float64(quotaAllowance) * p.committedQuotaCount)
	for _, request := range p.queue {
		if request.isOwn() && !request.isTimed {
			request.timerStart = min(request.timerStart.Add(allowance), p.loop.Now())
		}
	}
	p.updateTimers()
}

// updateTimers ends the credits of the requests that are now in the leader's quota.
func (p *Pool) updateTimers() {
	p.oldestTimerStart = clock.Never
	if p.config.Consensus.IsLeader() {
		return
	}
	for _, request := range selectQuota(p.getSendWindow()) {
		request.isTimed = true
	}
	for _, request := range p.queue {
		p.oldestTimerStart = min(p.oldestTimerStart, request.timerStart)
	}
}
