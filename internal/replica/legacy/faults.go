package legacy

import (
	"bytes"
	"encoding/binary"

	"github.com/tevora-clearing/tessera/internal/common/indexkey"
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

// handleAccusation commits verified evidence or a verified declaration.
func (l *Ledger) handleAccusation(id receipt.OrderID, request *requestBody) {
	accused := request.accused
	if l.faulty.Contains(accused) {
		l.completeRequest(&message.Event{Kind: message.EventAlreadyFaulty, ID: id, Ledger: accused})
		return
	}
	// The digests of earlier blocks depend on the order of these writes.
	l.recordFault(accused, &request.Request)
	l.decideRequest(&id, decisionCompleted, message.ReasonNone)
	l.announceFault(id, accused, &request.Request)
}

func (l *Ledger) recordFault(accused label.LedgerID, request *message.Request) {
	l.faulty.Add(accused)
	l.settings.Put([]byte{settingFaulty}, l.faulty.AppendTo(nil))
	l.faults.Put([]byte{byte(accused)}, append(appendTime([]byte{byte(request.Kind)}, l.block.Time), request.Payload...))
	l.invalidStatements.Delete([]byte{byte(accused)})
	for sender := range label.MaxLedgers {
		l.forwardedFaults.Delete([]byte{byte(accused), byte(sender)})
	}
}

// announceFault emits the event, and forwards the payload of request to all other ledgers.
func (l *Ledger) announceFault(id receipt.OrderID, accused label.LedgerID, request *message.Request) {
	l.emitEvent(&message.Event{Kind: message.EventLedgerFaulty, ID: id, Ledger: accused, Payload: request.AppendTo(nil)})
	l.output.AddIndexKey(indexkey.Faults)
	l.unblockOrders(awaitedUpgradesKey)
	l.forwardFault(&Fault{Accused: accused, Kind: request.Kind, Payload: request.Payload}, l.knownLedgers)
}

func (l *Ledger) forwardFault(fault *Fault, receivers label.Set) {
	forwarded := message.Message{Kind: message.KindFault, Accused: fault.Accused, FaultKind: fault.Kind, Payload: fault.Payload}
	receivers.Remove(l.id)
	for receiver := range receivers.All() {
		l.sendMessage(receiver, &forwarded, true)
	}
}

// repeatFaults forwards every committed accusation again to those of peers that, like this ledger, have
// rules version 3. Earlier rules drop one that overtakes the manifest under which it verifies.
func (l *Ledger) repeatFaults(peers label.Set) {
	for peer := range peers.All() {
		if l.rulesVersion < rulesVersion3 || !l.hasAnnouncedRules(peer, rulesVersion3) {
			continue
		}
		for accused := range l.faulty.All() {
			fault, _ := l.findFault(accused)
			l.forwardFault(&fault, label.NewSet(peer))
		}
	}
}

// handleFault keeps the first accusation of a ledger by each sender. A replica then
// submits the payload as a request, once it verifies under the replica's manifest.
func (l *Ledger) handleFault(forwarded *preparedMessage) {
	key := []byte{byte(forwarded.Accused), byte(forwarded.Author)}
	isAdmissible := l.rulesVersion >= rulesVersion3 || l.knownLedgers.Contains(forwarded.Accused)
	if !isAdmissible || l.faulty.Contains(forwarded.Accused) || l.hasFinalForward(key) {
		return
	}
	kind, payload := forwarded.FaultKind, forwarded.Payload
	if l.rulesVersion >= rulesVersion2 {
		payload = l.extractUsablePayload(forwarded)
	}
	if l.rulesVersion >= rulesVersion3 && payload == nil {
		kind = refusedFaultKind
	}
	l.forwardedFaults.Put(key, append(appendTime([]byte{byte(kind)}, l.block.Time), payload...))
}

// hasFinalForward reports whether key has a record, other than one whose payload earlier rules have dropped.
func (l *Ledger) hasFinalForward(key []byte) bool {
	value, found := l.forwardedFaults.Get(key)
	if !found || l.rulesVersion < rulesVersion3 {
		return found
	}
	stored := decodeFault(key, value)
	return len(stored.Payload) > 0 || stored.Kind == refusedFaultKind
}

// extractUsablePayload returns the part of a Fault's payload that proves its accusation, now or possibly under
// a later manifest, or nil. The result is deterministic, because an accusation verifies from the manifest alone.
func (l *Ledger) extractUsablePayload(forwarded *preparedMessage) []byte {
	accusation, err := proof.ParseAccusation(forwarded.FaultKind, forwarded.Payload)
	if err != nil || accusation.Accused() != forwarded.Accused {
		return nil
	}
	payload := proof.EncodeAccusation(accusation)
	// A later manifest can admit the accused ledger, or replace the authority's key.
	dependsOnManifest := forwarded.FaultKind == message.RequestDeclareFaulty || !l.knownLedgers.Contains(forwarded.Accused)
	if l.rulesVersion >= rulesVersion3 && dependsOnManifest && l.hasForwardQuota(forwarded.Author, len(payload)) {
		return payload
	}
	if l.verifyAccusation(accusation) != nil {
		return nil
	}
	return payload
}

// hasForwardQuota reports whether sender may store an unverified payload of size bytes.
func (l *Ledger) hasForwardQuota(sender label.LedgerID, size int) bool {
	if size <= smallForwardBytes {
		return true
	}
	for accused := range label.MaxLedgers {
		value, _ := l.forwardedFaults.Get([]byte{byte(accused), byte(sender)})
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
		Time: receipt.Timestamp(binary.BigEndian.Uint64(value[1:])), Payload: value[1+timeSize:],
	}
}

// findFault returns what made accused faulty at this ledger.
func (l *Ledger) findFault(accused label.LedgerID) (Fault, bool) {
	key := []byte{byte(accused)}
	value, found := l.faults.Get(key)
	if !found {
		return Fault{}, false
	}
	return decodeFault(key, bytes.Clone(value)), true
}
