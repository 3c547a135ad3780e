package ledger

import (
	"bytes"
	"cmp"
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
type route = byte

const (
	routeSerial route = PartitionCount + iota
	// routeBarrier is routeSerial for an input that no other may overtake.
	routeBarrier
	routeCount
)

// segment is a range of a block's inputs in which only the last can be a barrier.
type segment struct {
	start  int32
	routes []route
}

// appendIndexes appends those of the inputs that have the route selected.
func (s segment) appendIndexes(indexes []int32, selected route) []int32 {
	for offset := 0; ; offset++ {
		distance := bytes.IndexByte(s.routes[offset:], selected)
		if distance < 0 {
			return indexes
		}
		offset += distance
		indexes = append(indexes, s.start+int32(offset))
	}
}

// scheduler is the part of a Ledger that divides inputs among its partitions.
type scheduler struct {
	// partitions are created at their first use.
	partitions [PartitionCount]*partition
	// serialIndexes is the buffer for the inputs of a serial phase.
	serialIndexes []int32
	// ParallelInputCount and DiscardedInputCount count, since the start, the inputs that partitions have executed and discarded.
	ParallelInputCount, DiscardedInputCount uint64
}

func selectPartition(orderID *receipt.OrderID) route {
	if orderID.HasRoutingKey() {
		return route(table.SelectKeyRange(orderID[receipt.RoutingKeyOffset]))
	}
	return table.KeyRangeCount + orderID[len(orderID)-1]%largeOrderPartitionCount
}

// applyInputs applies the messages and requests of a block.
func (l *Ledger) applyInputs(batches []PreparedBatch, requests []PreparedRequest) (messageCount int) {
	l.deferredRequests = l.deferredRequests[:0]
	messageCount = l.inputs.listInputs(batches, requests)
	defer l.inputs.clearInputs()
	if l.context.Block.IsSerial || !hasInputBytes(requests, batches, l.config.MinParallelBytes) {
		l.applySerially(appendRange(l.serialIndexes[:0], 0, l.inputs.countInputs()))
		return messageCount
	}
	l.inputs.listRoutes()
	for start, routes := int32(0), l.inputs.routes; len(routes) > 0; {
		count := cmp.Or(bytes.IndexByte(routes, routeBarrier)+1, len(routes))
		l.applySegment(segment{start, routes[:count]})
		start, routes = start+int32(count), routes[count:]
	}
	return messageCount
}

func appendRange(indexes []int32, start, count int32) []int32 {
	for offset := range count {
		indexes = append(indexes, start+offset)
	}
	return indexes
}

func (l *Ledger) applySerially(indexes []int32) {
	l.serialIndexes = indexes
	l.inputs.visitInputs(l, indexes, func(input *blockInput) { l.inputs.applyInput(l, input) })
}

// segmentWeights holds the weight of the inputs of each route, by phase.
type segmentWeights struct {
	byRoute [routeCount]block.Budgets
	// total is the sum over the partitions.
	total block.Budgets
}

func (w *segmentWeights) addInputs(phase block.Phase, routes []route) {
	for _, selected := range routes {
		w.byRoute[selected][phase]++
	}
	for index := range PartitionCount {
		if index >= table.KeyRangeCount {
			w.byRoute[index][phase] *= largeOrderWeight
		}
		w.total[phase] += w.byRoute[index][phase]
	}
}

// shareBudgets returns the part of remaining that the partition at index may use.
func (w *segmentWeights) shareBudgets(index int, remaining block.Budgets) (shares block.Budgets) {
	for phase := range block.InputPhaseCount {
		shares[phase] = remaining[phase] * partitionBudgetPercent / 100 * w.byRoute[index][phase] / max(w.total[phase], 1)
	}
	return shares
}

func (l *Ledger) applySegment(inputs segment) {
	var weights segmentWeights
	messageCount := min(max(int(l.inputs.firstRequestIndex-inputs.start), 0), len(inputs.routes))
	weights.addInputs(block.MessagePhase, inputs.routes[:messageCount])
	weights.addInputs(block.RequestPhase, inputs.routes[messageCount:])
	if weights.total[block.MessagePhase]+weights.total[block.RequestPhase] <= l.config.MinParallelBytes/bytesPerWeight {
		l.applySerially(appendRange(l.serialIndexes[:0], inputs.start, int32(len(inputs.routes))))
		return
	}
	active := l.runPartitions(inputs, &weights)
	l.mergePartitions(inputs, active)
	indexes := inputs.appendIndexes(inputs.appendIndexes(l.serialIndexes[:0], routeSerial), routeBarrier)
	for _, p := range active {
		indexes = append(indexes, p.discarded...)
	}
	slices.Sort(indexes)
	l.applySerially(indexes)
}

// runPartitions returns the partitions that have inputs, each consistent with the writes of those before it.
func (l *Ledger) runPartitions(inputs segment, weights *segmentWeights) (active []*partition) {
	for index := range l.partitions {
		if weights.byRoute[index] == (block.Budgets{}) {
			continue
		}
		if l.partitions[index] == nil {
			l.partitions[index] = l.newPartition(index)
		}
		active = append(active, l.partitions[index])
	}
	l.issuer.FlushReservation()
	var validator table.Validator
	l.config.RunParallel(len(active), func(position int) {
		// Those of large orders start first, so that each other one validates their reads while its writes are in the cache.
		p := active[len(active)-1-position]
		p.beginRun(l.context, weights.shareBudgets(p.index, l.context.GetRemainingBudgets()))
		p.indexes = inputs.appendIndexes(p.indexes[:0], route(p.index))
		p.tryInputs(&l.inputs)
		validator.AddPartition(p.view)
	})
	for _, p := range active {
		p.discardStaleSteps()
	}
	return active
}

func (l *Ledger) mergePartitions(inputs segment, active []*partition) {
	contexts, issuers, executedCount := make([]*block.Context, len(active)), make([]*issuer.Rules, len(active)), 0
	for position, p := range active {
		executedCount += len(p.indexes) - len(p.discarded)
		l.DiscardedInputCount += uint64(len(p.discarded))
		contexts[position], issuers[position] = p.context, p.issuer
	}
	l.ParallelInputCount += uint64(executedCount)
	l.context.MergePartitions(contexts, append(l.listOutputTasks(inputs, active), l.issuer.NewExportsTask(issuers)), l.config.RunParallel)
}

func runSerially(count int, work func(index int)) {
	for index := range count {
		work(index)
	}
}
