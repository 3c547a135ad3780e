// Package transition decodes the messages of rules versions 0 to 3, and derives the digests that they consume and produce.
package transition

import (
	"errors"
	"fmt"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// ErrInvalidStatement matches the errors of Statement.Parse and of each Step.
// No honest ledger sends a message that causes one, whatever its manifest
// version and whatever it received.
var ErrInvalidStatement = errors.New("invalid statement")

// Statement is a message together with what follows from it and its author.
type Statement struct {
	message.Message
	Author label.LedgerID
	// Source and InputCount are those of KindConfirmExport.
	Source     label.LedgerID
	InputCount int
	// Steps is empty unless Kind.IsStatement.
	Steps []Step

	digests      []receipt.Digest
	outputs      []receipt.State
	encodedOrder []byte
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
	err := s.Decode(encoded)
	s.Author, s.Steps = author, s.Steps[:0]
	if err == nil && (s.Kind.IsStatement() || s.Kind == message.KindDecline) {
		s.OrderID, err = s.Order.ComputeID(network)
		if err == nil {
			err = s.validate()
		}
	}
	if err != nil {
		return fmt.Errorf("%w: %v from ledger %d: %w", ErrInvalidStatement, s.Kind, author, err)
	}
	s.ComputeSteps()
	return nil
}

// EncodedOrder returns the part of the parsed input that AppendWithEncodedOrder takes.
func (s *Statement) EncodedOrder() []byte { return s.encodedOrder }

func (s *Statement) validate() error {
	if err := s.Order.Validate(label.MaxLedgers); err != nil {
		return err
	}
	if s.Kind == message.KindDecline {
		if !s.Order.Sources().Contains(s.Author) {
			return errors.New("the author is not a source of the order")
		}
		return nil
	}
	isFromDestination := s.Kind == message.KindSettle || s.Kind == message.KindReturn
	if destination := s.Order.Header.Destination; isFromDestination && destination != s.Author {
		return fmt.Errorf("the order's destination is ledger %d", destination)
	}
	if len(s.States) == 0 || (s.Kind == message.KindSettle && len(s.States) != s.Order.InputCount()) {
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
