package message

import (
	"errors"
	"fmt"
	"math"

	"github.com/tevora-clearing/tessera/internal/codec"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// ErrInvalidStatement matches the errors of Statement.Parse and of each Step.
// No honest ledger sends a message that causes one, whatever its manifest
// version and whatever it received.
var ErrInvalidStatement = errors.New("invalid statement")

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

// Statement is a message together with what follows from it and its author.
type Statement struct {
	Message
	Author label.LedgerID
	// Steps is empty unless Kind.IsStatement.
	Steps []Step

	digests []receipt.Digest
	outputs []receipt.State
}

// ParseStatement returns a new Statement. See Statement.Parse.
func ParseStatement(network receipt.NetworkID, author label.LedgerID, encoded []byte) (*Statement, error) {
	statement := new(Statement)
	return statement, statement.Parse(network, author, encoded)
}

// Parse decodes a message of any kind that author sent, reusing s's slices,
// and computes its OrderID and Steps. It fails if the message as a whole is
// invalid in itself. It verifies no signature.
func (s *Statement) Parse(network receipt.NetworkID, author label.LedgerID, encoded []byte) error {
	s.Author, s.Steps = author, s.Steps[:0]
	reader := codec.NewReader(encoded)
	s.Decode(&reader)
	err := reader.Finish()
	if err == nil && (s.Kind.IsStatement() || s.Kind == KindDecline) {
		if s.OrderID, err = s.Order.ComputeID(network); err == nil {
			err = s.validate()
		}
	}
	if err != nil {
		return fmt.Errorf("%w: %v from ledger %d: %w", ErrInvalidStatement, s.Kind, author, err)
	}
	s.ComputeSteps()
	return nil
}

// ComputeSteps sets Steps from Author and from a valid Message with its
// OrderID. Parse calls it; an author can call it on its own message instead.
func (s *Statement) ComputeSteps() {
	s.Steps, s.digests, s.outputs = s.Steps[:0], s.digests[:0], s.outputs[:0]
	if s.Kind == KindSettle {
		s.addItemSteps()
	} else if s.Kind.IsStatement() {
		s.addStateSteps()
	}
}

func (s *Statement) validate() error {
	if err := s.Order.Validate(label.MaxLedgers); err != nil {
		return err
	}
	if s.Kind == KindDecline {
		if !s.Order.Sources().Contains(s.Author) {
			return errors.New("the author is not a source of the order")
		}
		return nil
	}
	isFromDestination := s.Kind == KindSettle || s.Kind == KindReturn
	if destination := s.Order.Header.Destination; isFromDestination && destination != s.Author {
		return fmt.Errorf("the order's destination is ledger %d", destination)
	}
	if len(s.States) == 0 || (s.Kind == KindSettle && len(s.States) != s.Order.InputCount()) {
		return fmt.Errorf("%d states for %d inputs", len(s.States), s.Order.InputCount())
	}
	for index := range s.States {
		state := &s.States[index]
		if !isFromDestination && state.Controller != s.Author {
			return fmt.Errorf("the controller of receipt %v is ledger %d", state.ID, state.Controller)
		}
		if err := state.Validate(label.MaxLedgers); err != nil {
			return err
		}
	}
	return nil
}

func (s *Statement) addItemSteps() {
	states := s.States
	for index := range s.Order.Items {
		item := &s.Order.Items[index]
		step := Step{Item: item, Position: receipt.Position{Item: s.Order.ItemIndex(index)}, Holder: s.Author}
		step.States, states = states[:len(item.Inputs)], states[len(item.Inputs):]
		step.Consumed = s.allocateDigests(len(item.Inputs))
		for inputIndex := range item.Inputs {
			position := receipt.Position{Item: step.Position.Item, Index: inputIndex}
			step.Consumed[inputIndex] = receipt.TransitDigest(item.Inputs[inputIndex].Digest, s.OrderID, position)
		}
		start := len(s.outputs)
		s.outputs, step.Err = receipt.ApplyItem(s.outputs, s.OrderID, &s.Order.Header, step.Position.Item, item, step.States)
		if step.Err != nil {
			step.Err = fmt.Errorf("%w: Settle of item %d: %w", ErrInvalidStatement, step.Position.Item, step.Err)
		}
		step.Outputs = s.outputs[start:]
		step.Produced = s.allocateDigests(len(step.Outputs))
		for outputIndex := range step.Outputs {
			step.Produced[outputIndex] = step.Outputs[outputIndex].Digest()
		}
		s.Steps = append(s.Steps, step)
	}
}

func (s *Statement) addStateSteps() {
	for position, input := range s.Order.Inputs {
		index := len(s.Steps)
		if index < len(s.States) && s.States[index].ID == input.ID {
			s.Steps = append(s.Steps, Step{Position: position, States: s.States[index : index+1], Holder: input.Source})
			s.computeStateStep(&s.Steps[index], input)
		}
	}
	itemIndex := 0
	for index := range s.Steps {
		for s.Order.ItemIndex(itemIndex) != s.Steps[index].Position.Item {
			itemIndex++
		}
		s.Steps[index].Item = &s.Order.Items[itemIndex]
	}
}

func (s *Statement) computeStateStep(step *Step, input *receipt.Input) {
	digests := s.allocateDigests(2)
	step.Consumed, step.Produced, step.Outputs = digests[:1], digests[1:], step.States
	transit := receipt.TransitDigest(input.Digest, s.OrderID, step.Position)
	switch s.Kind {
	case KindExport:
		digests[0], digests[1] = input.Digest, transit
		step.Holder = s.Order.Header.Destination
		if step.SignatureIndex = FindSignature(s.Signatures, &input.Owner); step.SignatureIndex < 0 {
			step.Err = fmt.Errorf("%w: Export of receipt %v lacks its owner's signature", ErrInvalidStatement, input.ID)
		}
	case KindReturn:
		digests[0], digests[1] = transit, receipt.ReturnedDigest(transit)
	default:
		digests[0] = receipt.ReturnedDigest(transit)
		if step.States[0].Version == math.MaxUint64 {
			step.Outputs, step.Produced = nil, nil
			step.Err = fmt.Errorf("%w: Restore overflows the version of receipt %v", ErrInvalidStatement, input.ID)
			return
		}
		// The restored state shares its backing, so it must stay out of the reused s.outputs.
		step.Outputs = []receipt.State{receipt.RestoreState(&step.States[0], digests[0])}
		digests[1] = step.Outputs[0].Digest()
	}
}

func (s *Statement) allocateDigests(count int) []receipt.Digest {
	start := len(s.digests)
	s.digests = resize(s.digests, start+count)
	return s.digests[start : start+count : start+count]
}
