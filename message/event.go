package message

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// EventKind selects the fields of an Event. Each constant lists its fields.
type EventKind uint8

// Outcome events answer the request whose ID they carry.
const (
	// EventSettled is the commit point of an order: ID, Receipts (the outputs,
	// as a read right after the step shows them), Inputs, and Ledgers (the
	// removed set that the destination adopted from the sources).
	EventSettled EventKind = iota + 1
	// EventRefused is a destination's refusal: ID, Reason and, if Reason.NamesIssuer, Ledger.
	EventRefused
	// EventRejected is a source's rejection of an order, or the failure of any
	// other request, with the fields of EventRefused. For an order it is final
	// only if the order has one source.
	EventRejected
	// EventIssued has ID, Receipts, Warrants (one per receipt) and
	// AlreadyIssued. If no warrant is new, the outcome is EventRejected with
	// ReasonWarrantIssued instead.
	EventIssued
	// EventRedeemed has ID and Receipts: the redeemed state, with StatusRedeemed.
	EventRedeemed
	// EventReadResult has ID and Receipts.
	EventReadResult
	// EventEndorseResult answers an Endorse request: ID, Receipts.
	EventEndorseResult
	// EventKeysChanged starts a key epoch at the next height: ID, Epoch, Keys.
	EventKeysChanged
	// EventManifestUpdated has ID and Payload: the new manifest.
	EventManifestUpdated
	// EventLedgerFaulty answers the request that first showed a ledger to be
	// faulty: ID, Ledger, and Payload (the encoded Request, of kind
	// RequestEvidence or RequestDeclareFaulty). ID is zero if a retirement caused it.
	EventLedgerFaulty
	// EventAlreadyFaulty answers every later such request: ID, Ledger.
	EventAlreadyFaulty
	// EventRelayed answers a Relay, Cancel, SuspendOwner, Retire, Challenge, Answer, MigrateWarrants or AcceptWarrantGaps request: ID.
	EventRelayed

	// EventExported is the first of the history events, which answer no
	// request. Inputs became OUTGOING: ID, Ledger (the destination), Versions.
	EventExported
	// EventRestored makes returned inputs ACTIVE: ID, Reason, Ledger (the
	// destination), Receipts.
	EventRestored
	// EventEndorsed has Versions (the endorsed state), Ledgers (those dropped)
	// and ConfirmedBy (the issuers whose confirmations of that state it relies on).
	EventEndorsed
	// EventDisputed has Versions and Ledger: the issuer that disputes the state.
	EventDisputed

	// EventPolicyChanged is the outcome event of a SetPolicy request: ID, Policy.
	EventPolicyChanged
	// EventReclaimed is the outcome event of a Reclaim request: ID, Receipts (the new ones), Inputs (for
	// each, the stranded state that it replaces) and Ledgers (their removed set, which this event endorses).
	EventReclaimed
	// EventDisputeNotice follows an EventDisputed, so that the owner's feed can find it: Ledger,
	// Receipts (the disputed one). Queries return the EventDisputed instead.
	EventDisputeNotice
	// EventRegistered says that an issuer has replaced all its inputs of an order by the outputs: ID, Ledger (the
	// destination), Ledgers (the issuers in the order's header) and OutputsHash. A destination emits none for its own backing.
	EventRegistered
	// EventStranded precedes an EventReclaimed. It has Receipts: those of the replaced states that have several issuers.
	// A registry keeps no labels, so each names only its controller.
	EventStranded
	// EventRetired is in no block: a client adds it to a feed, for the retired Ledger. It ends Versions, which order ID
	// exported there. Without Versions, it ends every receipt that earlier events have left at Ledger or exported to it.
	EventRetired
	eventKindCount
)

type eventFields uint16

const (
	fieldID eventFields = 1 << iota
	fieldReason
	fieldLedger
	fieldLedgers
	fieldConfirmedBy
	fieldReceipts
	fieldInputs
	fieldVersions
	fieldWarrants
	fieldKeys
	fieldPayload
	fieldPolicy
	fieldOutputsHash
)

