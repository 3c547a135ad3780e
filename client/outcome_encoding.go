package client

import (
	"cmp"
	"context"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

// These flags share the byte of the status.
const (
	fastOutcomeFlag        = 0x80
	retiredDestinationFlag = 0x40
)

// EncodeOutcome returns a compact form of a Saved or Refused outcome, with its certificate, for the caller's own storage.
func (c *Client) EncodeOutcome(outcome *Outcome) []byte {
	const certificateBytes = 512
	status := outcome.Status
	if !outcome.DependsOn.IsEmpty() {
		status |= fastOutcomeFlag
	}
	if outcome.IsDestinationRetired {
		status |= retiredDestinationFlag
	}
	if !outcome.IsRecorded() {
		return appendStatus(nil, status, outcome.Reason)
	}
	buffer, eventProof := make([]byte, 0, certificateBytes+len(outcome.event)+len(outcome.path)), outcome.Proof()
	return eventProof.AppendTo(appendOutcomeHeader(buffer, status, outcome.Reason, c.keyring.EncodeEpochChain(eventProof.Certified.Header.Ledger)))
}

func appendStatus(buffer []byte, status Status, reason message.Reason) []byte {
	return append(buffer, byte(status), byte(reason))
}

// appendOutcomeHeader appends what precedes the event proof of a recorded outcome.
func appendOutcomeHeader(buffer []byte, status Status, reason message.Reason, epochChain []byte) []byte {
	return codec.AppendBytes(appendStatus(buffer, status, reason), epochChain)
}

// ParseTrustedOutcome decodes what EncodeOutcome returned for request. It does not verify the
// certificate again: between parties, use EncodeTradeProof and VerifyTradeProof.
func (c *Client) ParseTrustedOutcome(request *Request, encoded []byte) (Outcome, error) {
	reader := codec.NewReader(encoded)
	status := Status(reader.ReadUint8())
	outcome := Outcome{OrderID: request.ID, Reference: request.GetReference(), Status: status &^ (fastOutcomeFlag | retiredDestinationFlag), Reason: message.Reason(reader.ReadUint8())}
	outcome.IsSearchUnverified, outcome.IsDestinationRetired = request.IsSearchUnverified, status&retiredDestinationFlag != 0
	if outcome.Status != Saved && outcome.Status != Refused {
		return Outcome{}, fmt.Errorf("outcome of %v has status %d, expected %d or %d", request.ID, outcome.Status, Saved, Refused)
	}
	if outcome.Status == Refused && reader.Len() == 0 {
		return outcome, reader.Err()
	}
	chainError := c.keyring.AddEpochChain(reader.ReadBytes())
	eventProof, proofError := proof.ParseEventProof(reader.ReadFixed(reader.Len()))
	event, eventError := message.ParseEvent(eventProof.Event)
	err := cmp.Or(reader.Err(), chainError, proofError, eventError)
	if err != nil {
		return Outcome{}, fmt.Errorf("outcome of %v: %w", request.ID, err)
	}
	outcome.certified, outcome.event, outcome.Receipts = &eventProof.Certified, eventProof.Event, event.Receipts
	outcome.eventIndex, outcome.eventCount = uint32(eventProof.Path.Index), uint32(eventProof.Path.LeafCount)
	if status&fastOutcomeFlag != 0 {
		outcome.DependsOn = listLabelLedgers(outcome.Receipts)
	}
	if event.Kind == message.EventRedeemed && len(outcome.Receipts) == 1 && len(request.InputStates) == 1 {
		outcome.Receipts[0].State = request.InputStates[0] // The event of an earlier release lacks it.
	}
	if event.Kind == message.EventRegistered {
		outcome.Receipts = c.newOperation(context.Background(), request, nil).listStrandedOutputs()
	}
	for _, hash := range eventProof.Path.Hashes {
		outcome.path = append(outcome.path, hash[:]...)
	}
	return outcome, nil
}
