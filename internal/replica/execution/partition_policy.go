package execution

import (
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
)

const (
	// policyPeriod is the time over which the load of the execute stage is measured.
	policyPeriod = time.Second
	// minIdleRatio is the idle share of the machine from which the extra CPU time of partitions delays no other process.
	minIdleRatio = 0.4
	// maxSerialLoad is the share of its time from which a serial execute stage builds a queue.
	maxSerialLoad = 0.75
	// minPartitionedLoad is below maxSerialLoad by the speedup of partitions on a busy machine, so that the choice does not oscillate.
	minPartitionedLoad = 0.35
)

// PartitionPolicy is a leader's choice between serial and partitioned execution. Partitions take half as much CPU time
// again, so a busy machine uses them only if one thread cannot keep up. The zero value selects partitions.
type PartitionPolicy struct {
	isSerial      bool
	sampledAt     clock.Instant
	executionTime time.Duration
}

// SelectSerial returns blockdata.Payload.IsSerial for the next block. executionTime is the total time of the execute stage so far.
func (p *PartitionPolicy) SelectSerial(now clock.Instant, executionTime time.Duration, idleRatio float64) bool {
	if elapsed := now.Sub(p.sampledAt); elapsed >= policyPeriod {
		maxLoad := minPartitionedLoad
		if p.isSerial {
			maxLoad = maxSerialLoad
		}
		p.isSerial = idleRatio < minIdleRatio && float64(executionTime-p.executionTime) < maxLoad*float64(elapsed)
		p.sampledAt, p.executionTime = now, executionTime
	}
	return p.isSerial
}
