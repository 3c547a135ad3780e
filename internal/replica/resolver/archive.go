package resolver

import (
	"bytes"
	"slices"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// MaxSearchBlocks bounds the blocks that one search reads.
	MaxSearchBlocks = 2048
	// maxResultsPerAuthor bounds a search's results without letting one author displace another's.
	maxResultsPerAuthor = 8
)

// Archive finds the statements that a ledger has received. It is safe for
// concurrent use if its functions are.
type Archive struct {
	Keyring *proof.Keyring
	// FindHeights returns the blocks that may have been committed with indexKey.
	FindHeights func(indexKey uint64) ([]uint64, error)
	// ReadBlock returns the deliveries and the relayed statements of a committed block.
	ReadBlock func(height uint64) ([]*proof.Delivery, []proof.StatementProof, error)
}

// search collects the proofs of the distinct messages that it accepts.
type search struct {
	// substring is contained in every message to accept. It avoids decoding the others.
	substring []byte
	accept    func(author label.LedgerID, encoded []byte) bool
	results   []proof.StatementProof
}

func (s *search) isNewResult(author label.LedgerID, encoded []byte) bool {
	if !bytes.Contains(encoded, s.substring) || len(s.results) == proof.MaxRelayStatements {
		return false
	}
	authorCount := 0
	for index := range s.results {
		if result := &s.results[index]; result.Author() == author {
			if authorCount++; authorCount == maxResultsPerAuthor || bytes.Equal(result.Message, encoded) {
				return false
			}
		}
	}
	return s.accept(author, encoded)
}

// searchBlock skips a block that is pruned or unreadable. The ledger's other
// replicas search their own copies.
func (a Archive) searchBlock(s *search, height uint64) {
	deliveries, relayed, err := a.ReadBlock(height)
	if err != nil {
		return
	}
	for _, delivery := range deliveries {
		for batchIndex, batch := range delivery.Batches {
			for index, encoded := range batch.Messages {
				if s.isNewResult(delivery.Sender(), encoded) {
					s.results = append(s.results, delivery.ProveMessage(batchIndex, index))
				}
			}
		}
	}
	for _, statement := range relayed {
		if s.isNewResult(statement.Author(), statement.Message) {
			s.results = append(s.results, statement)
		}
	}
}

// findStatements searches the latest blockLimit blocks under indexKey.
func (a Archive) findStatements(indexKey uint64, substring []byte, blockLimit int, accept func(*message.Statement) bool) []proof.StatementProof {
	heights, err := a.FindHeights(indexKey)
	if err != nil {
		return nil
	}
	var statement message.Statement
	s := search{substring: substring, accept: func(author label.LedgerID, encoded []byte) bool {
		return statement.Parse(a.Keyring.Network(), author, encoded) == nil && accept(&statement)
	}}
	slices.Sort(heights)
	for _, height := range heights[max(0, len(heights)-blockLimit):] {
		a.searchBlock(&s, height)
	}
	return s.results
}

// FindDecisions returns the statements that decide subject in the latest
// blockLimit blocks that concern it: one per author, kind and order.
func (a Archive) FindDecisions(subject proof.Subject, blockLimit int) []proof.StatementProof {
	substring := subject.Receipt[:]
	if subject.IsOrder() {
		// An order ID starts with the deadline, which a statement's order header also has.
		substring = subject.Order[:8]
	}
	type decision struct {
		author label.LedgerID
		kind   message.Kind
		order  receipt.OrderID
	}
	found := map[decision]bool{}
	return a.findStatements(subject.IndexKey(), substring, blockLimit, func(statement *message.Statement) bool {
		key := decision{statement.Author, statement.Kind, statement.OrderID}
		if found[key] || !subject.IsDecidedBy(statement) {
			return false
		}
		found[key] = true
		return true
	})
}

// findProducer returns the statement that request asks for, if it carries the backing of issuer.
func (a Archive) findProducer(request *proofRequest, issuer label.LedgerID) []proof.StatementProof {
	return a.findStatements(message.IndexKeyOfOrder(request.order), request.receipt[:], label.MaxLedgers, func(statement *message.Statement) bool {
		step := findProducingStep(statement, request.digest)
		return step != nil && step.States[0].Backing.Contains(issuer)
	})
}

func findProducingStep(statement *message.Statement, digest receipt.Digest) *message.Step {
	for index := range statement.Steps {
		if slices.Contains(statement.Steps[index].Produced, digest) {
			return &statement.Steps[index]
		}
	}
	return nil
}

// findInvalidStatement returns the evidence against accused in the block at height, or nil.
func (a Archive) findInvalidStatement(accused label.LedgerID, height uint64) *proof.Evidence {
	s := search{accept: func(author label.LedgerID, encoded []byte) bool {
		return author == accused && proof.CheckStatement(a.Keyring, author, encoded) != nil
	}}
	if a.searchBlock(&s, height); len(s.results) == 0 {
		return nil
	}
	return proof.FindEvidence(a.Keyring, s.results[0])
}
