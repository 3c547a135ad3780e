package client

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/message"
)

// These flags share the byte of the status.
const (
	fastOutcomeFlag        = 0x80
	retiredDestinationFlag = 0x40
	registrationsFlag      = 0x20
)

// EncodeOutcome returns a compact form of a Saved or Refused outcome, with its certificates, for the caller's own storage.
func (c *Client) EncodeOutcome(outcome *Outcome) []byte {
	status := outcome.Status
	if !outcome.DependsOn.IsEmpty() {
		status |= fastOutcomeFlag
	}
	if outcome.IsDestinationRetired {
		status |= retiredDestinationFlag
	}
	if !outcome.IsRecorded() {
		return []byte{byte(status), byte(outcome.Reason)}
	}
	scratch := proofScratchPool.Get().(*proofScratch)
	defer proofScratchPool.Put(scratch)
	scratch.proofs = codec.Resize(scratch.proofs, 1+len(outcome.registrations))
	for index := range scratch.proofs {
		event := &outcome.certifiedEvent
		if index > 0 {
			event = &outcome.registrations[index-1]
		}
		scratch.proofs[index] = c.appendEventProof(scratch.proofs[index].EventProof[:0], event)
	}
	return encodeRecordedOutcome(status, outcome.Reason, scratch.proofs[0], scratch.proofs[1:])
}

// proofScratch holds the decision's proof, and then those of the registrations.
type proofScratch struct{ proofs []encodedEventProof }

var proofScratchPool = sync.Pool{New: func() any { return new(proofScratch) }}

func (c *Client) encodeRegistrations(outcome *Outcome) (encoded []encodedEventProof) {
	for index := range outcome.registrations {
		encoded = append(encoded, c.encodeEventProof(&outcome.registrations[index]))
	}
	return encoded
}

func encodeRecordedOutcome(status Status, reason message.Reason, decision encodedEventProof, registrations []encodedEventProof) []byte {
	const prefixBytes = 8 // This only sizes the buffer.
	size := prefixBytes + len(decision.EpochChain) + len(decision.EventProof)
	for _, registration := range registrations {
		size += prefixBytes + len(registration.EpochChain) + len(registration.EventProof)
	}
	buffer := append(make([]byte, 0, size), byte(status), byte(reason))
	if len(registrations) > 0 {
		buffer[0] |= registrationsFlag
		buffer = codec.AppendCount(buffer, len(registrations))
	}
	for _, registration := range registrations {
		buffer = codec.AppendBytes(codec.AppendBytes(buffer, registration.EpochChain), registration.EventProof)
	}
	return append(codec.AppendBytes(buffer, decision.EpochChain), decision.EventProof...)
}

// ParseTrustedOutcome decodes what EncodeOutcome returned for request. It does not verify the
// certificate again: between parties, use EncodeTradeProof and VerifyTradeProof.
func (c *Client) ParseTrustedOutcome(request *Request, encoded []byte) (Outcome, error) {
	reader := codec.NewReader(encoded)
	status := Status(reader.ReadUint8())
	outcome := Outcome{OrderID: request.ID, Reference: request.GetReference(), Status: status &^ (fastOutcomeFlag | retiredDestinationFlag | registrationsFlag), Reason: message.Reason(reader.ReadUint8())}
	outcome.IsSearchUnverified, outcome.IsDestinationRetired = request.IsSearchUnverified, status&retiredDestinationFlag != 0
	if outcome.Status != Saved && outcome.Status != Refused {
		return Outcome{}, fmt.Errorf("outcome of %v has status %d, expected %d or %d", request.ID, outcome.Status, Saved, Refused)
	}
	request.ExplainRefusal(c.Manifest(), &outcome)
	if outcome.Status == Refused && reader.Len() == 0 {
		return outcome, reader.Err()
	}
	var registrationCount uint64
	if status&registrationsFlag != 0 {
		registrationCount = reader.ReadUvarint()
	}
	for range registrationCount {
		registration, err := (&encodedEventProof{reader.ReadBytes(), reader.ReadBytes()}).parseEvent(c.keyring)
		if err != nil {
			return Outcome{}, fmt.Errorf("outcome of %v: registration: %w", request.ID, err)
		}
		outcome.registrations = append(outcome.registrations, registration)
	}
	decision, proofError := (&encodedEventProof{reader.ReadBytes(), reader.ReadFixed(reader.Len())}).parseEvent(c.keyring)
	event, eventError := message.ParseEvent(decision.event)
	err := cmp.Or(reader.Err(), proofError, eventError)
	if err != nil {
		return Outcome{}, fmt.Errorf("outcome of %v: %w", request.ID, err)
	}
	outcome.certifiedEvent, outcome.Receipts = decision, event.Receipts
	if status&fastOutcomeFlag != 0 {
		outcome.DependsOn = listLabelLedgers(outcome.Receipts)
	}
	if event.Kind == message.EventRedeemed && len(outcome.Receipts) == 1 && len(request.InputStates) == 1 {
		outcome.Receipts[0].State = request.InputStates[0] // The event of an earlier release lacks it.
	}
	if event.Kind == message.EventRegistered {
		outcome.Receipts = c.newOperation(context.Background(), request, nil).listStrandedOutputs()
	}
	return outcome, nil
}
