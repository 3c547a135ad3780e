package message

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// Status is what one ledger knows of a receipt ID.
type Status uint8

// The statuses of a receipt ID at one ledger.
const (
	StatusUnknown  Status = iota // the ledger has no record of the ID
	StatusActive                 // controlled here and spendable
	StatusOutgoing               // exported; the destination's decision has not arrived
	StatusMoved                  // transferred to another ledger
	StatusConsumed               // input of a settled merge or split
	StatusRedeemed               // retired at its issuer
	// StatusReclaimed means that the issuers replaced it after a retirement. Only a search gives it, and no ledger.
	StatusReclaimed
)

var statusNames = [...]string{"UNKNOWN", "ACTIVE", "OUTGOING", "MOVED", "CONSUMED", "REDEEMED", "RECLAIMED"}

// String returns the name that users see, such as "ACTIVE".
func (s Status) String() string {
	if int(s) < len(statusNames) {
		return statusNames[s]
	}
	return fmt.Sprintf("Status(%d)", uint8(s))
}

// IsLive reports whether the ledger holds the receipt's state and label.
func (s Status) IsLive() bool { return s == StatusActive || s == StatusOutgoing }

// ReceiptView is one ledger's answer to a read of one receipt ID.
type ReceiptView struct {
	Status Status
	// State is complete if Status is live. Otherwise it has only the ID and,
	// unless Status is StatusUnknown, the consumed version; but see HasState.
	State receipt.State
	// Label, Confirmed and TaintedBy are set only if Status is live.
	Label     label.Label
	Confirmed bool
	TaintedBy label.Set
	// IsTaintUnverified is not encoded. A client sets it if a ledger of the label has not reported
	// its evidence, so that TaintedBy may be incomplete.
	IsTaintUnverified bool
	// MovedTo is the destination of the order that exported or consumed the
	// receipt. It is set for StatusOutgoing, StatusMoved and StatusConsumed.
	MovedTo label.LedgerID
	// OrderID is the open order of a StatusOutgoing receipt. It is zero in a certified read, and
	// for a client other than an auditor or the ledger's operator.
	OrderID receipt.OrderID
	// Slot is set in the answer to a read if the ledger has several records under the ID,
	// of which at most one is real. Variant is then set for a tombstone, if it is known.
	Slot    receipt.Slot
	Variant receipt.Variant
}

// ComputeKey returns the ID or slot key that selects the record of v in a read or an endorsement.
func (v *ReceiptView) ComputeKey() receipt.ID { return v.State.ID.ComputeSlotKey(v.Slot) }

// HasState reports whether State is complete. That of a StatusRedeemed view is so in an
// EventRedeemed, except in the blocks of rules versions 0 to 3.
func (v *ReceiptView) HasState() bool {
	return v.Status.IsLive() || v.Status == StatusRedeemed && len(v.State.Backing) > 0
}

const (
	viewStatusMask    = 0x0f
	viewFlagConfirmed = 0x10
	viewFlagTainted   = 0x20
	// viewSlotPrefix, Slot and Variant precede a view that has a slot.
	viewSlotPrefix = 0x40
	// viewRedeemedState precedes the complete State of a StatusRedeemed view.
	viewRedeemedState = 0x80 | byte(StatusRedeemed)
)

func (s Status) hasDestination() bool { return s >= StatusOutgoing && s <= StatusConsumed }

// AppendTo appends the canonical encoding of v.
func (v *ReceiptView) AppendTo(buffer []byte) []byte { return v.appendFields(buffer, nil) }

