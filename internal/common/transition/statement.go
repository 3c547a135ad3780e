// Package transition derives from a channel message the digests that it consumes and
// produces. Issuers track backing by them, and evidence is verified with them.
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
	// Steps is empty unless Kind.IsStatement.
	Steps []Step

	queue        DigestQueue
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
	lacksID, err := s.Check(network, author, encoded)
	if err != nil {
		return err
	}
	if lacksID {
		s.queue.HashStates(&s.Message)
		s.OrderID = s.Order.Order.ComputeID(network)
		s.BuildSteps() // The outputs depend on the ID.
	}
	s.HashSteps()
	return nil
}

// Check is Parse without HashSteps. For a statement about a single transfer it reports lacksID,
// and leaves the hashing to an OrderIDHasher, so OrderID and the output's Origin are undefined.
func (s *Statement) Check(network receipt.NetworkID, author label.LedgerID, encoded []byte) (lacksID bool, err error) {
	s.encodedOrder, err = s.Unmarshal(encoded, false)
	s.Author, s.Steps = author, s.Steps[:0]
	if err == nil && (s.Kind.IsStatement() || s.Kind == message.KindDecline) {
		lacksID = s.Kind.IsStatement() && s.Order.IsComplete() && s.Order.IsSingleTransfer()
		if !lacksID {
			s.queue.HashStates(&s.Message)
			s.OrderID, err = s.Order.ComputeID(network)
		}
		if err == nil {
			err = s.validate()
		}
	}
	if err != nil {
		return false, fmt.Errorf("%w: %v from ledger %d: %w", ErrInvalidStatement, s.Kind, author, err)
	}
	s.BuildSteps()
	return lacksID, nil
}

// Reload repeats the decoding of a Check that succeeded, given its OrderID, without hashing or
// validating again. Steps is empty, and the inputs that have a state get a zero Digest.
func (s *Statement) Reload(author label.LedgerID, encoded []byte, orderID receipt.OrderID) (err error) {
	s.encodedOrder, err = s.Unmarshal(encoded, false)
	s.Author, s.OrderID, s.Steps = author, orderID, s.Steps[:0]
	return err
}

// EncodedOrder returns the part of the parsed input that AppendWithEncodedOrder takes.
func (s *Statement) EncodedOrder() []byte { return s.encodedOrder }

func (s *Statement) validate() error {
	if err := s.Order.Validate(label.MaxLedgers); err != nil {
		return err
	}
	if s.Kind == message.KindDecline {
		if !s.Order.Sources().Union(s.Order.Header.Issuers).Contains(s.Author) {
			return errors.New("the author is not a source or an issuer of the order")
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
		if header := &s.Order.Header; header.NamesIssuers() && !state.Backing.Issuers().IsSubsetOf(header.Issuers) {
			return fmt.Errorf("receipt %v has issuers %v, but the header names %v", state.ID, state.Backing.Issuers(), header.Issuers)
		}
	}
	return nil
}
