package ledger

import (
	"bytes"
	"encoding/binary"

	"github.com/tevora-clearing/tessera/internal/common/indexkey"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// FaultyLedgers returns the ledgers against which this ledger has committed
// evidence or the authority's declaration.
func (l *Ledger) FaultyLedgers() label.Set {
	l.refreshCache()
	return l.faulty
}

// handleAccusation commits verified evidence or a verified declaration.
func (l *Ledger) handleAccusation(id receipt.OrderID, request *requestBody) {
	accused := request.accused
	if l.faulty.Contains(accused) {
		l.completeRequest(&message.Event{Kind: message.EventAlreadyFaulty, ID: id, Ledger: accused})
		return
	}
	// The digests of earlier blocks depend on the order of these writes.
	l.recordFault(accused, &request.Request)
	l.decideRequest(&id, DecisionCompleted, message.ReasonNone)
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

// handleFault keeps the first accusation of a ledger by each sender. A replica then
// submits the payload as a request.
func (l *Ledger) handleFault(forwarded *preparedMessage) {
	key := []byte{byte(forwarded.Accused), byte(forwarded.Author)}
	if !l.knownLedgers.Subtract(l.faulty).Contains(forwarded.Accused) || hasKey(l.forwardedFaults, key) {
		return
	}
	payload := forwarded.Payload
	if l.rulesVersion >= rulesVersion2 {
		payload = l.extractVerifiedPayload(forwarded)
	}
	l.forwardedFaults.Put(key, append(appendTime([]byte{byte(forwarded.FaultKind)}, l.block.Time), payload...))
}

// extractVerifiedPayload returns the part of a Fault's payload that proves its accusation,
// or nil. The result is deterministic, because an accusation verifies from the manifest alone.
func (l *Ledger) extractVerifiedPayload(forwarded *preparedMessage) []byte {
	accusation, err := proof.ParseAccusation(forwarded.FaultKind, forwarded.Payload)
	if err != nil || accusation.Accused() != forwarded.Accused {
		return nil
	}
	if _, err := accusation.VerifyAndDescribe(proof.NewKeyring(l.manifest, l.verifier)); err != nil {
		return nil
	}
	return proof.EncodeAccusation(accusation)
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

// FindFault returns what made accused faulty at this ledger.
func (l *Ledger) FindFault(accused label.LedgerID) (Fault, bool) {
	key := []byte{byte(accused)}
	value, found := l.faults.Get(key)
	if !found {
		return Fault{}, false
	}
	return decodeFault(key, bytes.Clone(value)), true
}

// ScanForwardedFaults visits the accusations that other ledgers have
// forwarded against ledgers that are not yet faulty here. The fault of a sender
// and an accused ledger never changes. Its Payload may not verify, and is valid only during the call.
func (l *Ledger) ScanForwardedFaults(visit func(sender label.LedgerID, fault Fault) bool) {
	l.forwardedFaults.Scan(0, func(key, value []byte) bool { return visit(label.LedgerID(key[1]), decodeFault(key, value)) })
}

func (l *Ledger) recordInvalidStatement(author label.LedgerID) {
	if key := []byte{byte(author)}; !l.faulty.Contains(author) && !hasKey(l.invalidStatements, key) {
		l.invalidStatements.Put(key, binary.BigEndian.AppendUint64(nil, l.block.Height))
	}
}

// ScanInvalidStatements visits each ledger that has sent a statement that is
// invalid in itself and is not yet faulty, with the height of this ledger's
// block that received the first one. That block has the evidence.
func (l *Ledger) ScanInvalidStatements(visit func(author label.LedgerID, height uint64) bool) {
	l.invalidStatements.Scan(0, func(key, value []byte) bool { return visit(label.LedgerID(key[0]), binary.BigEndian.Uint64(value)) })
}