var eventSchemas = [eventKindCount]struct {
	name   string
	fields eventFields
}{
	EventSettled:         {"Settled", fieldID | fieldReceipts | fieldInputs | fieldLedgers},
	EventRefused:         {"Refused", fieldID | fieldReason},
	EventRejected:        {"Rejected", fieldID | fieldReason},
	EventIssued:          {"Issued", fieldID | fieldReceipts | fieldWarrants},
	EventRedeemed:        {"Redeemed", fieldID | fieldReceipts},
	EventReadResult:      {"ReadResult", fieldID | fieldReceipts},
	EventEndorseResult:   {"EndorseResult", fieldID | fieldReceipts},
	EventKeysChanged:     {"KeysChanged", fieldID | fieldKeys},
	EventManifestUpdated: {"ManifestUpdated", fieldID | fieldPayload},
	EventLedgerFaulty:    {"LedgerFaulty", fieldID | fieldLedger | fieldPayload},
	EventAlreadyFaulty:   {"AlreadyFaulty", fieldID | fieldLedger},
	EventRelayed:         {"Relayed", fieldID},
	EventExported:        {"Exported", fieldID | fieldLedger | fieldVersions},
	EventRestored:        {"Restored", fieldID | fieldReason | fieldLedger | fieldReceipts},
	EventEndorsed:        {"Endorsed", fieldVersions | fieldLedgers | fieldConfirmedBy},
	EventDisputed:        {"Disputed", fieldVersions | fieldLedger},
	EventDisputeNotice:   {"DisputeNotice", fieldLedger | fieldReceipts},
	EventRegistered:      {"Registered", fieldID | fieldLedger | fieldLedgers | fieldOutputsHash},
	EventStranded:        {"Stranded", fieldReceipts},
	EventRetired:         {"Retired", fieldID | fieldLedger | fieldVersions},
	EventPolicyChanged:   {"PolicyChanged", fieldID | fieldPolicy},
	EventReclaimed:       {"Reclaimed", fieldID | fieldReceipts | fieldInputs | fieldLedgers},
}

func (k EventKind) isValid() bool { return k != 0 && k < eventKindCount }

// String returns the name of k, such as "Settled".
func (k EventKind) String() string {
	if k.isValid() {
		return eventSchemas[k].name
	}
	return fmt.Sprintf("EventKind(%d)", uint8(k))
}

// IsOutcome reports whether an event of kind k answers a request.
func (k EventKind) IsOutcome() bool {
	return (k != 0 && k < EventExported) || k == EventPolicyChanged || k == EventReclaimed
}

// CreatesStates reports whether the Receipts of an event of kind k are new ACTIVE states.
func (k EventKind) CreatesStates() bool {
	return k == EventIssued || k == EventSettled || k == EventRestored || k == EventReclaimed
}

// ReceiptVersion identifies one state of a receipt.
type ReceiptVersion struct {
	ID      receipt.ID
	Version uint64
}

// SettledInput is one input of a settled order.
type SettledInput struct {
	ReceiptVersion
	// OwnerPrefix is the start of the input owner's key, by which an event feed finds a seller's settlements.
	OwnerPrefix [12]byte
	// HolderPrefix is the same for the holder of the input's lock. It is zero without one.
	HolderPrefix [12]byte
	Source       label.LedgerID
	// SourceHeight is the source's certified block that proved the Export.
	SourceHeight uint64
	// The input's item produced Event.Receipts[FirstOutput:][:OutputCount].
	FirstOutput, OutputCount int
}

// NewSettledInput returns the fields that come from the input's state.
func NewSettledInput(state *receipt.State) SettledInput {
	input := SettledInput{ReceiptVersion: ReceiptVersion{state.ID, state.Version}, OwnerPrefix: [12]byte(state.Owner[:]), Source: state.Controller}
	if state.Terms != nil {
		input.HolderPrefix = [12]byte(state.Terms.Lock.Holder[:])
	}
	return input
}

// HasHolder reports whether the input was locked.
func (i *SettledInput) HasHolder() bool { return i.HolderPrefix != [12]byte{} }

// Event is one entry of a block's certified record. Kind says which of the
// other fields are encoded.
type Event struct {
	Kind        EventKind
	ID          receipt.OrderID
	Reason      Reason
	Ledger      label.LedgerID
	Ledgers     label.Set
	ConfirmedBy label.Set
	Receipts    []ReceiptView
	Inputs      []SettledInput
	Versions    []ReceiptVersion
	Warrants    []WarrantDetails
	// AlreadyIssued lists the indexes, in the request, of the warrants that
	// were skipped because their numbers had been issued.
	AlreadyIssued []int
	Epoch         uint32
	Keys          ReplicaKeys
	Payload       []byte
	Policy        Policy
	// OutputsHash is the result of receipt.HashRegisteredOutputs.
	OutputsHash receipt.Digest
}

