package transition

import (
	"fmt"
	"math"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// Step is the unit in which an issuer processes a statement: one item of a
// Settle, or one state of another statement.
type Step struct {
	// Item is the order item that States are inputs of.
	Item *receipt.Item
	// Position is the position of States[0] in the complete order.
	Position receipt.Position
	// Consumed[i] carries the backing of States[i] and is held by the author.
	States   []receipt.State
	Consumed []receipt.Digest
	// Produced[i] carries the backing of Outputs[i] and is held by Holder. An
	// Export or Return produces a transit digest, and its Outputs are its States.
	Outputs  []receipt.State
	Produced []receipt.Digest
	Holder   label.LedgerID
	// SignatureIndex is, in an Export, the index in Signatures of the owner's
	// signature on the order ID. The caller verifies it.
	SignatureIndex int
	// Err is not nil if the step is invalid in itself. A Settle or Restore then produces nothing.
	Err error
}

// ComputeSteps sets Steps from Author and from a valid Message with its
// OrderID. Parse calls it; an author can call it on its own message instead.
func (s *Statement) ComputeSteps() {
	s.buildSteps()
	if len(s.Steps) == 0 { // Most messages are not statements.
		return
	}
	clear(s.digests)
	for index := range s.Steps {
		s.hashTransits(&s.Steps[index])
	}
	s.hashReturnedDigests()
	s.restoreStates()
	if s.Kind != message.KindSettle && s.Kind != message.KindRestore {
		return
	}
	for index := range s.Steps {
		step := &s.Steps[index]
		for outputIndex := range step.Outputs {
			step.Produced[outputIndex] = step.Outputs[outputIndex].Digest()
		}
	}
}

// hashTransits sets the transit digests that step produces, in an Export, or otherwise consumes.
func (s *Statement) hashTransits(step *Step) {
	for index := range step.Consumed {
		position := receipt.Position{Item: step.Position.Item, Index: step.Position.Index + index}
		stateDigest, transit := &step.Item.Inputs[position.Index].Digest, &step.Consumed[index]
		if s.Kind == message.KindExport {
			step.Consumed[index], transit = *stateDigest, &step.Produced[index]
		}
		*transit = receipt.TransitDigest(*stateDigest, s.OrderID, position)
	}
}

// hashReturnedDigests derives from each transit digest what a Return produces and a Restore consumes.
func (s *Statement) hashReturnedDigests() {
	for index := range s.Steps {
		switch step := &s.Steps[index]; s.Kind {
		case message.KindReturn:
			step.Produced[0] = receipt.ReturnedDigest(step.Consumed[0])
		case message.KindRestore:
			step.Consumed[0] = receipt.ReturnedDigest(step.Consumed[0])
		default:
			return
		}
	}
}

// buildSteps sets Steps, except for the values of their digests and the outputs of a Restore.
func (s *Statement) buildSteps() {
	s.Steps, s.outputs = s.Steps[:0], s.outputs[:0]
	states := s.States
	for index := range s.Order.Items {
		item := &s.Order.Items[index]
		for inputIndex := 0; inputIndex < len(item.Inputs) && len(states) > 0; inputIndex++ {
			if item.Inputs[inputIndex].ID == states[0].ID {
				s.Steps = append(s.Steps, Step{})
				step := &s.Steps[len(s.Steps)-1]
				step.Item, step.Position = item, receipt.Position{Item: s.Order.ItemIndex(index), Index: inputIndex}
				s.assignStates(step, states)
				states = states[len(step.States):]
			}
		}
	}
	digestCount := len(s.States)
	for index := range s.Steps {
		digestCount += len(s.Steps[index].Outputs)
	}
	s.digests = codec.Resize(s.digests, digestCount)
	digests := s.digests
	for index := range s.Steps {
		step := &s.Steps[index]
		step.Consumed, digests = digests[:len(step.States)], digests[len(step.States):]
		step.Produced, digests = digests[:len(step.Outputs)], digests[len(step.Outputs):]
	}
}

// assignStates gives step the first of states or, in a Settle, those of its item.
func (s *Statement) assignStates(step *Step, states []receipt.State) {
	first := &states[0]
	step.States, step.Outputs, step.Holder = states[:1], states[:1], first.Controller
	switch s.Kind {
	case message.KindExport:
		step.Holder = s.Order.Header.Destination
		step.SignatureIndex = message.FindSignature(s.Signatures, &first.Owner)
		if step.SignatureIndex < 0 {
			step.Err = fmt.Errorf("%w: Export of receipt %v lacks its owner's signature", ErrInvalidStatement, first.ID)
		}
	case message.KindSettle:
		start := len(s.outputs)
		step.States, step.Holder = states[:len(step.Item.Inputs)], s.Author
		s.outputs, step.Err = receipt.ApplyDecodedItem(s.outputs, s.OrderID, &s.Order.Header, step.Position.Item, step.Item, step.States)
		step.Outputs = s.outputs[start:]
		if step.Err != nil {
			step.Err = fmt.Errorf("%w: Settle of item %d: %w", ErrInvalidStatement, step.Position.Item, step.Err)
		}
	case message.KindRestore:
		if first.Version == math.MaxUint64 {
			step.Outputs, step.Err = nil, fmt.Errorf("%w: Restore overflows the version of receipt %v", ErrInvalidStatement, first.ID)
		}
	default:
	}
}

// restoreStates computes the outputs of a Restore, which depend on its consumed digests.
func (s *Statement) restoreStates() {
	for index := 0; s.Kind == message.KindRestore && index < len(s.Steps); index++ {
		// The restored state shares its backing, so it must stay out of the reused s.outputs.
		if step := &s.Steps[index]; step.Err == nil {
			step.Outputs = []receipt.State{receipt.RestoreState(&step.States[0], step.Consumed[0])}
		}
	}
}
