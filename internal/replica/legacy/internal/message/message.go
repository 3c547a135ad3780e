// Package message holds the frozen messages, requests and events of rules versions 0 to 3.
package message

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// Kind selects the fields of a channel Message. Each constant lists its fields.
type Kind uint8

// The message kinds. The first four are statements.
const (
	// KindExport goes from a source to the destination and the issuers: Order,
	// States, Signatures and, for the destination, one of Labels per state. A label in
	// another ledger's Export of a local order marks a copy that is only for the archive.
	KindExport Kind = iota + 1
	// KindSettle goes from the destination to the issuers: Order and the States of all its inputs.
	KindSettle
	// KindReturn goes from the destination to one source and the issuers: Order, States,
	// and a Reason that is its own MapToVersion1.
	KindReturn
	// KindRestore goes from a source to the issuers: Order, States.
	KindRestore
	// KindSettleNotice replaces the Settle for a source that is not an issuer, and for an
	// issuer that has confirmed all its inputs with KindConfirmExport: OrderID.
	KindSettleNotice
	// KindDecline goes from a source to the destination: Order, Reason and, if Reason.NamesIssuer, Issuer.
	KindDecline
	// KindConfirm goes from an issuer to a digest's holder: OrderID, ReceiptID, Transit.
	KindConfirm
	// KindDispute has the same route and fields as KindConfirm.
	KindDispute
	// KindTick is empty. It only advances the channel's clock.
	KindTick
	// KindFault forwards what made Accused faulty at the sender: FaultKind
	// (RequestEvidence or RequestDeclareFaulty) and that request's Payload.
	KindFault
	// KindProbe goes from an issuer to a ledger whose statement it lacks: Height, of the issuer's block.
	KindProbe
	// KindProbeReply answers a Probe with its Height. It follows every message sent before the Probe arrived.
	KindProbeReply
	// KindAnnouncement precedes a channel's other messages, and follows each change of the sender's RulesVersion or Policy.
	KindAnnouncement
	// KindConfirmExport goes from an issuer to a destination, in place of the Confirms for the
	// InputCount inputs of OrderID that are from Source and carry the issuer's backing.
	KindConfirmExport
	// KindSealed follows the sender's last statement about a receipt that was on its way to or
	// from a retired ledger: Accused (that ledger), Payload (an encoded proof.Retirement).
	KindSealed
	// KindStateQuery is empty. It asks a ledger for its next KindStateReport to the sender.
	KindStateQuery
	// KindStateReport goes to an issuer after an upgrade: Payload, the concatenated states of some live receipts with its backing.
	KindStateReport
	kindCount
)

var kindNames = [kindCount]string{
	"", "Export", "Settle", "Return", "Restore", "SettleNotice", "Decline", "Confirm", "Dispute", "Tick", "Fault", "Probe", "ProbeReply",
	"Announcement", "ConfirmExport", "Sealed", "StateQuery", "StateReport",
}

// String returns the name of k, such as "Export".
func (k Kind) String() string {
	if k != 0 && k < kindCount {
		return kindNames[k]
	}
	return fmt.Sprintf("Kind(%d)", uint8(k))
}

// IsStatement reports whether messages of kind k consume and produce digests.
func (k Kind) IsStatement() bool { return k >= KindExport && k <= KindRestore }

// Message is one message on a channel between two ledgers.
type Message struct {
	Kind Kind
	// OrderID is encoded only in the kinds without an Order. For the others,
	// Order.ComputeID returns it.
	OrderID receipt.OrderID
	// Order is complete for a source or destination. An issuer gets the items that carry its backing.
	Order receipt.PartialOrder
	// States are inputs of Order, in input order. The encoding derives these
	// inputs from the states, so a decoded state always matches its input.
	States     []receipt.State
	Labels     []label.Label
	Signatures []OwnerSignature
	Reason     Reason
	Issuer     label.LedgerID
	ReceiptID  receipt.ID
	Transit    receipt.Digest
	Accused    label.LedgerID
	FaultKind  RequestKind
	Payload    []byte
	Height     uint64
	Source     label.LedgerID
	InputCount int

	RulesVersion uint8
	Policy       Policy
}

// AppendTo appends the canonical encoding of m.
func (m *Message) AppendTo(buffer []byte) []byte { return m.AppendWithEncodedOrder(buffer, nil) }

