package block

import (
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/internal/replica/table"
)

// Mark is the extent of a partition's effects at one time, apart from its Output.
type Mark struct {
	state.PartitionMark
	remainingBytes Budgets
	ownerKeyCount  int
}

// BeginPartition starts a run of steps in the current block of parent, with budgets that are part of the parent's.
func (c *Context) BeginPartition(parent *Context, output Output, budgets Budgets) {
	c.ResetPartition()
	c.Block, c.Output, c.OwnerKeys = parent.Block, output, c.OwnerKeys[:0]
	c.remainingBytes, c.initialBytes, c.HasUndecidedOrder = budgets, budgets, false
}

// GetMark takes a partition, between two steps.
func (c *Context) GetMark() Mark { return Mark{c.State.GetMark(), c.remainingBytes, len(c.OwnerKeys)} }

// RevertToMark discards the later effects of a partition, also of an unfinished step.
func (c *Context) RevertToMark(mark Mark) {
	c.State.RevertToMark(mark.PartitionMark)
	c.remainingBytes, c.OwnerKeys = mark.remainingBytes, c.OwnerKeys[:mark.ownerKeyCount]
	c.localMessages, c.nextLocalIndex = c.localMessages[:0], 0
}

// MergePartitions is that of state.State, and also takes over the work, the OwnerKeys and HasUndecidedOrder of partitions.
func (c *Context) MergePartitions(partitions []*Context, others []table.Task, runParallel func(count int, work func(index int))) {
	others = append(others, table.Task{Run: func() {
		for _, partition := range partitions {
			c.OwnerKeys = append(c.OwnerKeys, partition.OwnerKeys...)
		}
	}})
	states := make([]*state.State, len(partitions))
	for index, partition := range partitions {
		states[index] = partition.State
		for phase := range InputPhaseCount {
			c.remainingBytes[phase] -= partition.initialBytes[phase] - partition.remainingBytes[phase]
		}
		c.HasUndecidedOrder = c.HasUndecidedOrder || partition.HasUndecidedOrder
	}
	c.State.MergePartitions(states, others, runParallel)
}
