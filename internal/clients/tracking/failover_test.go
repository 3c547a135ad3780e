package tracking

import (
	"fmt"
	"testing"
	"time"
)

// recovery describes the orders of one run of the queue model, with latencies from their scheduled times.
type recovery struct {
	// lastSlowAt is the last end of an order that took over a second, from the start of the stall.
	lastSlowAt, maxLatency time.Duration
}

// runBacklog offers two thirds of the capacity. Shed orders wait in a queue, whose first is repeated in each step.
func (b bottleneck) runBacklog(maxQueueDelay time.Duration) (result recovery) {
	type order struct {
		scheduledAt time.Duration
		permit      Permit
	}
	limiter, finishing := NewLimiter(maxQueueDelay), map[time.Duration][]order{}
	var backlog, queue []order
	for now := time.Duration(0); now < b.stallEnd+30*time.Second; now += modelStep {
		for range modelCapacity * 2 / 3 / int(time.Second/modelStep) {
			backlog = append(backlog, order{scheduledAt: now})
		}
		for len(backlog) > 0 {
			permit, _, isShed := limiter.AcquirePermit(startTime+now, Route{})
			if isShed {
				break
			}
			queue, backlog = append(queue, order{backlog[0].scheduledAt, permit}), backlog[1:]
		}
		if now%modelBlockTime == 0 && (now < b.stallStart || now >= b.stallEnd) {
			count := min(len(queue), modelCapacity/int(time.Second/modelBlockTime))
			finishing[now+b.latency], queue = queue[:count], queue[count:]
		}
		for _, finished := range finishing[now] {
			limiter.ReleasePermit(startTime+now, finished.permit, true)
			result.maxLatency = max(result.maxLatency, now-finished.scheduledAt)
			if now-finished.scheduledAt > time.Second {
				result.lastSlowAt = now - b.stallStart
			}
		}
		delete(finishing, now)
	}
	return result
}

func TestLimiterDoesNotDelayRecoveryFromAStall(t *testing.T) {
	for _, latency := range []time.Duration{100 * time.Millisecond, 400 * time.Millisecond, 700 * time.Millisecond} {
		for _, stall := range []time.Duration{700 * time.Millisecond, 1500 * time.Millisecond, 3 * time.Second} {
			t.Run(fmt.Sprint(latency, stall), func(t *testing.T) {
				model := bottleneck{latency: latency, stallStart: 10 * time.Second, stallEnd: 10*time.Second + stall}
				actual, unlimited := model.runBacklog(testQueueDelay), model.runBacklog(time.Hour)
				if actual.lastSlowAt > unlimited.lastSlowAt+500*time.Millisecond || actual.maxLatency > unlimited.maxLatency+modelBlockTime {
					t.Errorf("the last slow order ends after %v and the slowest takes %v, expected about %v and %v as without a limit",
						actual.lastSlowAt, actual.maxLatency, unlimited.lastSlowAt, unlimited.maxLatency)
				}
			})
		}
	}
}
