package ledger

import (
	"slices"

	"golang.org/x/sys/cpu"

	"github.com/tevora-clearing/tessera/internal/replica/ledger/block"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/receipt"
)

// partition executes the inputs of some orders. It is a Ledger on a table.Partition, so it has the same rules.
type partition struct {
	*Ledger
	index  int
	view   *table.Partition
	output outputBuffer
	// indexes are those of the inputs of the current run.
	indexes []int32
	// steps has the inputs that have applied, unless the partition owns a key range.
	steps []appliedStep
	// discarded has the indexes of the inputs that the serial phase gets back.
	discarded       []int32
	discardedOrders map[receipt.OrderID]struct{}
	_               cpu.CacheLinePad
}

// stepMark is the extent of a partition's effects between two steps.
type stepMark struct {
	context block.Mark
	output  outputMark
}

type appliedStep struct {
	inputIndex int32
	start      stepMark
	end        table.Mark
}

func (l *Ledger) newPartition(index int) *partition {
	view := l.context.Store.NewPartition(index)
	p := &partition{Ledger: New(l.config, view.Store, l.verifier), index: index, view: view, discardedOrders: map[receipt.OrderID]struct{}{}}
	p.context.BecomePartition(l.context.State, view)
	return p
}

func (p *partition) beginRun(parent *block.Context, budgets block.Budgets) {
	p.output.truncate(outputMark{})
	p.context.BeginPartition(parent, &p.output, budgets)
	p.steps, p.discarded = p.steps[:0], p.discarded[:0]
	clear(p.discardedOrders)
}

func (p *partition) tryInputs(inputs *inputList) {
	// Once a step has exceeded the budget of its phase, no later one of that phase is tried.
	var isExhausted [block.InputPhaseCount]bool
	inputs.visitInputs(p.Ledger, p.indexes, func(input *blockInput) {
		orderID, phase := input.getOrderID(), input.getPhase()
		if _, isDiscarded := p.discardedOrders[*orderID]; isDiscarded || isExhausted[phase] || !p.tryInput(inputs, input, &isExhausted[phase]) {
			p.discarded, p.discardedOrders[*orderID] = append(p.discarded, input.index), struct{}{}
		}
	})
}

// tryInput reports whether the input has applied. Otherwise it has had no effect.
func (p *partition) tryInput(inputs *inputList, input *blockInput, isExhausted *bool) (isApplied bool) {
	start := stepMark{p.context.GetMark(), p.output.getMark()}
	defer func() {
		if isApplied {
			return
		}
		if cause := recover(); cause != table.ErrOutsidePartition { //nolint:errorlint // The value of the panic is never wrapped.
			panic(cause)
		}
		*isExhausted = p.context.GetRemainingBudget() <= 0
		p.revertToMark(&start)
		p.issuer.DiscardStep()
		p.destination.DiscardStep()
		p.view.FinishPrefetches()
	}()
	p.output.inputIndex = input.index
	inputs.applyInput(p.Ledger, input)
	if p.context.GetRemainingBudget() < 0 {
		p.context.RequireSerialPhase()
	}
	p.issuer.FlushReservation()
	if !p.view.OwnsKeyRange() {
		p.steps = append(p.steps, appliedStep{input.index, start, p.view.GetMark()})
	}
	return true
}

// discardStaleSteps discards the first step that has read what an earlier partition has written, and all later ones.
func (p *partition) discardStaleSteps() {
	if !p.view.HasStaleRead(p.view.GetMark()) {
		return
	}
	if first := slices.IndexFunc(p.steps, func(step appliedStep) bool { return p.view.HasStaleRead(step.end) }); first >= 0 {
		p.revertToMark(&p.steps[first].start)
		for _, step := range p.steps[first:] {
			p.discarded = append(p.discarded, step.inputIndex)
		}
	}
}

func (p *partition) revertToMark(mark *stepMark) {
	p.context.RevertToMark(mark.context)
	p.output.truncate(mark.output)
}
