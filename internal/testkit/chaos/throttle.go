package chaos

import (
	"context"
	"sync"
	"syscall"
	"time"
)

// throttlePeriod is short, so that a throttled replica looks slow and not silent.
const throttlePeriod = 20 * time.Millisecond

// setCPUPercent lets current run for percent of each throttlePeriod, which needs no
// privileges, unlike a cgroup. Zero ends the throttle and leaves the process running.
func (c *Cluster) setCPUPercent(current *process, percent int) {
	if current.stopThrottle != nil {
		current.stopThrottle()
		current.stopThrottle = nil
	}
	if percent == 0 {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	runTime := throttlePeriod * time.Duration(percent) / 100
	var throttle sync.WaitGroup
	throttle.Go(func() {
		for ctx.Err() == nil {
			c.signalIfRunning(current.id, syscall.SIGSTOP)
			time.Sleep(throttlePeriod - runTime)
			c.signalIfRunning(current.id, syscall.SIGCONT)
			time.Sleep(runTime)
		}
	})
	current.stopThrottle = func() {
		cancel()
		throttle.Wait()
	}
}

// Stop ends the throttles and stops all processes.
func (c *Cluster) Stop() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, current := range c.processes {
		c.setCPUPercent(current, 0)
	}
	return c.Network.Stop()
}
