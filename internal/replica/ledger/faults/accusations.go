package faults

import (
	"bytes"
	"encoding/binary"

	"github.com/tevora-clearing/tessera/internal/replica/ledger/block"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// An accusation that cannot be verified yet is kept if it has at most smallForwardBytes, as each
	// declaration does, or while its sender's stored accusations stay within forwardQuotaBytes.
	smallForwardBytes = 16 << 10
	forwardQuotaBytes = 2 * message.MaxPayloadSize
	// refusedFaultKind marks a forwarded accusation that was not kept, so that its sender causes no second verification.
	refusedFaultKind message.RequestKind = 0
)

// HandleAccusation commits the verified evidence or declaration in request.
func (r *Rules) HandleAccusation(id receipt.OrderID, accused label.LedgerID, request *message.Request) {
	if r.Faulty.Contains(accused) {
		r.CompleteRequest(&message.Event{Kind: message.EventAlreadyFaulty, ID: id, Ledger: accused})
		return
	}
	r.DecideRequest(&id, state.DecisionCompleted, message.ReasonNone)
	r.RecordFault(id, accused, request)
}

// RecordFault makes accused faulty, emits the event that answers id, and forwards the payload of request to all other ledgers.
func (r *Rules) RecordFault(id receipt.OrderID, accused label.LedgerID, request *message.Request) {
	r.Faulty.Add(accused)
	r.PutLedgerSet(state.SettingFaulty, r.Faulty)
	r.faults.Put([]byte{byte(accused)}, append(state.AppendTime([]byte{byte(request.Kind)}, r.Block.Time), request.Payload...))
	r.invalidStatements.Delete([]byte{byte(accused)})
	for sender := range label.MaxLedgers {
		r.forwardedFaults.Delete([]byte{byte(accused), byte(sender)})
	}
	r.EmitEvent(&message.Event{Kind: message.EventLedgerFaulty, ID: id, Ledger: accused, Payload: request.AppendTo(nil)})
	r.ForwardFaults(label.NewSet(accused), r.Known)
}

// ForwardFaults sends receivers the committed accusations of faulty.
func (r *Rules) ForwardFaults(faulty, receivers label.Set) {
	for accused := range faulty.All() {
		fault, _ := r.FindFault(accused)
		r.SendToPeers(receivers, &message.Message{Kind: message.KindFault, Accused: accused, FaultKind: fault.Kind, Payload: fault.Payload}, true)
	}
}

// HandleFault keeps the first accusation of a ledger by each sender. A replica then
// submits the payload as a request, once it verifies under the replica's manifest.
func (r *Rules) HandleFault(forwarded *block.Message) {
	key := []byte{byte(forwarded.Accused), byte(forwarded.Author)}
	if r.Faulty.Contains(forwarded.Accused) || r.hasFinalForward(key) {
		return
	}
	kind, payload := forwarded.FaultKind, r.extractUsablePayload(forwarded)
	if payload == nil {
		kind = refusedFaultKind
	}
	r.forwardedFaults.Put(key, append(state.AppendTime([]byte{byte(kind)}, r.Block.Time), payload...))
}

// hasFinalForward reports whether key has a record, other than one whose payload earlier rules have dropped.
func (r *Rules) hasFinalForward(key []byte) bool {
	value, found := r.forwardedFaults.Get(key)
	if !found {
		return false
	}
	stored := decodeFault(key, value)
	return len(stored.Payload) > 0 || stored.Kind == refusedFaultKind
}

// extractUsablePayload returns the part of a Fault's payload that proves its accusation, now or possibly under
// a later manifest, or nil. The result is deterministic, because an accusation verifies from the manifest alone.
func (r *Rules) extractUsablePayload(forwarded *block.Message) []byte {
	accusation, err := proof.ParseAccusation(forwarded.FaultKind, forwarded.Payload)
	if err != nil || accusation.Accused() != forwarded.Accused {
		return nil
	}
	payload := proof.EncodeAccusation(accusation)
	// A later manifest can admit the accused ledger, or replace the authority's key.
	dependsOnManifest := forwarded.FaultKind == message.RequestDeclareFaulty || !r.Known.Contains(forwarded.Accused)
	if dependsOnManifest && r.hasForwardQuota(forwarded.Author, len(payload)) {
		return payload
	}
	if _, err := accusation.VerifyAndDescribe(proof.NewKeyring(r.Manifest, r.verifier)); err != nil {
		return nil
	}
	return payload
}

// hasForwardQuota reports whether sender may store an unverified payload of size bytes.
func (r *Rules) hasForwardQuota(sender label.LedgerID, size int) bool {
	if size <= smallForwardBytes {
		return true
	}
	for accused := range label.MaxLedgers {
		value, _ := r.forwardedFaults.Get([]byte{byte(accused), byte(sender)})
		size += len(value)
	}
	return size <= forwardQuotaBytes
}

// Fault is an accusation: the kind and payload of an Evidence or DeclareFaulty request.
type Fault struct {
	Accused label.LedgerID
	Kind    message.RequestKind
	Payload []byte
	// Time is when this ledger committed or received it.
	Time receipt.Timestamp
}

func decodeFault(key, value []byte) Fault {
	return Fault{
		Accused: label.LedgerID(key[0]), Kind: message.RequestKind(value[0]),
		Time: receipt.Timestamp(binary.BigEndian.Uint64(value[1:])), Payload: value[1+state.TimeSize:],
	}
}

// FindFault returns what made accused faulty at this ledger.
func (r *Records) FindFault(accused label.LedgerID) (Fault, bool) {
	key := []byte{byte(accused)}
	value, found := r.faults.Get(key)
	if !found {
		return Fault{}, false
	}
	return decodeFault(key, bytes.Clone(value)), true
}

// ScanForwardedFaults visits the accusations that other ledgers have
// forwarded against ledgers that are not yet faulty here. The fault of a sender and an accused
// ledger changes only with its Time. Its Payload may not verify, and is valid only during the call.
func (r *Records) ScanForwardedFaults(visit func(sender label.LedgerID, fault Fault) bool) {
	r.forwardedFaults.Scan(0, func(key, value []byte) bool { return visit(label.LedgerID(key[1]), decodeFault(key, value)) })
}
