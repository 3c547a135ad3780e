package resolver

import (
	"bytes"
	"errors"
	"iter"
	"math"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/indexkey"
	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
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

// archivedMessage is a received or relayed message. Building its proof can read several blocks.
type archivedMessage struct {
	author     label.LedgerID
	encoded    []byte
	buildProof func() (proof.StatementProof, error)
}

// isSmallerThan is true if other is nil.
func (m *archivedMessage) isSmallerThan(other *archivedMessage) bool {
	return other == nil || len(m.encoded) < len(other.encoded)
}

// listProof returns the proof of m as one element, or none if m is nil or its proof is unreadable.
func (m *archivedMessage) listProof() []proof.StatementProof {
	if m == nil {
		return nil
	}
	statement, err := m.buildProof()
	if err != nil {
		return nil
	}
	return []proof.StatementProof{statement}
}

// search iterates over archived messages. It has no limit, because their authors choose which come first.
type search struct {
	Archive
	// substring is contained in every message to visit. It avoids decoding the others.
	substring       []byte
	hasSkippedBlock bool
	// unavailableErr is set once object storage has failed a read.
	unavailableErr error
}

func (a Archive) newSearch(substring []byte) *search {
	return &search{Archive: a, substring: substring}
}

func (s *search) recordError(err error) {
	if errors.Is(err, storagetypes.ErrUnavailable) {
		s.unavailableErr = err
	}
}

// scanMessages skips a block that is pruned or unreadable. The ledger's other
// replicas search their own copies.
func (s *search) scanMessages(height uint64) iter.Seq[archivedMessage] {
	return func(yield func(archivedMessage) bool) {
		deliveries, relayed, err := s.ReadBlock(height)
		if err != nil {
			s.hasSkippedBlock = true
			s.recordError(err)
			return
		}
		for _, delivery := range deliveries {
			if !s.scanDelivery(height, delivery, yield) {
				return
			}
		}
		for _, statement := range relayed {
			getProof := func() (proof.StatementProof, error) { return statement, nil }
			if bytes.Contains(statement.Message, s.substring) && !yield(archivedMessage{statement.Author(), statement.Message, getProof}) {
				return
			}
		}
	}
}

func (s *search) scanDelivery(height uint64, delivery *proof.Delivery, yield func(archivedMessage) bool) (isComplete bool) {
	for batchIndex, batch := range delivery.Batches {
		for index, encoded := range batch.Messages {
			if !bytes.Contains(encoded, s.substring) {
				continue
			}
			buildProof := func() (proof.StatementProof, error) {
				restored, err := s.RestoreProof(height, delivery, s.readDeliveries)
				if err != nil {
					s.recordError(err)
					return proof.StatementProof{}, err
				}
				return restored.ProveMessage(batchIndex, index), nil
			}
			if !yield(archivedMessage{delivery.Sender(), encoded, buildProof}) {
				return false
			}
		}
	}
	return true
}

// scanStatements iterates over the well-formed messages of the blocks at heights. It reuses the Statement.
func (s *search) scanStatements(heights ...uint64) iter.Seq2[archivedMessage, *transition.Statement] {
	return func(yield func(archivedMessage, *transition.Statement) bool) {
		var statement transition.Statement
		for _, height := range heights {
			for archived := range s.scanMessages(height) {
				if statement.Parse(s.Keyring.Network(), archived.author, archived.encoded) == nil && !yield(archived, &statement) {
					return
				}
			}
		}
	}
}

func (a Archive) readDeliveries(height uint64) ([]*proof.Delivery, error) {
	deliveries, _, err := a.ReadBlock(height)
	return deliveries, err
}

func sortLatestFirst(heights []uint64) []uint64 {
	slices.Sort(heights)
	slices.Reverse(heights)
	return slices.Compact(heights)
}

// listLatestHeights returns the latest blockLimit blocks under indexKey, or none if the index is unreadable.
func (a Archive) listLatestHeights(indexKey uint64, blockLimit int) []uint64 {
	heights, _ := a.FindHeights(indexKey)
	heights = sortLatestFirst(heights)
	return heights[:min(len(heights), blockLimit)]
}

// findProducer returns the smallest statement that request asks for, if it carries the backing of issuer.
func (a Archive) findProducer(request *proofRequest, issuer label.LedgerID) []proof.StatementProof {
	var smallest *archivedMessage
	for archived, statement := range a.newSearch(request.receipt[:]).scanStatements(a.listLatestHeights(indexkey.ForOrder(request.order), math.MaxInt)...) {
		step := findProducingStep(statement, request.digest)
		if step != nil && step.States[0].Backing.Contains(issuer) && archived.isSmallerThan(smallest) {
			smallest = &archived
		}
	}
	return smallest.listProof()
}

func findProducingStep(statement *transition.Statement, digest receipt.Digest) *transition.Step {
	for index := range statement.Steps {
		if slices.Contains(statement.Steps[index].Produced, digest) {
			return &statement.Steps[index]
		}
	}
	return nil
}

// findInvalidStatement returns the smallest evidence against accused in the block at height, or nil.
func (a Archive) findInvalidStatement(accused label.LedgerID, height uint64) *proof.Evidence {
	var smallest *archivedMessage
	for archived := range a.newSearch(nil).scanMessages(height) {
		if archived.author == accused && archived.isSmallerThan(smallest) && proof.CheckStatement(a.Keyring, accused, archived.encoded) != nil {
			smallest = &archived
		}
	}
	if statements := smallest.listProof(); len(statements) > 0 {
		return proof.FindEvidence(a.Keyring, statements...)
	}
	return nil
}