// appendFields copies stateAndLabel instead of encoding those fields, unless it is nil.
func (v *ReceiptView) appendFields(buffer, stateAndLabel []byte) []byte {
	if v.Slot != receipt.NoSlot {
		buffer = binary.BigEndian.AppendUint32(binary.AppendUvarint(append(buffer, viewSlotPrefix), uint64(v.Slot)), uint32(v.Variant))
	}
	switch {
	case v.Status.IsLive():
		buffer = v.appendLiveFields(buffer, stateAndLabel)
	case v.HasState():
		buffer = v.State.AppendTo(append(buffer, viewRedeemedState))
	default:
		buffer = append(append(buffer, byte(v.Status)), v.State.ID[:]...)
		buffer = binary.AppendUvarint(buffer, v.State.Version)
	}
	if v.Status.hasDestination() {
		buffer = append(buffer, byte(v.MovedTo))
	}
	if v.Status == StatusOutgoing {
		buffer = append(buffer, v.OrderID[:]...)
	}
	return buffer
}

func (v *ReceiptView) appendLiveFields(buffer, stateAndLabel []byte) []byte {
	flags := byte(v.Status)
	if v.Confirmed {
		flags |= viewFlagConfirmed
	}
	if !v.TaintedBy.IsEmpty() {
		flags |= viewFlagTainted
	}
	buffer = append(append(buffer, flags), stateAndLabel...)
	if stateAndLabel == nil {
		buffer = v.Label.AppendTo(v.State.AppendTo(buffer))
	}
	if flags&viewFlagTainted != 0 {
		buffer = v.TaintedBy.AppendTo(buffer)
	}
	return buffer
}

// DecodeAt reads the output of AppendTo from encoded[offset:] into v, reusing its
// memory, and returns the offset at which it ends. It checks only the encoding.
func (v *ReceiptView) DecodeAt(encoded []byte, offset int) (end int, err error) {
	reader := codec.NewReaderAt(encoded, offset)
	v.decode(&reader)
	return reader.Offset(), reader.Err()
}

func (v *ReceiptView) decode(reader *codec.Reader) {
	flags := reader.ReadUint8()
	v.Slot, v.Variant = receipt.NoSlot, 0
	if flags == viewSlotPrefix {
		v.Slot = receipt.Slot(reader.ReadBounded("slot", math.MaxUint16))
		if !v.Slot.IsValid() {
			reader.Failf("slot is %d, expected the primary slot or an issuer's", v.Slot)
		}
		v.Variant = receipt.Variant(reader.ReadUint32())
		flags = reader.ReadUint8()
	}
	v.Status, v.Confirmed = Status(flags&viewStatusMask), flags&viewFlagConfirmed != 0
	v.TaintedBy, v.MovedTo, v.OrderID = label.Set{}, 0, receipt.OrderID{}
	switch {
	case v.Status.IsLive() && flags&^(viewStatusMask|viewFlagConfirmed|viewFlagTainted) == 0:
		reader.Advance(v.State.DecodeAt(reader.Position()))
		reader.Advance(v.Label.DecodeAt(reader.Position()))
		if flags&viewFlagTainted != 0 {
			reader.Advance(v.TaintedBy.DecodeAt(reader.Position()))
			if v.TaintedBy.IsEmpty() {
				reader.Failf("tainted_by is present but empty")
			}
		}
	case flags == viewRedeemedState:
		v.Label = label.Label{}
		reader.Advance(v.State.DecodeAt(reader.Position()))
		if !v.HasState() {
			reader.Failf("the redeemed state has no backing")
		}
	case Status(flags) <= StatusRedeemed:
		v.State, v.Label = receipt.State{}, label.Label{}
		reader.ReadInto(v.State.ID[:])
		v.State.Version = reader.ReadUvarint()
	default:
		reader.Failf("receipt status byte is %#x", flags)
	}
	if v.Status.hasDestination() {
		v.MovedTo = label.LedgerID(reader.ReadUint8())
	}
	if v.Status == StatusOutgoing {
		reader.ReadInto(v.OrderID[:])
	}
}

// ParseReceiptView decodes exactly one ReceiptView.
func ParseReceiptView(encoded []byte) (ReceiptView, error) {
	var view ReceiptView
	reader := codec.NewReader(encoded)
	view.decode(&reader)
	return view, reader.Finish()
}
