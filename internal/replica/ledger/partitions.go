package ledger

import (
	"slices"

	"golang.org/x/sys/cpu"

	"github.com/tevora-clearing/tessera/internal/replica/ledger/block"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/receipt"
)

// The inputs of single transfers run in the partition of their order ID, and the partitions run concurrently, before the other
// inputs. A partition is a Ledger on a table.Partition, so it has the same rules. It discards a step that leaves its keys or
// that refuses an order, and leaves that step and the later inputs of its order to the serial phase. So the result is that of a serial execution in
// which only successful steps have overtaken the inputs of other orders. No input overtakes a barrier.

const (
	// defaultMinParallelInputs is the number of inputs from which partitions save more time than their wake-ups take.
	defaultMinParallelInputs = 512
	// prefetchWindow is the number of inputs whose records are prefetched together.
	prefetchWindow = 64
)

// inputList holds the messages or the requests of a block. Its methods are safe for concurrent use with different ledgers.
type inputList interface {
	countInputs() int
	// classifyInput returns the order of an input that a partition may execute, or else nil.
	classifyInput(index int32) (orderID *receipt.OrderID, isBarrier bool)
	prefetchInputs(l *Ledger, indexes []int32)
	applyInput(l *Ledger, index int32)
}

// partition executes the inputs of one part of the order IDs.
type partition struct {
	*Ledger
	output outputBuffer
	// discarded has the indexes of the inputs that the serial phase gets back.
	discarded       []int32
	discardedOrders map[receipt.OrderID]struct{}
	_               cpu.CacheLinePad
}

// scheduler is the part of a Ledger that divides inputs among its partitions. It creates them at their first use.
type scheduler struct {
	partitions    []*partition
	serialIndexes []int32
	routes        [table.PartitionCount][]int32
	// ParallelInputCount and DiscardedInputCount count, since the start, the inputs that partitions have executed and given back.
	ParallelInputCount, DiscardedInputCount uint64
}

// applyInputs runs one phase of a block.
func (l *Ledger) applyInputs(inputs inputList) {
	l.context.BeginPhase()
	inputCount, routedCount := int32(inputs.countInputs()), 0
	isLarge := int(inputCount) >= l.config.MinParallelInputs
	for index := range inputCount {
		var orderID *receipt.OrderID
		var isBarrier bool
		if isLarge {
			orderID, isBarrier = inputs.classifyInput(index)
		}
		if orderID != nil && orderID.HasRoutingKey() {
			route := &l.routes[table.SelectPartition(orderID[receipt.RoutingKeyOffset])]
			*route, routedCount = append(*route, index), routedCount+1
		} else {
			l.serialIndexes = append(l.serialIndexes, index)
		}
		if isBarrier || index == inputCount-1 {
			l.applyRoutedInputs(inputs, routedCount)
			routedCount = 0
		}
	}
}

// applyRoutedInputs empties l.routes, which have routedCount inputs, and l.serialIndexes.
func (l *Ledger) applyRoutedInputs(inputs inputList, routedCount int) {
	if routedCount >= l.config.MinParallelInputs {
		l.runPartitions(inputs)
	}
	for index, route := range l.routes {
		l.serialIndexes, l.routes[index] = append(l.serialIndexes, route...), route[:0]
	}
	if routedCount > 0 {
		slices.Sort(l.serialIndexes)
	}
	for window := range slices.Chunk(l.serialIndexes, prefetchWindow) {
		inputs.prefetchInputs(l, window)
		for _, index := range window {
			inputs.applyInput(l, index)
		}
	}
	l.serialIndexes = l.serialIndexes[:0]
}

// runPartitions leaves the discarded inputs in l.routes.
func (l *Ledger) runPartitions(inputs inputList) {
	for len(l.partitions) < table.PartitionCount {
		l.partitions = append(l.partitions, l.newPartition(len(l.partitions)))
	}
	l.issuer.FlushReservation()
	l.config.RunParallel(len(l.partitions), func(index int) {
		p := l.partitions[index]
		p.output.truncate(outputMark{})
		p.context.BeginPartition(l.context, &p.output)
		p.tryInputs(inputs, l.routes[index])
	})
	var contexts [table.PartitionCount]*block.Context
	outputs := table.Task{Run: l.mergeOutputs}
	for index, p := range l.partitions {
		executedCount := len(l.routes[index]) - len(p.discarded)
		l.ParallelInputCount, l.DiscardedInputCount = l.ParallelInputCount+uint64(executedCount), l.DiscardedInputCount+uint64(len(p.discarded))
		contexts[index], outputs.Cost, l.routes[index] = p.context, outputs.Cost+executedCount, append(l.routes[index][:0], p.discarded...)
	}
	l.context.MergePartitions(contexts[:], outputs, l.config.RunParallel)
}

func (l *Ledger) newPartition(index int) *partition {
	view := l.context.Store.NewPartition(index)
	p := &partition{Ledger: New(l.config, view.Store, l.verifier), discardedOrders: map[receipt.OrderID]struct{}{}}
	p.context.BecomePartition(l.context.State, view)
	p.ShareExportHints(l.Registry)
	return p
}

func (l *Ledger) mergeOutputs() {
	for _, p := range l.partitions {
		p.output.copyTo(l.context.Output)
	}
}

func (p *partition) tryInputs(inputs inputList, indexes []int32) {
	p.discarded = p.discarded[:0]
	clear(p.discardedOrders)
	for window := range slices.Chunk(indexes, prefetchWindow) {
		inputs.prefetchInputs(p.Ledger, window)
		for _, index := range window {
			orderID, _ := inputs.classifyInput(index)
			if _, isDiscarded := p.discardedOrders[*orderID]; isDiscarded || !p.tryInput(inputs, index) {
				p.discarded, p.discardedOrders[*orderID] = append(p.discarded, index), struct{}{}
			}
		}
	}
}

// tryInput reports whether the input has applied. Otherwise it has had no effect.
func (p *partition) tryInput(inputs inputList, index int32) (isApplied bool) {
	mark, outputMark := p.context.GetMark(), p.output.getMark()
	defer func() {
		if isApplied {
			return
		}
		if cause := recover(); cause != table.ErrOutsidePartition { //nolint:errorlint // The value of the panic is never wrapped.
			panic(cause)
		}
		p.context.RevertToMark(mark)
		p.output.truncate(outputMark)
		p.issuer.DiscardStep()
		p.destination.DiscardStep()
		p.context.Store.FinishPrefetches()
	}()
	inputs.applyInput(p.Ledger, index)
	p.issuer.FlushReservation()
	return true
}

func runSerially(count int, work func(index int)) {
	for index := range count {
		work(index)
	}
}
