package client

import (
	"context"
	"fmt"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const proofFileFormat = "tessera-receipt-proof/1"

// proofFile repeats no field of the receipt in readable form, because a reader
// could mistake such a copy for verified data.
type proofFile struct {
	Format string `json:"format"`
	encodedEventProof
}

// encodedEventProof is a certified event with the key changes of its ledger.
type encodedEventProof struct {
	EpochChain []byte `json:"epoch_chain,omitempty"`
	EventProof []byte `json:"event_proof"`
}

// ProvenReceipt is what Ledger certified in its block at Height and Time. The
// receipt may have moved or been tainted since.
type ProvenReceipt struct {
	Receipt
	Height uint64
	Time   receipt.Timestamp
}

// ExportProof makes ledger certify its current view of id, and returns a file
// that VerifyProof checks offline. If ledger omits a taint that the client has verified,
// it returns ErrDishonestLedger for a ledger that is proven faulty, and ErrUnavailable for one
// that may have yet to receive the evidence. It returns ErrTaintUnverified as Read does.
func (c *Client) ExportProof(ctx context.Context, ledger label.LedgerID, id receipt.ID) ([]byte, error) {
	views, err := c.Read(ctx, ledger, id)
	if err != nil {
		return nil, err
	}
	outcome, err := c.Submit(ctx, c.newReadRequest(ledger, []receipt.ID{views[0].ComputeKey()}))
	switch {
	case err != nil:
		return nil, err
	case outcome.Status == Pending:
		return nil, c.newTimeoutError(ctx, ledger, outcome.Cause)
	case outcome.Status == Refused:
		return nil, fmt.Errorf("%w: ledger %d did not certify the read: %s", ErrUnavailable, ledger, outcome.Reason.Describe())
	case views[0].TaintedBy.Subtract(outcome.getCertifiedTaint()).Len() > 0:
		class := ErrUnavailable
		if c.faults.getProvenFaults().Contains(ledger) {
			class = ErrDishonestLedger
		}
		return nil, fmt.Errorf("%w: receipt %v is tainted by %v, but ledger %d certifies it without that taint; it hides the evidence or has yet to receive it",
			class, id, views[0].TaintedBy, ledger)
	}
	return encodeFile(c.newProofFile(proofFileFormat, &outcome))
}

// getCertifiedTaint returns the taint in the certified event, without what the client has added to o.Receipts.
func (o *Outcome) getCertifiedTaint() (taint label.Set) {
	for _, view := range o.Event().Receipts {
		taint = taint.Union(view.TaintedBy)
	}
	return taint
}

func (c *Client) newProofFile(format string, outcome *Outcome) proofFile {
	return proofFile{format, c.encodeEventProof(&outcome.certifiedEvent)}
}

func (c *Client) encodeEventProof(event *certifiedEvent) encodedEventProof {
	const certifiedHeaderBytes = 512 // This only sizes the buffer.
	return c.appendEventProof(make([]byte, 0, certifiedHeaderBytes+len(event.event)+len(event.path)), event)
}

// appendEventProof is encodeEventProof with an empty buffer for the result's EventProof.
func (c *Client) appendEventProof(buffer []byte, event *certifiedEvent) encodedEventProof {
	const typicalPathLength = 16
	eventProof := event.buildProofIn(make([]proof.Hash, 0, typicalPathLength))
	return encodedEventProof{c.keyring.EncodeEpochChain(eventProof.Certified.Header.Ledger), eventProof.AppendTo(buffer)}
}

// parseEvent adds the key changes to keyring. It does not verify the certificate.
func (p *encodedEventProof) parseEvent(keyring *proof.Keyring) (certifiedEvent, error) {
	if err := keyring.AddEpochChain(p.EpochChain); err != nil {
		return certifiedEvent{}, err
	}
	eventProof, err := proof.ParseEventProof(p.EventProof)
	parsed := certifiedEvent{certified: &eventProof.Certified, event: eventProof.Event, eventIndex: uint32(eventProof.Path.Index), eventCount: uint32(eventProof.Path.LeafCount)}
	for _, hash := range eventProof.Path.Hashes {
		parsed.path = append(parsed.path, hash[:]...)
	}
	return parsed, err
}

func (p *encodedEventProof) parseVerifiedEvent(keyring *proof.Keyring) (certifiedEvent, error) {
	parsed, err := p.parseEvent(keyring)
	if err != nil {
		return parsed, err
	}
	return parsed, new(parsed.buildProof()).Verify(keyring)
}

// VerifyProof checks a file from ExportProof against manifest, which the caller
// trusts. It needs no connection.
func VerifyProof(manifest *proof.Manifest, encoded []byte) (ProvenReceipt, error) {
	proven, err := verifyProofFile(manifest, encoded)
	if err != nil {
		return ProvenReceipt{}, fmt.Errorf("%w: %w", ErrInvalidFile, err)
	}
	return proven, nil
}

// verifyEvent returns the certified event of a file that has expectedFormat.
func (f *proofFile) verifyEvent(manifest *proof.Manifest, expectedFormat string) (event message.Event, header *proof.Header, err error) {
	if f.Format != expectedFormat {
		return event, nil, fmt.Errorf("format is %.64q, expected %q", f.Format, expectedFormat)
	}
	verified, err := f.parseVerifiedEvent(proof.NewKeyring(manifest, nil))
	if err != nil {
		return event, nil, err
	}
	event, err = message.ParseEvent(verified.event)
	return event, &verified.certified.Header, err
}

func verifyProofFile(manifest *proof.Manifest, encoded []byte) (proven ProvenReceipt, err error) {
	var file proofFile
	err = decodeFile(encoded, &file)
	if err != nil {
		return proven, err
	}
	event, header, err := file.verifyEvent(manifest, proofFileFormat)
	if err != nil {
		return proven, err
	}
	if event.Kind != message.EventReadResult || len(event.Receipts) != 1 {
		return proven, fmt.Errorf("event is %v with %d receipts, expected ReadResult with 1", event.Kind, len(event.Receipts))
	}
	err = checkFileKeys[proofFile](encoded)
	if err != nil {
		return proven, err
	}
	record := Receipt{ReceiptView: event.Receipts[0], Ledger: header.Ledger}
	return ProvenReceipt{record, header.Height, header.Time}, checkView(header.Ledger, &event.Receipts[0])
}
