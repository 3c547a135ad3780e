package issuer

import (
	"encoding/binary"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/block"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// step is the unit in which an issuer applies or parks a statement: a whole Settle, or one state of
// another statement. It has only the parts that carry this issuer's backing.
//
// A state digest covers its controller and a transit digest covers its order, and transition.Statement has
// checked that the author is that controller or that order's destination. So a step needs no other authorization.
type step struct {
	kind           message.Kind
	author, holder label.LedgerID
	orderID        receipt.OrderID
	// The digests in consumed and produced are defined only once the statement has its digests, as that of a parked step does.
	consumed []consumedDigest
	produced []receipt.Digest
	// receiptIDs are the IDs under which the holder gets a Confirm or Dispute.
	receiptIDs []receipt.ID
	// The block that received the step, and its channel's clock at that time.
	height             uint64
	receivedAt, sentAt receipt.Timestamp

	// preimages is set only for an order of an earlier release. See earlierTables.
	preimages []byte

	// hasOutline is false for an order of an earlier release, which has none of the remaining fields.
	hasOutline bool
	outline    orderOutline
	// isDeclined makes an Export apply as inputDeclined. isMerged means that its input is merged.
	isDeclined, isMerged bool
	// hasInvalidItem is one cause of isDeclined. A parked step does not keep it.
	hasInvalidItem bool
	// awaitedKey is nil, or the signer of a fast split by issuer. That Export applies only once the key is known as the authority's.
	awaitedKey *receipt.PublicKey
	// positions is parallel to consumed, and firstOutputs gives the index of each one's first element of receiptIDs.
	positions    []receipt.Position
	firstOutputs []int
	// exported is the encoded state of an Export. outputs holds reservedInput.outputs for an Export, and the encoded outputs of a Settle.
	exported, outputs []byte
}

type consumedDigest struct {
	digest receipt.Digest
	state  message.ReceiptVersion
	// source is the author of the statement that produces digest.
	source label.LedgerID
}

// StepKey identifies a step: its statement's kind, and its first transit digest or the order ID of a Settle.
type StepKey [1 + state.DigestSize]byte

func (s *step) makeKey() StepKey {
	switch {
	case s.kind == message.KindExport:
		return makeStepKey(s.kind, s.produced[0])
	case s.kind == message.KindSettle && s.hasOutline:
		return makeStepKey(s.kind, s.orderID)
	}
	return makeStepKey(s.kind, s.consumed[0].digest)
}

func makeStepKey(kind message.Kind, hash [state.DigestSize]byte) StepKey {
	key := StepKey{byte(kind)}
	copy(key[1:], hash[:])
	return key
}

func (s *step) producesTransit() bool {
	return s.kind == message.KindExport || s.kind == message.KindReturn
}

// getConsumedFor returns a digest that the element of receiptIDs at outputIndex is produced from.
func (s *step) getConsumedFor(outputIndex int) *receipt.Digest {
	index, _ := slices.BinarySearch(s.firstOutputs, outputIndex+1)
	return &s.consumed[max(index, 1)-1].digest
}

// selectStep fills r.step from sources, which are steps of statement. It reports false if
// one of them is invalid, or if they carry none of this issuer's backing.
func (r *Rules) selectStep(statement *block.Message, sources []transition.Step) bool {
	s, header := &r.step, &statement.Order.Header
	s.consumed, s.produced, s.receiptIDs = s.consumed[:0], s.produced[:0], s.receiptIDs[:0]
	s.positions, s.firstOutputs, s.exported, s.outputs, s.preimages = s.positions[:0], s.firstOutputs[:0], s.exported[:0], s.outputs[:0], s.preimages[:0]
	s.kind, s.author, s.holder, s.orderID = statement.Kind, statement.Author, sources[0].Holder, statement.OrderID
	s.hasOutline, s.isDeclined, s.isMerged, s.hasInvalidItem, s.awaitedKey = header.NamesIssuers(), false, false, false, nil
	for index := range sources {
		if sources[index].Err != nil {
			return false
		}
		s.addSourceStep(&sources[index], header, r.ID)
	}
	if len(s.consumed) == 0 {
		return false
	}
	s.height, s.receivedAt, s.sentAt = r.Block.Height, r.Block.Time, r.Channels[s.author].Clock
	if !s.hasOutline {
		r.completeEarlierStep(statement, &sources[0])
		return true
	}
	s.outline = orderOutline{header.Destination, header.Mode, header.Issuers, header.CountInputsOf(r.ID)}
	if s.kind == message.KindExport {
		r.completeExportStep(statement, &sources[0])
	}
	// A Settle that omits some of this issuer's inputs would apply the order in part.
	return s.kind != message.KindSettle || len(s.consumed) == s.outline.inputCount
}

func (s *step) addSourceStep(source *transition.Step, header *receipt.OrderHeader, issuer label.LedgerID) {
	for index := range source.States {
		input := &source.States[index]
		if !input.Backing.Contains(issuer) {
			continue
		}
		consumed := consumedDigest{source.Consumed[index], message.ReceiptVersion{ID: input.ID, Version: input.Version}, input.Controller}
		if s.kind == message.KindRestore {
			consumed.source = header.Destination
		}
		s.consumed = append(s.consumed, consumed)
		if s.hasOutline {
			s.positions = append(s.positions, receipt.Position{Item: source.Position.Item, Index: source.Position.Index + index})
			s.firstOutputs = append(s.firstOutputs, len(s.receiptIDs))
		}
	}
	for index := range source.Outputs {
		if output := &source.Outputs[index]; output.Backing.Contains(issuer) {
			s.produced, s.receiptIDs = append(s.produced, source.Produced[index]), append(s.receiptIDs, output.ID)
			if s.kind == message.KindSettle && s.hasOutline {
				s.outputs = output.AppendTo(s.outputs)
			}
		}
	}
}

// completeExportStep computes the outputs now, so that the Settle needs only the order ID.
func (r *Rules) completeExportStep(export *block.Message, source *transition.Step) {
	s, input, item := &r.step, &source.States[0], source.Item
	s.exported, s.isMerged = input.AppendTo(s.exported), item.Type == receipt.Merge
	isAllowed := r.Manifest.CheckTerms(&export.Order.Header, item, source.Position.Index, input, r.Block.Time) == message.ReasonNone
	if !isAllowed && s.outline.mode == receipt.ModeFast {
		// It cannot be declined, and this issuer's manifest may be the older one. No other check applies to a valid fast Export.
		s.awaitedKey = new(item.Inputs[source.Position.Index].Authorization.Signers[0])
	} else {
		s.isDeclined = !isAllowed || r.mustDeclineDeadline(export)
	}
	if s.isMerged {
		r.completeMergeStep(export, source)
		return
	}
	var err error
	r.outputs, err = receipt.ApplyItemForIssuer(r.outputs[:0], export.OrderID, &export.Order.Header, source.Position.Item, item, source.States, r.ID)
	s.isDeclined, s.hasInvalidItem = s.isDeclined || err != nil, err != nil
	for index := range r.outputs {
		s.outputs = r.outputs[index].AppendTo(s.outputs)
	}
}

// completeMergeStep gives this issuer's first input of a merge the declared output, and each input its own share of that.
func (r *Rules) completeMergeStep(export *block.Message, source *transition.Step) {
	s, output := &r.step, source.States[0].SelectShare(r.ID)
	var firstInput int
	var err error
	r.mergedBacking, firstInput, err = source.Item.DecodeMergedBacking(r.mergedBacking, r.ID)
	if err != nil || source.Position.Index < firstInput || !r.mergedBacking.Issuers().IsSubsetOf(s.outline.issuers) {
		s.isDeclined, s.hasInvalidItem = true, true
		return
	}
	// The destination checks this too, but it may be dishonest, or lack the registration.
	s.isDeclined = s.isDeclined || r.Manifest.CheckKind(output.Kind, r.mergedBacking) != message.ReasonNone
	output.ID, output.Version, output.Terms = source.Item.DeriveOutputID(export.OrderID, &export.Order.Header, receipt.Position{Item: source.Position.Item}), 0, nil
	output.Owner, output.Controller, output.Origin = source.Item.Owner, s.holder, export.OrderID.Origin()
	s.outputs = output.AppendTo(s.outputs)
	if source.Position.Index == firstInput {
		output.Backing = r.mergedBacking
		s.outputs = output.AppendTo(s.outputs)
	}
}

// The flags of a parked step. Bit 0 is one of earlier rules.
const (
	flagHasPreimages byte = 2 << iota
	flagHasOutline
	flagAwaitsKey
)

func (s *step) appendTo(buffer []byte) []byte {
	buffer = append(buffer, byte(s.kind), byte(s.author), byte(s.holder), 0)
	if flags := &buffer[len(buffer)-1]; len(s.preimages) > 0 {
		*flags = flagHasPreimages
		buffer = codec.AppendBytes(buffer, s.preimages)
	} else if s.hasOutline {
		*flags = flagHasOutline
		if s.awaitedKey != nil {
			*flags |= flagAwaitsKey
			buffer = append(buffer, s.awaitedKey[:]...)
		}
		buffer = codec.AppendBool(codec.AppendBool(s.outline.appendTo(buffer), s.isDeclined), s.isMerged)
		buffer = codec.AppendCount(codec.AppendBytes(codec.AppendBytes(buffer, s.exported), s.outputs), len(s.positions))
		for index, position := range s.positions {
			buffer = codec.AppendCount(state.AppendPosition(buffer, position), s.firstOutputs[index])
		}
	}
	buffer = state.AppendTime(state.AppendTime(append(buffer, s.orderID[:]...), s.receivedAt), s.sentAt)
	buffer = codec.AppendCount(binary.AppendUvarint(buffer, s.height), len(s.consumed))
	for index := range s.consumed {
		consumed := &s.consumed[index]
		buffer = append(append(append(buffer, consumed.digest[:]...), consumed.state.ID[:]...), byte(consumed.source))
		buffer = binary.AppendUvarint(buffer, consumed.state.Version)
	}
	buffer = codec.AppendCount(buffer, len(s.produced))
	for index := range s.produced {
		buffer = append(buffer, s.produced[index][:]...)
	}
	for index := range s.receiptIDs {
		buffer = append(buffer, s.receiptIDs[index][:]...)
	}
	return buffer
}

func (s *step) decode(value []byte) {
	reader := codec.NewReader(value)
	s.kind, s.author, s.holder = message.Kind(reader.ReadUint8()), label.LedgerID(reader.ReadUint8()), label.LedgerID(reader.ReadUint8())
	flags := reader.ReadUint8()
	s.hasOutline, s.preimages, s.positions, s.firstOutputs = flags&flagHasOutline != 0, s.preimages[:0], s.positions[:0], s.firstOutputs[:0]
	if flags&flagHasPreimages != 0 {
		s.preimages = append(s.preimages, reader.ReadBytes()...)
	}
	s.awaitedKey = nil
	if flags&flagAwaitsKey != 0 {
		s.awaitedKey = new(receipt.PublicKey)
		reader.ReadInto(s.awaitedKey[:])
	}
	if s.hasOutline {
		s.outline.decode(&reader)
		s.isDeclined, s.isMerged = reader.ReadBool(), reader.ReadBool()
		s.exported, s.outputs = append(s.exported[:0], reader.ReadBytes()...), append(s.outputs[:0], reader.ReadBytes()...)
		for range reader.ReadUvarint() {
			s.positions, s.firstOutputs = append(s.positions, state.ReadPosition(&reader)), append(s.firstOutputs, int(reader.ReadUvarint()))
		}
	}
	reader.ReadInto(s.orderID[:])
	s.receivedAt, s.sentAt, s.height = state.ReadTime(&reader), state.ReadTime(&reader), reader.ReadUvarint()
	s.consumed, s.produced, s.receiptIDs = s.consumed[:0], s.produced[:0], s.receiptIDs[:0]
	for range reader.ReadUvarint() {
		var consumed consumedDigest
		reader.ReadInto(consumed.digest[:])
		reader.ReadInto(consumed.state.ID[:])
		consumed.source, consumed.state.Version = label.LedgerID(reader.ReadUint8()), reader.ReadUvarint()
		s.consumed = append(s.consumed, consumed)
	}
	for range reader.ReadUvarint() {
		s.produced = append(s.produced, receipt.Digest(reader.ReadFixed(state.DigestSize)))
	}
	for reader.Len() > 0 {
		s.receiptIDs = append(s.receiptIDs, receipt.ID(reader.ReadFixed(state.IDSize)))
	}
	state.CheckStoredValue("parked step", reader.Finish())
}
