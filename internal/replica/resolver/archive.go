package resolver

import (
	"bytes"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/indexkey"
	"github.com/tevora-clearing/tessera/internal/common/transition"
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
	// FindHeightsSince is FindHeights, but may omit the blocks before minTime.
	FindHeightsSince func(indexKey uint64, minTime int64) ([]uint64, error)
	// CoversSince reports whether the archive has every block whose time is since or later.
	CoversSince func(since receipt.Timestamp) bool
	// ReadBlock returns the deliveries and the relayed statements of a committed block.
	ReadBlock func(height uint64) ([]*proof.Delivery, []proof.StatementProof, error)
	// RestoreProof returns a delivery of the block at height with its proof, which compaction may have removed.
	RestoreProof func(height uint64, delivery *proof.Delivery, readDeliveries func(height uint64) ([]*proof.Delivery, error)) (*proof.Delivery, error)
}

// search collects the proofs of the distinct messages that it accepts.
type search struct {
	// substring is contained in every message to accept. It avoids decoding the others.
	substring []byte
	accept    func(author label.LedgerID, encoded []byte) bool
	results   []proof.StatementProof
	// authorLimit bounds the results of one author.
	authorLimit     int
	hasSkippedBlock bool
}

func (s *search) isNewResult(author label.LedgerID, encoded []byte) bool {
	if !bytes.Contains(encoded, s.substring) || len(s.results) == proof.MaxRelayStatements {
		return false
	}
	authorCount := 0
	for index := range s.results {
		if result := &s.results[index]; result.Author() == author {
			authorCount++
			if authorCount == s.authorLimit || bytes.Equal(result.Message, encoded) {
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
		s.hasSkippedBlock = true
		return
	}
	for _, delivery := range deliveries {
		a.searchDelivery(s, height, delivery)
	}
	for _, statement := range relayed {
		if s.isNewResult(statement.Author(), statement.Message) {
			s.results = append(s.results, statement)
		}
	}
}

func (a Archive) searchDelivery(s *search, height uint64, delivery *proof.Delivery) {
	for batchIndex, batch := range delivery.Batches {
		for index, encoded := range batch.Messages {
			if !s.isNewResult(delivery.Sender(), encoded) {
				continue
			}
			var err error
			delivery, err = a.RestoreProof(height, delivery, a.readDeliveries)
			if err != nil {
				s.hasSkippedBlock = true
				return
			}
			s.results = append(s.results, delivery.ProveMessage(batchIndex, index))
		}
	}
}

func (a Archive) readDeliveries(height uint64) ([]*proof.Delivery, error) {
	deliveries, _, err := a.ReadBlock(height)
	return deliveries, err
}

func (a Archive) newStatementSearch(substring []byte, authorLimit int, accept func(*transition.Statement) bool) *search {
	var statement transition.Statement
	return &search{substring: substring, authorLimit: authorLimit, accept: func(author label.LedgerID, encoded []byte) bool {
		return statement.Parse(a.Keyring.Network(), author, encoded) == nil && accept(&statement)
	}}
}

// findStatements searches the latest blockLimit blocks under indexKey.
func (a Archive) findStatements(indexKey uint64, substring []byte, blockLimit int, accept func(*transition.Statement) bool) []proof.StatementProof {
	heights, err := a.FindHeights(indexKey)
	if err != nil {
		return nil
	}
	s := a.newStatementSearch(substring, maxResultsPerAuthor, accept)
	slices.Sort(heights)
	for _, height := range heights[max(0, len(heights)-blockLimit):] {
		a.searchBlock(s, height)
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
	return a.findStatements(subject.IndexKey(), substring, blockLimit, func(statement *transition.Statement) bool {
		key := decision{statement.Author, statement.Kind, statement.OrderID}
		if found[key] || !subject.IsDecidedBy(&statement.Message) {
			return false
		}
		found[key] = true
		return true
	})
}

// findProducer returns the statement that request asks for, if it carries the backing of issuer.
func (a Archive) findProducer(request *proofRequest, issuer label.LedgerID) []proof.StatementProof {
	return a.findStatements(indexkey.ForOrder(request.order), request.receipt[:], label.MaxLedgers, func(statement *transition.Statement) bool {
		step := findProducingStep(statement, request.digest)
		return step != nil && step.States[0].Backing.Contains(issuer)
	})
}

func findProducingStep(statement *transition.Statement, digest receipt.Digest) *transition.Step {
	for index := range statement.Steps {
		if slices.Contains(statement.Steps[index].Produced, digest) {
			return &statement.Steps[index]
		}
	}
	return nil
}

// findInvalidStatement returns the evidence against accused in the block at height, or nil.
func (a Archive) findInvalidStatement(accused label.LedgerID, height uint64) *proof.Evidence {
	s := search{authorLimit: maxResultsPerAuthor, accept: func(author label.LedgerID, encoded []byte) bool {
		return author == accused && proof.CheckStatement(a.Keyring, author, encoded) != nil
	}}
	a.searchBlock(&s, height)
	if len(s.results) == 0 {
		return nil
	}
	return proof.FindEvidence(a.Keyring, s.results[0])
}
