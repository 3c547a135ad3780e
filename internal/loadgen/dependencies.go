package loadgen

import "sync"

const dependencyShardCount = 64

// dependencyTable maps each receipt to the last unfinished task on it. It is
// sharded because its cache misses under one lock would limit the rate.
type dependencyTable [dependencyShardCount]dependencyShard

type dependencyShard struct {
	sync.Mutex
	lastTasks map[int64]*task
}

func (d *dependencyTable) lockShard(number int64) *dependencyShard {
	shard := &d[number%dependencyShardCount]
	if shard.Lock(); shard.lastTasks == nil {
		shard.lastTasks = map[int64]*task{}
	}
	return shard
}

// linkTask makes next a successor of the last unfinished task on each of its receipts.
func (d *dependencyTable) linkTask(next *task) {
	for _, number := range next.numbers {
		shard := d.lockShard(number)
		if previous := shard.lastTasks[number]; previous != nil {
			previous.successors = append(previous.successors, next)
			next.blockerCount.Add(1)
		}
		shard.lastTasks[number] = next
		shard.Unlock()
	}
}

// claimNumber makes batch the last task on a receipt, unless there already is one.
func (d *dependencyTable) claimNumber(batch *task, number int64) bool {
	shard := d.lockShard(number)
	defer shard.Unlock()
	if shard.lastTasks[number] != nil {
		return false
	}
	shard.lastTasks[number] = batch
	return true
}

// unlinkTask returns the successors of finished, which gets no more.
func (d *dependencyTable) unlinkTask(finished *task) []*task {
	for _, number := range finished.numbers {
		shard := d.lockShard(number)
		if shard.lastTasks[number] == finished {
			delete(shard.lastTasks, number)
		}
		shard.Unlock()
	}
	return finished.successors
}
