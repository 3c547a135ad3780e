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

// Observation says that a ledger received a statement that decides Subject. It
// carries no proof: an auditor asks for one when two observations conflict.
type Observation struct {
	Author label.LedgerID
	// Kind is KindExport, KindSettle or KindReturn.
	Kind    message.Kind
	Subject proof.Subject
}

// ObservationWriter encodes the observations of one block, batch by batch.
type ObservationWriter struct {
	// Block is the result.
	Block []byte
	batch []byte
}

// AddObservation adds the Export of a receipt version, or the outcome of an order, to
// the current batch. The caller omits the copies that only issuers get, so that
// an honest network has one observation per exported version.
func (w *ObservationWriter) AddObservation(kind message.Kind, orderID *receipt.OrderID, exported message.ReceiptVersion) {
	w.batch = append(w.batch, byte(kind))
	if kind == message.KindExport {
		w.batch = binary.AppendUvarint(append(w.batch, exported.ID[:]...), exported.Version)
	} else {
		w.batch = append(w.batch, orderID[:]...)
	}
}

// FinishBatch ends the batch that has the given sequence number on the channel from author.
func (w *ObservationWriter) FinishBatch(author label.LedgerID, sequence uint64) {
	if len(w.batch) > 0 {
		w.Block = codec.AppendBytes(binary.AppendUvarint(append(w.Block, byte(author)), sequence), w.batch)
		w.batch = w.batch[:0]
	}
}

// VisitObservations decodes an ObservationWriter's block. A retransmission can put a batch in
// several blocks, so it skips each encoded batch for which isNewBatch is false.
func VisitObservations(block []byte, isNewBatch func(encoded []byte) bool, visit func(Observation)) error {
	batches := codec.NewReader(block)
	for batches.Len() > 0 {
		start, author := batches.Offset(), label.LedgerID(batches.ReadUint8())
		batches.ReadUvarint()
		reader := codec.NewReader(batches.ReadBytes())
		for isNew := isNewBatch(batches.SliceFrom(start)); isNew && reader.Len() > 0; {
			observation := Observation{Author: author, Kind: message.Kind(reader.ReadUint8())}
			if observation.Kind == message.KindExport {
				reader.ReadInto(observation.Subject.Receipt[:])
				observation.Subject.Version = reader.ReadUvarint()
			} else {
				reader.ReadInto(observation.Subject.Order[:])
			}
			if reader.Err() != nil {
				return reader.Err()
			}
			visit(observation)
		}
	}
	return batches.Err()
}
