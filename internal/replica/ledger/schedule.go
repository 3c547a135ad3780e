package ledger

import (
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/ledger/block"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/issuer"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/receipt"
)

// The inputs of orders run concurrently in partitions, which their order IDs select, and before the other inputs. A partition
// discards a step that refuses an order or that may depend on another partition. It leaves that step, and the later inputs of
// its order, to the serial phase. So the result is that of a serial execution in which only successful steps have overtaken
// the inputs of other orders. No input overtakes a barrier.

const (
	// PartitionCount covers one partition for the single transfers of each key range, then those of all other orders.
	// They outnumber the cores, so that the threads end at about the same time however many are free.
	PartitionCount           = table.KeyRangeCount + largeOrderPartitionCount
	largeOrderPartitionCount = 8
	// defaultMinParallelBytes is about 4,000 inputs. Partitions need more CPU time, so they start only
	// where one thread would be busy for a third of the block interval (journal/partitions.md).
	defaultMinParallelBytes = 512 << 10
	// In such a block, the inputs between two barriers need a weight of Config.MinParallelBytes / bytesPerWeight.
	bytesPerWeight = 2 << 10
	// largeOrderWeight is that of an input of any order but a single transfer, whose inputs have the weight 1.
	largeOrderWeight = 4
	// partitionBudgetPercent leaves a part of the budget to the serial phase, so that later inputs cannot starve its oldest ones.
	partitionBudgetPercent = 75
	// outputsPerWrite is the number of inputs whose outputs take as long to pass on as one table write.
	outputsPerWrite = 4
	// prefetchWindow is the number of inputs whose records are prefetched together. Those of more would not fit in the first-level cache and TLB.
	prefetchWindow = 16
)

// inputList holds the messages or the requests of a block. Its methods are safe for concurrent use with different ledgers.
type inputList interface {
	countInputs() int
	// classifyInput returns the order of an input that a partition may execute, or else nil.
	classifyInput(index int32) (orderID *receipt.OrderID, isBarrier bool)
	prefetchInputs(l *Ledger, indexes []int32)
	applyInput(l *Ledger, index int32)
}

// scheduler is the part of a Ledger that divides inputs among its partitions.
type scheduler struct {
	// partitions are created at their first use.
	partitions [PartitionCount]*partition
	// usesPartitions means that the current block is large enough.
	usesPartitions bool
	// routes and serialIndexes hold the inputs since the last barrier.
	routes        [PartitionCount][]int32
	serialIndexes []int32
	// routed has the inputs of all routes, in the order of the block.
	routed []routedInput
	// ParallelInputCount and DiscardedInputCount count, since the start, the inputs that partitions have executed and discarded.
	ParallelInputCount, DiscardedInputCount uint64
}

type routedInput struct{ inputIndex, partitionIndex int32 }

func selectPartition(orderID *receipt.OrderID) int {
	if orderID.HasRoutingKey() {
		return table.SelectKeyRange(orderID[receipt.RoutingKeyOffset])
	}
	return table.KeyRangeCount + int(orderID[len(orderID)-1]%largeOrderPartitionCount)
}

// weighRoute returns the weight of the inputs of one partition.
func (s *scheduler) weighRoute(index int) int {
	if index < table.KeyRangeCount {
		return len(s.routes[index])
	}
	return largeOrderWeight * len(s.routes[index])
}

func sumInputBytes(requests []PreparedRequest, batches []PreparedBatch) (byteCount int) {
	for index := range requests {
		byteCount += len(requests[index].Encoded)
	}
	for index := range batches {
		byteCount += batches[index].sumMessageBytes()
	}
	return byteCount
}

// applyInputs runs one phase of a block.
func (l *Ledger) applyInputs(inputs inputList) {
	l.context.BeginPhase()
	inputCount := int32(inputs.countInputs())
	for index := range inputCount {
		var orderID *receipt.OrderID
		var isBarrier bool
		if l.usesPartitions {
			orderID, isBarrier = inputs.classifyInput(index)
		}
		if orderID == nil {
			l.serialIndexes = append(l.serialIndexes, index)
		} else {
			selected := selectPartition(orderID)
			l.routes[selected], l.routed = append(l.routes[selected], index), append(l.routed, routedInput{index, int32(selected)})
		}
		if isBarrier || index == inputCount-1 {
			l.applyRoutedInputs(inputs)
		}
	}
}

// applyRoutedInputs empties l.routes and l.serialIndexes.
func (l *Ledger) applyRoutedInputs(inputs inputList) {
	weight := 0
	for index := range l.routes {
		weight += l.weighRoute(index)
	}
	if weight > l.config.MinParallelBytes/bytesPerWeight {
		l.runPartitions(inputs, weight)
	}
	for index, route := range &l.routes {
		l.serialIndexes, l.routes[index] = append(l.serialIndexes, route...), route[:0]
	}
	slices.Sort(l.serialIndexes)
	for window := range slices.Chunk(l.serialIndexes, prefetchWindow) {
		inputs.prefetchInputs(l, window)
		for _, index := range window {
			inputs.applyInput(l, index)
		}
	}
	l.serialIndexes, l.routed = l.serialIndexes[:0], l.routed[:0]
}

// runPartitions leaves the discarded inputs in l.routes. weight is that of all routes.
func (l *Ledger) runPartitions(inputs inputList, weight int) {
	var active []*partition
	for index, route := range &l.routes {
		if len(route) == 0 {
			continue
		}
		if l.partitions[index] == nil {
			l.partitions[index] = l.newPartition(index)
		}
		active = append(active, l.partitions[index])
	}
	l.issuer.FlushReservation()
	budgetBytes := l.context.GetRemainingBudget() * partitionBudgetPercent / 100
	l.config.RunParallel(len(active), func(position int) {
		p := active[position]
		p.beginRun(l.context, budgetBytes*l.weighRoute(p.index)/weight)
		p.tryInputs(inputs, l.routes[p.index])
	})
	l.discardStaleSteps(active)
	l.mergePartitions(active)
}

// discardStaleSteps makes each of active consistent with the writes of those before it.
func (l *Ledger) discardStaleSteps(active []*partition) {
	views := make([]*table.Partition, len(active))
	for position, p := range active {
		views[position] = p.view
	}
	ownerCount := slices.IndexFunc(views, func(view *table.Partition) bool { return !view.OwnsKeyRange() })
	if ownerCount < 0 {
		return
	}
	validities := make([]func(table.Mark) bool, len(active)-ownerCount)
	l.config.RunParallel(len(validities), func(offset int) {
		validities[offset] = views[ownerCount+offset].FindStaleRead(views[:ownerCount+offset])
	})
	for offset, isValid := range validities {
		active[ownerCount+offset].keepValidSteps(isValid)
	}
}

func (l *Ledger) mergePartitions(active []*partition) {
	contexts, issuers, executedCount := make([]*block.Context, len(active)), make([]*issuer.Rules, len(active)), 0
	for position, p := range active {
		executedCount += len(l.routes[p.index]) - len(p.discarded)
		l.DiscardedInputCount += uint64(len(p.discarded))
		contexts[position], issuers[position], l.routes[p.index] = p.context, p.issuer, append(l.routes[p.index][:0], p.discarded...)
	}
	l.ParallelInputCount += uint64(executedCount)
	l.context.MergePartitions(contexts, append(l.listOutputTasks(active, executedCount), l.issuer.NewExportsTask(issuers)), l.config.RunParallel)
}

func runSerially(count int, work func(index int)) {
	for index := range count {
		work(index)
	}
}