// AppendTo appends the canonical encoding of e.
func (e *Event) AppendTo(buffer []byte) []byte { return e.AppendWithEncodedReceipts(buffer, nil) }

// AppendWithEncodedReceipts is AppendTo for a caller that has the encoded State and
// Label of each of Receipts already. Otherwise statesAndLabels is nil.
func (e *Event) AppendWithEncodedReceipts(buffer []byte, statesAndLabels [][]byte) []byte {
	fields := eventSchemas[e.Kind].fields
	buffer = append(buffer, byte(e.Kind))
	if fields&fieldID != 0 {
		buffer = append(buffer, e.ID[:]...)
	}
	if fields&fieldReason != 0 {
		buffer = append(buffer, byte(e.Reason))
	}
	if fields&fieldLedger != 0 || e.Reason.NamesIssuer() {
		buffer = append(buffer, byte(e.Ledger))
	}
	if fields&fieldLedgers != 0 {
		buffer = e.Ledgers.AppendTo(buffer)
	}
	if fields&fieldConfirmedBy != 0 {
		buffer = e.ConfirmedBy.AppendTo(buffer)
	}
	if fields&fieldKeys != 0 {
		buffer = e.Keys.appendTo(binary.BigEndian.AppendUint32(buffer, e.Epoch))
	}
	if fields&fieldPayload != 0 {
		buffer = codec.AppendBytes(buffer, e.Payload)
	}
	if fields&fieldPolicy != 0 {
		buffer = e.Policy.AppendTo(buffer)
	}
	if fields&fieldOutputsHash != 0 {
		buffer = append(buffer, e.OutputsHash[:]...)
	}
	return e.appendLists(buffer, fields, statesAndLabels)
}

func (e *Event) appendLists(buffer []byte, fields eventFields, statesAndLabels [][]byte) []byte {
	if fields&fieldReceipts != 0 {
		buffer = codec.AppendCount(buffer, len(e.Receipts))
		for index := range e.Receipts {
			var stateAndLabel []byte
			if statesAndLabels != nil {
				stateAndLabel = statesAndLabels[index]
			}
			buffer = e.Receipts[index].appendFields(buffer, stateAndLabel)
		}
	}
	if fields&fieldInputs != 0 {
		buffer = codec.AppendCount(buffer, len(e.Inputs))
		for index := range e.Inputs {
			buffer = e.Inputs[index].appendTo(buffer)
		}
	}
	if fields&fieldVersions != 0 {
		buffer = codec.AppendCount(buffer, len(e.Versions))
		for index := range e.Versions {
			buffer = e.Versions[index].appendTo(buffer)
		}
	}
	if fields&fieldWarrants != 0 {
		for index := range e.Receipts {
			buffer = e.Warrants[index].appendTo(buffer)
		}
		buffer = codec.AppendCount(buffer, len(e.AlreadyIssued))
		for _, index := range e.AlreadyIssued {
			buffer = codec.AppendCount(buffer, index)
		}
	}
	return buffer
}

// DecodeAt reads the output of AppendTo from encoded[offset:] into e, reusing its
// memory, and returns the offset at which it ends. It checks only the encoding.
func (e *Event) DecodeAt(encoded []byte, offset int) (end int, err error) {
	reader := codec.NewReaderAt(encoded, offset)
	e.decode(&reader)
	return reader.Offset(), reader.Err()
}

func (e *Event) decode(reader *codec.Reader) {
	*e = Event{
		Kind: EventKind(reader.ReadUint8()), Receipts: e.Receipts[:0], Inputs: e.Inputs[:0],
		Versions: e.Versions[:0], Warrants: e.Warrants[:0], AlreadyIssued: e.AlreadyIssued[:0],
	}
	if !e.Kind.isValid() {
		reader.Failf("event kind is %d", uint8(e.Kind))
		return
	}
	fields := eventSchemas[e.Kind].fields
	if fields&fieldID != 0 {
		reader.ReadInto(e.ID[:])
	}
	if fields&fieldReason != 0 {
		e.Reason = decodeReason(reader, reasonCount)
	}
	if fields&fieldLedger != 0 || e.Reason.NamesIssuer() {
		e.Ledger = label.LedgerID(reader.ReadUint8())
	}
	if fields&fieldLedgers != 0 {
		reader.Advance(e.Ledgers.DecodeAt(reader.Position()))
	}
	if fields&fieldConfirmedBy != 0 {
		reader.Advance(e.ConfirmedBy.DecodeAt(reader.Position()))
	}
	if fields&fieldKeys != 0 {
		e.Epoch = reader.ReadUint32()
		e.Keys.decode(reader)
	}
	if fields&fieldPayload != 0 {
		e.Payload = reader.ReadBytes()
	}
	if fields&fieldPolicy != 0 {
		e.Policy.decode(reader)
	}
	if fields&fieldOutputsHash != 0 {
		reader.ReadInto(e.OutputsHash[:])
	}
	e.decodeLists(reader, fields)
}

