package faults

import (
	"encoding/binary"
	"math"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
)

const (
	// MaxProvableStatementBytes leaves room in a request for the longest proof and epoch chain.
	MaxProvableStatementBytes = message.MaxPayloadSize - 512<<10
	// provableFlag marks the height of a statement within MaxProvableStatementBytes.
	provableFlag = 1 << 63
)

// RecordInvalidStatement keeps the height of an author's first invalid statement whose evidence
// is certain to fit in a request. Until there is one, it keeps that of the latest.
func (r *Rules) RecordInvalidStatement(author label.LedgerID, size int) {
	key := []byte{byte(author)}
	if previous, found := r.invalidStatements.Get(key); r.Faulty.Contains(author) || found && isFinalInvalidStatement(previous) {
		return
	}
	value := r.Block.Height
	if size <= MaxProvableStatementBytes {
		value |= provableFlag
	}
	r.invalidStatements.Put(key, binary.BigEndian.AppendUint64(nil, value))
}

// isFinalInvalidStatement reports whether a value of invalidStatements stays, and pins its block, until its author is faulty.
func isFinalInvalidStatement(value []byte) bool {
	return binary.BigEndian.Uint64(value)&provableFlag != 0
}

func decodeInvalidStatementHeight(value []byte) uint64 {
	return binary.BigEndian.Uint64(value) &^ provableFlag
}

// ScanInvalidStatements visits each ledger that has sent a statement that is invalid in
// itself and is not yet faulty, with the height of this ledger's block that has the evidence.
func (r *Records) ScanInvalidStatements(visit func(author label.LedgerID, height uint64) bool) {
	r.invalidStatements.Scan(0, func(key, value []byte) bool {
		return visit(label.LedgerID(key[0]), decodeInvalidStatementHeight(value))
	})
}

// GetOldestEvidenceHeight returns the first block that the archive must keep for an invalid statement, or math.MaxUint64.
func (r *Records) GetOldestEvidenceHeight() uint64 {
	oldest := uint64(math.MaxUint64)
	r.invalidStatements.Scan(0, func(_, value []byte) bool {
		if isFinalInvalidStatement(value) {
			oldest = min(oldest, decodeInvalidStatementHeight(value))
		}
		return true
	})
	return oldest
}