// AppendWithEncodedOrder is AppendTo for a caller that may have the result of
// m.Order.AppendWithStates for m.States already. Otherwise encodedOrder is nil.
func (m *Message) AppendWithEncodedOrder(buffer, encodedOrder []byte) []byte {
	buffer = append(buffer, byte(m.Kind))
	if encodedOrder != nil {
		buffer = append(buffer, encodedOrder...)
	} else if m.Kind.IsStatement() {
		buffer = m.Order.AppendWithStates(buffer, m.States)
	}
	switch m.Kind {
	case KindExport:
		buffer = codec.AppendCount(appendSignatures(buffer, &m.Order.Order, m.Signatures), len(m.Labels))
		for index := range m.Labels {
			buffer = m.Labels[index].AppendTo(buffer)
		}
	case KindReturn:
		buffer = append(buffer, byte(m.Reason))
	case KindSettleNotice:
		buffer = append(buffer, m.OrderID[:]...)
	case KindDecline:
		buffer = append(m.Order.AppendTo(buffer), byte(m.Reason))
		if m.Reason.NamesIssuer() {
			buffer = append(buffer, byte(m.Issuer))
		}
	case KindConfirm, KindDispute:
		buffer = append(append(append(buffer, m.OrderID[:]...), m.ReceiptID[:]...), m.Transit[:]...)
	case KindConfirmExport:
		buffer = codec.AppendCount(append(append(buffer, m.OrderID[:]...), byte(m.Source)), m.InputCount)
	case KindFault:
		buffer = codec.AppendBytes(append(buffer, byte(m.Accused), byte(m.FaultKind)), m.Payload)
	case KindSealed:
		buffer = codec.AppendBytes(append(buffer, byte(m.Accused)), m.Payload)
	case KindStateReport:
		buffer = codec.AppendBytes(buffer, m.Payload)
	case KindProbe, KindProbeReply:
		buffer = binary.AppendUvarint(buffer, m.Height)
	case KindAnnouncement:
		buffer = m.Policy.AppendTo(append(buffer, m.RulesVersion))
	default:
	}
	return buffer
}

// Unmarshal decodes exactly one Message into m, reusing its slices, and returns the
// part of encoded that holds Order and States.
func (m *Message) Unmarshal(encoded []byte) (encodedOrder []byte, err error) {
	reader := new(codec.NewReader(encoded))
	// A literal with these fields would be built on the stack and then copied.
	items, states, labels, signatures := m.Order.Items[:0], m.States[:0], m.Labels[:0], m.Signatures[:0]
	indexes, proof := m.Order.Indexes[:0], m.Order.Proof[:0]
	*m = Message{}
	m.Order.Indexes, m.Order.Proof = indexes, proof
	m.Kind, m.Order.Items, m.States, m.Labels, m.Signatures = Kind(reader.ReadUint8()), items, states, labels, signatures
	if start := reader.Offset(); m.Kind.IsStatement() {
		var end int
		m.States, end, err = m.Order.DecodeWithStates(encoded, start, m.States, true)
		reader.Advance(end, err)
		encodedOrder = reader.SliceFrom(start)
	}
	switch m.Kind {
	case KindExport:
		m.Signatures = decodeSignatures(reader, &m.Order.Order, m.Signatures)
		m.Labels = codec.Resize(m.Labels, reader.ReadCount("label", len(m.States)))
		for index := range m.Labels {
			reader.Advance(m.Labels[index].DecodeAt(reader.Position()))
		}
	case KindReturn:
		m.Reason = decodeReason(reader, version1ReasonCount)
	case KindSettleNotice:
		reader.ReadInto(m.OrderID[:])
	case KindDecline:
		reader.Advance(m.Order.DecodeAt(reader.Position()))
		m.Reason = decodeReason(reader, reasonCount)
		if m.Reason.NamesIssuer() {
			m.Issuer = label.LedgerID(reader.ReadUint8())
		}
	case KindConfirm, KindDispute:
		reader.ReadInto(m.OrderID[:])
		reader.ReadInto(m.ReceiptID[:])
		reader.ReadInto(m.Transit[:])
	case KindConfirmExport:
		reader.ReadInto(m.OrderID[:])
		m.Source = label.LedgerID(reader.ReadUint8())
		m.InputCount = int(reader.ReadBounded("input count", receipt.MaxInputs))
	case KindFault:
		m.Accused, m.FaultKind = label.LedgerID(reader.ReadUint8()), RequestKind(reader.ReadUint8())
		if m.FaultKind != RequestEvidence && m.FaultKind != RequestDeclareFaulty {
			reader.Failf("fault kind is %v, expected Evidence or DeclareFaulty", m.FaultKind)
		}
		m.Payload = reader.ReadFixed(reader.ReadCount("payload byte", MaxPayloadSize))
	case KindSealed:
		m.Accused, m.Payload = label.LedgerID(reader.ReadUint8()), reader.ReadBytes()
	case KindStateReport:
		m.Payload = reader.ReadBytes()
	case KindProbe, KindProbeReply:
		m.Height = reader.ReadUvarint()
	case KindAnnouncement:
		m.RulesVersion = reader.ReadUint8()
		m.Policy.decode(reader)
	case KindSettle, KindRestore, KindTick, KindStateQuery:
	default:
		reader.Failf("message kind is %d, expected 1 to %d", m.Kind, kindCount-1)
	}
	if m.Order.Header.NamesIssuers() || slices.ContainsFunc(m.States, func(state receipt.State) bool { return state.Terms != nil }) {
		reader.Failf("the order or a state has a format of rules version 4")
	}
	return encodedOrder, reader.Finish()
}

// PeekKind returns the kind of an encoded message, or 0 if encoded is empty.
func PeekKind(encoded []byte) Kind {
	if len(encoded) == 0 {
		return 0
	}
	return Kind(encoded[0])
}
