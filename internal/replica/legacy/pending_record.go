package legacy

import (
	"encoding/binary"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// pendingOrder is a record of pendingOrders. Its byte slices alias the encoding.
type pendingOrder struct {
	// receivedAt and firstHeight identify the block that received the Export.
	receivedAt  receipt.Timestamp
	firstHeight uint64
	// awaited holds the issuers that had not confirmed at that time.
	awaited label.Set
	// labelLedgers is exportSummary.ledgers.
	labelLedgers label.Set
	export       []byte
	// plan lacks its inputs and transits until decodePlan has read encodedInputs.
	plan          settlementPlan
	encodedInputs []byte
}

func peekReceivedAt(encoded []byte) receipt.Timestamp {
	return receipt.Timestamp(binary.BigEndian.Uint64(encoded))
}

// hasGroup reports whether a ConfirmExport for group is one that the order awaits.
func (p *pendingOrder) hasGroup(group inputGroup) bool {
	return p.awaited.Contains(group.issuer) && slices.Contains(p.plan.groups, group)
}

// appendTo encodes p with plan in place of p.plan.
func (p *pendingOrder) appendTo(buffer []byte, plan *settlementPlan) []byte {
	buffer = binary.BigEndian.AppendUint64(appendTime(buffer, p.receivedAt), p.firstHeight)
	buffer = p.labelLedgers.AppendTo(p.awaited.AppendTo(buffer))
	buffer = codec.AppendCount(append(buffer, byte(plan.mode), byte(plan.inputs[0].Source)), len(plan.groups))
	for _, group := range plan.groups {
		buffer = codec.AppendCount(append(buffer, byte(group.issuer)), int(group.inputCount))
	}
	buffer = codec.AppendCount(codec.AppendBytes(buffer, p.export), len(plan.encodedOrder))
	buffer = binary.BigEndian.AppendUint64(codec.AppendBytes(buffer, plan.outputs), plan.inputs[0].SourceHeight)
	for index := range plan.inputs {
		input, transit := &plan.inputs[index], &plan.transits[index]
		buffer = binary.BigEndian.AppendUint32(transit.issuers.AppendTo(append(buffer, transit.digest[:]...)), uint32(transit.variant))
		buffer = codec.AppendCount(codec.AppendCount(buffer, input.FirstOutput), input.OutputCount)
		buffer = append(append(binary.AppendUvarint(buffer, input.Version), input.OwnerPrefix[:]...), input.ID[:]...)
	}
	return buffer
}

func (p *pendingOrder) decode(encoded []byte) {
	reader, plan := codec.NewReader(encoded), &p.plan
	p.receivedAt, p.firstHeight = readTime(&reader), reader.ReadUint64()
	reader.Advance(p.awaited.DecodeAt(reader.Position()))
	reader.Advance(p.labelLedgers.DecodeAt(reader.Position()))
	plan.reset()
	plan.mode = receipt.Mode(reader.ReadUint8())
	source := label.LedgerID(reader.ReadUint8())
	for range reader.ReadUvarint() {
		plan.groups = append(plan.groups, inputGroup{source, label.LedgerID(reader.ReadUint8()), uint16(reader.ReadUvarint())})
	}
	p.export = reader.ReadBytes()
	plan.encodedOrder = p.export[1:][:reader.ReadUvarint()] // It follows the message's kind.
	plan.outputs = reader.ReadBytes()
	p.encodedInputs = reader.ReadFixed(reader.Len())
	checkStoredValue("pending order", reader.Err())
}

// decodePlan completes p.plan. It may be called once after decode.
func (p *pendingOrder) decodePlan() *settlementPlan {
	reader, plan := codec.NewReader(p.encodedInputs), &p.plan
	sourceHeight := reader.ReadUint64()
	for reader.Len() > 0 {
		input, transit := plan.extendInputs()
		transit.digest = receipt.Digest(reader.ReadFixed(digestSize))
		reader.Advance(transit.issuers.DecodeAt(reader.Position()))
		transit.variant, transit.changesOwner = receipt.Variant(reader.ReadUint32()), false
		input.FirstOutput, input.OutputCount, input.Version = int(reader.ReadUvarint()), int(reader.ReadUvarint()), reader.ReadUvarint()
		reader.ReadInto(input.OwnerPrefix[:])
		input.ID, input.Source, input.SourceHeight = receipt.ID(reader.ReadFixed(idSize)), plan.groups[0].source, sourceHeight
	}
	checkStoredValue("pending order", reader.Err())
	plan.isBasket = len(plan.inputs) > 1 // A pending order has no merge.
	return plan
}
