package state

import (
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/label"
)

// PartitionMark is the extent of a partition's buffered changes at one time.
type PartitionMark struct {
	table.Mark
	pinCount, deadlineBytes, retentionBytes int
}

// BecomePartition follows New on the store of partition. Afterwards s reads the tables of parent, and buffers its changes.
func (s *State) BecomePartition(parent *State, partition *table.Partition) {
	s.parent, s.partition = parent, partition
	s.Deadlines.isBuffered, s.Retention.isBuffered = true, true
	for index, decisions := range s.listDecisionStores() {
		decisions.becomePartition(parent.listDecisionStores()[index], partition)
	}
}

func (s *State) listDecisionStores() [3]*DecisionStore {
	return [...]*DecisionStore{&s.RequestDecisions, &s.OrderDecisions, &s.Registrations}
}

// IsPartition reports whether BecomePartition has been called.
func (s *State) IsPartition() bool { return s.partition != nil }

// RequireSerialPhase ends the current step if s is a partition. The step then has no effect, and runs again in the serial phase.
func (s *State) RequireSerialPhase() {
	if s.partition != nil {
		panic(table.ErrOutsidePartition)
	}
}

// ResetPartition discards the buffered changes of a partition, which then shows the current state of its parent.
func (s *State) ResetPartition() {
	s.partition.Reset()
	s.Cache = s.parent.Cache
	s.RevertToMark(PartitionMark{})
	for _, decisions := range s.listDecisionStores() {
		decisions.resetPartition()
	}
}

// GetMark takes a partition.
func (s *State) GetMark() PartitionMark {
	return PartitionMark{s.partition.GetMark(), len(s.pinChanges), len(s.Deadlines.buffered), len(s.Retention.buffered)}
}

// RevertToMark discards the later changes of a partition. A later TickAfter stays, which only delays a Tick.
func (s *State) RevertToMark(mark PartitionMark) {
	s.partition.RevertToMark(mark.Mark)
	s.pinChanges = s.pinChanges[:mark.pinCount]
	s.Deadlines.buffered, s.Retention.buffered = s.Deadlines.buffered[:mark.deadlineBytes], s.Retention.buffered[:mark.retentionBytes]
}

// MergePartitions applies the buffered changes of partitions through runParallel. others run meanwhile, and one of them may use the tables that s lacks.
func (s *State) MergePartitions(partitions []*State, others []table.Task, runParallel func(count int, work func(index int))) {
	views := make([]*table.Partition, len(partitions))
	for index, partition := range partitions {
		views[index] = partition.partition
	}
	tasks := append(s.Store.ListMergeTasks(views), others...)
	tasks = append(tasks, table.Task{Run: func() {
		for _, partition := range partitions {
			s.mergeTimersAndPins(partition)
		}
	}})
	var groupTimers [3][]groupTimer
	for role, decisions := range s.listDecisionStores() {
		tasks = append(tasks, table.Task{Table: decisions.batches, Run: func() {
			for _, partition := range partitions {
				groupTimers[role] = decisions.mergeDecisions(partition.listDecisionStores()[role], groupTimers[role])
			}
		}})
	}
	s.Store.RunTasks(tasks, runParallel)
	for _, timers := range groupTimers {
		for _, timer := range timers {
			s.scheduleGroupPruning(timer)
		}
	}
}

// mergeTimersAndPins uses no table.
func (s *State) mergeTimersAndPins(partition *State) {
	s.Deadlines.mergeTimers(partition.Deadlines.buffered)
	s.Retention.mergeTimers(partition.Retention.buffered)
	for _, change := range partition.pinChanges {
		s.addPinChange(change.firstHeight, change.delta)
	}
	for peer := range partition.modifiedChannels.All() {
		s.extendTick(peer, partition)
	}
}

func (s *State) extendTick(peer label.LedgerID, partition *State) {
	if tickAfter := partition.Channels[peer].TickAfter; tickAfter > s.Channels[peer].TickAfter {
		s.ModifyChannel(peer).TickAfter = tickAfter
	}
}
