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
	// HashedIssuers, unless empty, limits the digests of Steps to the states with backing of one of these
	// ledgers. The other digests are zero. It must be empty unless the message is an Export or Settle.
	HashedIssuers label.Set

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
	return s.finishParse(network, author, s.Decode(encoded))
}

// finishParse takes the error of decoding.
func (s *Statement) finishParse(network receipt.NetworkID, author label.LedgerID, err error) error {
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

// Decode sets Message and EncodedOrder, without validating them or computing Steps.
func (s *Statement) Decode(encoded []byte) (err error) {
	s.encodedOrder, err = s.Unmarshal(encoded, true)
	return err
}

// ParseTransfer is Parse, except for an Export or Settle of a single transfer whose step is
// valid. It then reports true and leaves the hashing to TransferHasher.AddStatement, so
// OrderID, all digests and the output's Origin are undefined.
func (s *Statement) ParseTransfer(network receipt.NetworkID, author label.LedgerID, encoded []byte) (bool, error) {
	encodedOrder, err := s.Unmarshal(encoded, false)
	s.encodedOrder, s.Author = encodedOrder, author
	isTransfer := err == nil && (s.Kind == message.KindExport || s.Kind == message.KindSettle) && s.Order.IsComplete() && s.Order.IsSingleTransfer() && s.validate() == nil
	if isTransfer {
		s.buildSteps()
	}
	if !isTransfer || s.Steps[0].Err != nil {
		s.queue.HashStates(&s.Message)
		return false, s.finishParse(network, author, err)
	}
	return true, nil
}

// SelectStepDigests returns the Digests of a statement that ParseTransfer has accepted.
func SelectStepDigests(kind message.Kind, digests *TransferDigests) (consumed, produced receipt.Digest) {
	if kind == message.KindSettle {
		return digests.Transit, digests.Output
	}
	return digests.Input, digests.Transit
}

// Digests returns the digests of all the steps of s, for Reload.
func (s *Statement) Digests() []receipt.Digest { return s.digests }

// Reload repeats a Parse that succeeded, given its OrderID and Digests, without
// hashing or validating again. The inputs that have a state get a zero Digest.
func (s *Statement) Reload(author label.LedgerID, encoded []byte, orderID receipt.OrderID, digests []receipt.Digest) {
	s.encodedOrder, _ = s.Unmarshal(encoded, false) // Parse accepted the same bytes.
	s.Author, s.OrderID = author, orderID
	s.buildSteps()
	copy(s.digests, digests)
	s.restoreStates()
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
