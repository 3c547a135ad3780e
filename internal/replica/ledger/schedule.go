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
)

// route is the index of the partition that executes an input, or one of these.
type route uint8

const (
	routeSerial route = PartitionCount + iota
	// routeBarrier is routeSerial for an input that no other may overtake.
	routeBarrier
)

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

func selectPartition(orderID *receipt.OrderID) route {
	if orderID.HasRoutingKey() {
		return route(table.SelectKeyRange(orderID[receipt.RoutingKeyOffset]))
	}
	return table.KeyRangeCount + route(orderID[len(orderID)-1]%largeOrderPartitionCount)
}

// weighRoute returns the weight of the inputs of one partition, by phase.
func (l *Ledger) weighRoute(index int) (weights block.Budgets) {
	for phase, indexes := range l.inputs.splitByPhase(l.routes[index]) {
		weights[phase] = len(indexes)
		if index >= table.KeyRangeCount {
			weights[phase] *= largeOrderWeight
		}
	}
	return weights
}

// applyInputs applies the messages and requests of a block.
func (l *Ledger) applyInputs() {
	for index := range l.inputs.countInputs() {
		selected := routeSerial
		if l.usesPartitions {
			selected = l.inputs.getRoute(index)
		}
		if selected < routeSerial {
			l.routes[selected], l.routed = append(l.routes[selected], index), append(l.routed, routedInput{index, int32(selected)})
		} else {
			l.serialIndexes = append(l.serialIndexes, index)
		}
		if selected == routeBarrier {
			l.applyRoutedInputs()
		}
	}
	l.applyRoutedInputs()
}

// applyRoutedInputs empties l.routes and l.serialIndexes.
func (l *Ledger) applyRoutedInputs() {
	if len(l.routed) > 0 {
		l.maybeRunPartitions()
		for index, indexes := range &l.routes {
			l.serialIndexes, l.routes[index] = append(l.serialIndexes, indexes...), indexes[:0]
		}
		slices.Sort(l.serialIndexes)
	}
	l.inputs.visitInputs(l, l.serialIndexes, func(_ block.Phase, index int32) { l.inputs.applyInput(l, index) })
	l.serialIndexes, l.routed = l.serialIndexes[:0], l.routed[:0]
}

// maybeRunPartitions leaves the discarded inputs in l.routes, or all if they are few.
func (l *Ledger) maybeRunPartitions() {
	var totalWeights block.Budgets
	for index := range l.routes {
		for phase, weight := range l.weighRoute(index) {
			totalWeights[phase] += weight
		}
	}
	if totalWeights[block.MessagePhase]+totalWeights[block.RequestPhase] <= l.config.MinParallelBytes/bytesPerWeight {
		return
	}
	active := l.listActivePartitions()
	l.issuer.FlushReservation()
	var validator table.Validator
	l.config.RunParallel(len(active), func(position int) {
		// Those of large orders start first, so that each other one validates their reads while its writes are in the cache.
		p := active[len(active)-1-position]
		budgets, weights := l.context.GetRemainingBudgets(), l.weighRoute(p.index)
		for phase := range budgets {
			budgets[phase] = budgets[phase] * partitionBudgetPercent / 100 * weights[phase] / max(totalWeights[phase], 1)
		}
		p.beginRun(l.context, budgets)
		p.tryInputs(&l.inputs, l.routes[p.index])
		validator.AddPartition(p.view)
	})
	for _, p := range active {
		p.discardStaleSteps()
	}
	l.mergePartitions(active)
}

func (l *Ledger) listActivePartitions() (active []*partition) {
	for index, indexes := range &l.routes {
		if len(indexes) == 0 {
			continue
		}
		if l.partitions[index] == nil {
			l.partitions[index] = l.newPartition(index)
		}
		active = append(active, l.partitions[index])
	}
	return active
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
