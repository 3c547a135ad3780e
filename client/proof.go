package client

import (
	"context"
	"encoding/json"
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
	Format     string `json:"format"`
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
// that VerifyProof checks offline. It returns ErrDishonestLedger if ledger is
// known to be faulty and omits that taint, and ErrTaintUnverified as Read does.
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
		return nil, newTimeoutError(ctx, ledger, outcome.Cause)
	case outcome.Status == Refused:
		return nil, fmt.Errorf("%w: ledger %d did not certify the read: %s", ErrUnavailable, ledger, outcome.Reason.Describe())
	case views[0].TaintedBy.Contains(ledger) && (len(outcome.Receipts) != 1 || !outcome.Receipts[0].TaintedBy.Contains(ledger)):
		return nil, fmt.Errorf("%w: ledger %d is faulty, but certifies receipt %v without that taint", ErrDishonestLedger, ledger, id)
	}
	eventProof := outcome.Proof()
	file := proofFile{Format: proofFileFormat, EpochChain: c.keyring.EncodeEpochChain(ledger), EventProof: eventProof.AppendTo(nil)}
	encoded, err := json.MarshalIndent(file, "", "  ")
	return append(encoded, '\n'), err
}

// VerifyProof checks a file from ExportProof against manifest, which the caller
// trusts. It needs no connection.
func VerifyProof(manifest *proof.Manifest, encoded []byte) (ProvenReceipt, error) {
	proven, err := verifyProofFile(proof.NewKeyring(manifest, nil), encoded)
	if err != nil {
		return ProvenReceipt{}, fmt.Errorf("%w: %w", ErrInvalidFile, err)
	}
	return proven, nil
}

func verifyProofFile(keyring *proof.Keyring, encoded []byte) (proven ProvenReceipt, err error) {
	var file proofFile
	if err := json.Unmarshal(encoded, &file); err != nil {
		return proven, err
	}
	if file.Format != proofFileFormat {
		return proven, fmt.Errorf("format is %.64q, expected %q", file.Format, proofFileFormat)
	}
	if err := keyring.AddEpochChain(file.EpochChain); err != nil {
		return proven, err
	}
	eventProof, err := proof.ParseEventProof(file.EventProof)
	if err != nil {
		return proven, err
	}
	if err := eventProof.Verify(keyring); err != nil {
		return proven, err
	}
	event, err := message.ParseEvent(eventProof.Event)
	if err != nil {
		return proven, err
	}
	if event.Kind != message.EventReadResult || len(event.Receipts) != 1 {
		return proven, fmt.Errorf("event is %v with %d receipts, expected ReadResult with 1", event.Kind, len(event.Receipts))
	}
	header := &eventProof.Certified.Header
	record := Receipt{ReceiptView: event.Receipts[0], Ledger: header.Ledger}
	return ProvenReceipt{record, header.Height, header.Time}, checkView(header.Ledger, &event.Receipts[0])
}