// maxEventListLength bounds each list of an event. It exceeds every request limit.
const maxEventListLength = math.MaxUint16

func (e *Event) decodeLists(reader *codec.Reader, fields eventFields) {
	if fields&fieldReceipts != 0 {
		e.Receipts = codec.Resize(e.Receipts, reader.ReadCount("receipt", maxEventListLength))
		for index := range e.Receipts {
			e.Receipts[index].decode(reader)
		}
	}
	if fields&fieldInputs != 0 {
		e.Inputs = codec.Resize(e.Inputs, reader.ReadCount("input", maxEventListLength))
		for index := range e.Inputs {
			e.Inputs[index].decode(reader, len(e.Receipts))
		}
	}
	if fields&fieldVersions != 0 {
		e.Versions = codec.Resize(e.Versions, reader.ReadCount("version", maxEventListLength))
		for index := range e.Versions {
			e.Versions[index].decode(reader)
		}
	}
	if fields&fieldWarrants != 0 {
		e.Warrants = codec.Resize(e.Warrants, len(e.Receipts))
		for index := range e.Warrants {
			e.Warrants[index] = decodeWarrantDetails(reader)
		}
		e.AlreadyIssued = codec.Resize(e.AlreadyIssued, reader.ReadCount("already issued warrant", MaxWarrants))
		for index := range e.AlreadyIssued {
			e.AlreadyIssued[index] = int(reader.ReadBounded("warrant index", MaxWarrants-1))
		}
	}
}

func (v *ReceiptVersion) appendTo(buffer []byte) []byte {
	return binary.AppendUvarint(append(buffer, v.ID[:]...), v.Version)
}

func (v *ReceiptVersion) decode(reader *codec.Reader) {
	reader.ReadInto(v.ID[:])
	v.Version = reader.ReadUvarint()
}

// holderMarker and the HolderPrefix precede the FirstOutput of a locked input.
const holderMarker = maxEventListLength + 1

func (i *SettledInput) appendTo(buffer []byte) []byte {
	buffer = append(i.ReceiptVersion.appendTo(buffer), i.OwnerPrefix[:]...)
	buffer = binary.AppendUvarint(append(buffer, byte(i.Source)), i.SourceHeight)
	if i.HasHolder() {
		buffer = append(codec.AppendCount(buffer, holderMarker), i.HolderPrefix[:]...)
	}
	return codec.AppendCount(codec.AppendCount(buffer, i.FirstOutput), i.OutputCount)
}

func (i *SettledInput) decode(reader *codec.Reader, outputCount int) {
	i.ReceiptVersion.decode(reader)
	reader.ReadInto(i.OwnerPrefix[:])
	i.Source = label.LedgerID(reader.ReadUint8())
	i.SourceHeight = reader.ReadUvarint()
	i.HolderPrefix, i.FirstOutput = [12]byte{}, int(reader.ReadBounded("first output index", holderMarker))
	if i.FirstOutput == holderMarker {
		reader.ReadInto(i.HolderPrefix[:])
		if !i.HasHolder() {
			reader.Failf("the holder's prefix is present but zero")
		}
		i.FirstOutput = int(reader.ReadBounded("first output index", maxEventListLength))
	}
	if i.FirstOutput > outputCount {
		reader.Failf("first output index is %d, limit is %d", i.FirstOutput, outputCount)
		i.FirstOutput = 0
	}
	i.OutputCount = int(reader.ReadBounded("output count", uint64(outputCount-i.FirstOutput)))
}

// ParseEvent decodes exactly one Event.
func ParseEvent(encoded []byte) (Event, error) {
	var event Event
	reader := codec.NewReader(encoded)
	event.decode(&reader)
	return event, reader.Finish()
}
