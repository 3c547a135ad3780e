// Package auditquery defines the queries that auditors and incident commands
// send to replicas, and the encodings of their answers.
package auditquery

import (
	"encoding/binary"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// Claim says that a ledger received a statement that decides Subject. It
// carries no proof: an auditor asks for one when two claims conflict.
type Claim struct {
	Author label.LedgerID
	// Kind is KindExport, KindSettle or KindReturn.
	Kind    message.Kind
	Subject proof.Subject
}

// ClaimWriter encodes the claims of one block, batch by batch.
type ClaimWriter struct {
	// Block is the result.
	Block []byte
	batch []byte
}

// AddClaim adds the Export of a receipt version, or the outcome of an order, to
// the current batch. The caller omits the copies that only issuers get, so that
// an honest network has one claim per exported version.
func (w *ClaimWriter) AddClaim(kind message.Kind, orderID *receipt.OrderID, exported message.ReceiptVersion) {
	w.batch = append(w.batch, byte(kind))
	if kind == message.KindExport {
		w.batch = binary.AppendUvarint(append(w.batch, exported.ID[:]...), exported.Version)
	} else {
		w.batch = append(w.batch, orderID[:]...)
	}
}

// FinishBatch ends the batch that has the given sequence number on the channel from author.
func (w *ClaimWriter) FinishBatch(author label.LedgerID, sequence uint64) {
	if len(w.batch) > 0 {
		w.Block = codec.AppendBytes(binary.AppendUvarint(append(w.Block, byte(author)), sequence), w.batch)
		w.batch = w.batch[:0]
	}
}

// VisitClaims decodes a ClaimWriter's block. A retransmission can put a batch in
// several blocks, so it skips each encoded batch for which isNewBatch is false.
func VisitClaims(block []byte, isNewBatch func(encoded []byte) bool, visit func(Claim)) error {
	batches := codec.NewReader(block)
	for batches.Len() > 0 {
		start, author := batches.Offset(), label.LedgerID(batches.ReadUint8())
		batches.ReadUvarint()
		reader := codec.NewReader(batches.ReadBytes())
		for isNew := isNewBatch(batches.SliceFrom(start)); isNew && reader.Len() > 0; {
			claim := Claim{Author: author, Kind: message.Kind(reader.ReadUint8())}
			if claim.Kind == message.KindExport {
				reader.ReadInto(claim.Subject.Receipt[:])
				claim.Subject.Version = reader.ReadUvarint()
			} else {
				reader.ReadInto(claim.Subject.Order[:])
			}
			if reader.Err() != nil {
				return reader.Err()
			}
			visit(claim)
		}
	}
	return batches.Err()
}
