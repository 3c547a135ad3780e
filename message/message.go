package message

import (
	"encoding/binary"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// Kind selects the fields of a channel Message. Each constant lists its fields.
type Kind uint8

// The message kinds. The first four are statements.
const (
	// KindExport goes from a source to the destination and the issuers: Order,
	// States, Signatures and, for the destination, one of Labels per state.
	KindExport Kind = iota + 1
	// KindSettle goes from the destination to the issuers: Order and the States of all its inputs.
	KindSettle
	// KindReturn goes from the destination to one source and the issuers: Order, States, Reason.
	KindReturn
	// KindRestore goes from a source to the issuers: Order, States.
	KindRestore
	// KindSettleNotice is the short form of a Settle: OrderID. It goes to a source that is not an issuer, and to
	// an issuer that has sent KindConfirmExport.
	KindSettleNotice
	// KindDecline goes from a source or an issuer to the destination: Order (as its author has it), Reason and, if Reason.NamesIssuer, Issuer.
	KindDecline
	// KindConfirm goes from an issuer to the controller of a state that it has registered after a
	// fast Settle or a Restore: OrderID, ReceiptID, Transit (the digest that the state was produced from).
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
	// KindAnnouncement follows each change of the sender's RulesVersion or Policy.
	KindAnnouncement
	// Rules versions 2 and 3 confirmed the inputs of one source with this kind. It no longer decodes.
	_
	// KindSealed follows the sender's last statement about a receipt that was on its way to or
	// from a retired ledger: Accused (that ledger), Payload (an encoded proof.Retirement).
	KindSealed
	// KindStateQuery is empty. It asks a ledger for its next KindStateReport to the sender.
	KindStateQuery
	// KindStateReport goes to an issuer after an upgrade: Payload, the concatenated states of some live receipts with its backing.
	KindStateReport
	// KindConfirmExport goes from an issuer that has reserved all its inputs to the destination: OrderID.
	KindConfirmExport
	// KindForget goes from a destination to an issuer: OrderIDs, whose settlements all their issuers have applied.
	KindForget
	// KindRecovered goes from an issuer to another one: OrderIDs, which a retired destination has settled.
	KindRecovered
	kindCount
)

var kindNames = [kindCount]string{
	"", "Export", "Settle", "Return", "Restore", "SettleNotice", "Decline", "Confirm", "Dispute", "Tick", "Fault", "Probe", "ProbeReply",
	"Announcement", "EarlierConfirmExport", "Sealed", "StateQuery", "StateReport", "ConfirmExport", "Forget", "Recovered",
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

// MaxListedOrders limits the orders of one Forget or Recovered.
const MaxListedOrders = 1024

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
	// OrderIDs is a concatenation of up to MaxListedOrders order IDs.
	OrderIDs []byte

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
	case KindSettleNotice, KindConfirmExport:
		buffer = append(buffer, m.OrderID[:]...)
	case KindDecline:
		buffer = append(m.Order.AppendTo(buffer), byte(m.Reason))
		if m.Reason.NamesIssuer() {
			buffer = append(buffer, byte(m.Issuer))
		}
	case KindConfirm, KindDispute:
		buffer = append(append(append(buffer, m.OrderID[:]...), m.ReceiptID[:]...), m.Transit[:]...)
	case KindForget, KindRecovered:
		buffer = append(codec.AppendCount(buffer, len(m.OrderIDs)/len(m.OrderID)), m.OrderIDs...)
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
// part of encoded that holds Order and States. See PartialOrder.DecodeWithStates for hashesStates.
func (m *Message) Unmarshal(encoded []byte, hashesStates bool) (encodedOrder []byte, err error) {
	reader := new(codec.NewReader(encoded))
	// A literal with these fields would be built on the stack and then copied.
	items, states, labels, signatures := m.Order.Items[:0], m.States[:0], m.Labels[:0], m.Signatures[:0]
	indexes, proof := m.Order.Indexes[:0], m.Order.Proof[:0]
	*m = Message{}
	m.Order.Indexes, m.Order.Proof = indexes, proof
	m.Kind, m.Order.Items, m.States, m.Labels, m.Signatures = Kind(reader.ReadUint8()), items, states, labels, signatures
	if start := reader.Offset(); m.Kind.IsStatement() {
		var end int
		m.States, end, err = m.Order.DecodeWithStates(encoded, start, m.States, hashesStates)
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
		limit := reasonCount
		if !m.Order.Header.NamesIssuers() {
			limit = version1ReasonCount
		}
		m.Reason = decodeReason(reader, limit)
	case KindSettleNotice, KindConfirmExport:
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
	case KindForget, KindRecovered:
		m.OrderIDs = reader.ReadFixed(reader.ReadCount("order", MaxListedOrders) * len(m.OrderID))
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
		reader.Failf("message kind %d is unknown", m.Kind)
	}
	return encodedOrder, reader.Finish()
}

// ParseMessage decodes exactly one Message.
func ParseMessage(encoded []byte) (Message, error) {
	var parsed Message
	_, err := parsed.Unmarshal(encoded, true)
	return parsed, err
}
