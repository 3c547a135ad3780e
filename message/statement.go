package message

import (
	"errors"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/codec"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// ErrInvalidStatement matches the errors of Statement.Parse and of each Step.
// No honest ledger sends a message that causes one, whatever its manifest
// version and whatever it received.
var ErrInvalidStatement = errors.New("invalid statement")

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

// ParseTransfer is Parse without the hashing, which it leaves to hasher. It reports false,
// and adds nothing, unless encoded is an Export or Settle of a single transfer whose step
// is valid. OrderID, all digests and the output's Origin are undefined afterwards.
func (s *Statement) ParseTransfer(network receipt.NetworkID, author label.LedgerID, encoded []byte, hasher *receipt.TransferHasher) bool {
	if kind := PeekKind(encoded); kind != KindExport && kind != KindSettle {
		return false
	}
	reader := codec.NewReader(encoded)
	s.decode(&reader, false)
	if s.Author = author; reader.Finish() != nil || !s.Order.IsComplete() || !s.Order.IsSingleTransfer() || s.validate() != nil {
		return false
	}
	if s.buildSteps(); s.Steps[0].Err != nil {
		return false
	}
	var output *receipt.State
	if s.Kind == KindSettle {
		output = &s.Steps[0].Outputs[0]
	}
	hasher.AddTransfer(network, &s.Order.Order, &s.States[0], output)
	return true
}

// SelectStepDigests returns the Digests of a statement that ParseTransfer has accepted.
func SelectStepDigests(kind Kind, digests *receipt.TransferDigests) (consumed, produced receipt.Digest) {
	if kind == KindSettle {
		return digests.Transit, digests.Output
	}
	return digests.Input, digests.Transit
}

// Digests returns the digests of all the steps of s, for Reload.
func (s *Statement) Digests() []receipt.Digest { return s.digests }

// Reload repeats a Parse that succeeded, given its OrderID and Digests, without
// hashing or validating again. The inputs that have a state get a zero Digest.
func (s *Statement) Reload(author label.LedgerID, encoded []byte, orderID receipt.OrderID, digests []receipt.Digest) {
	reader := codec.NewReader(encoded)
	s.decode(&reader, false)
	s.Author, s.OrderID = author, orderID
	s.buildSteps()
	copy(s.digests, digests)
	s.restoreStates()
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
