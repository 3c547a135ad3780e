package byzantine

import (
	"bytes"
	"compress/flate"
	"fmt"
	"io"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// Lie is an instruction to a dishonest ledger. It travels inside a Read request,
// so all four replicas apply it in one block and certify the result.
type Lie struct {
	// Messages are sent as the ledger's own, without changing its receipts.
	Messages []Forgery
	// ForkVictims get Messages under a header that diverges from the ledger's
	// chain, and then nothing until a Lie with Disclose.
	ForkVictims label.Set
	// Policy, unless nil, replaces the ledger's policy.
	Policy *Policy
	// Disclose sends every withheld message, and the real chain to the victims of a fork.
	Disclose bool
	// Flood exports Flood.Count invented receipts.
	Flood Flood
	// Next is not part of the request. The caller submits it once this lie is committed.
	Next *Lie
}

// Forgery is an encoded message.Message and its receivers.
type Forgery struct {
	To      label.Set
	Encoded []byte
}

// Policy alters the messages that a dishonest ledger's honest logic sends.
type Policy struct {
	// WithholdFrom get no message about an order and no Sealed, except an Export to its destination.
	WithholdFrom label.Set
	// WithheldKind, unless 0, is the only kind that WithholdFrom applies to.
	WithheldKind message.Kind
	// EraseLabels sends each Export with empty labels.
	EraseLabels bool
	// IgnoreProbes drops each ProbeReply.
	IgnoreProbes bool
}

// Flood makes Issuer park one step per receipt, and one Settle of Destination per order.
type Flood struct {
	Issuer, Destination label.LedgerID
	Count               uint32
}

// lieMarker is the first receipt ID of a Read request that carries a Lie.
var lieMarker = receipt.ID([]byte("dishonest ledger"))

// BuildRequest returns the request that makes liar tell the lie. The caller
// sets its Deadline and Reference. Its outcome is an EventReadResult. An honest
// ledger treats it as a read of unknown receipts.
func (l *Lie) BuildRequest(liar label.LedgerID) (message.Request, error) {
	encoded := codec.AppendBool(l.ForkVictims.AppendTo(nil), l.Disclose)
	encoded = codec.AppendCount(append(encoded, byte(l.Flood.Issuer), byte(l.Flood.Destination)), int(l.Flood.Count))
	encoded = codec.AppendBool(encoded, l.Policy != nil)
	if l.Policy != nil {
		encoded = l.Policy.appendTo(encoded)
	}
	encoded = codec.AppendCount(encoded, len(l.Messages))
	for _, forgery := range l.Messages {
		encoded = codec.AppendBytes(forgery.To.AppendTo(encoded), forgery.Encoded)
	}
	encoded = compressLie(encoded)
	if limit := (message.MaxReceiptIDs - 1) * len(lieMarker); len(encoded) > limit {
		return message.Request{}, fmt.Errorf("lie has %d bytes, limit is %d", len(encoded), limit)
	}
	request := message.Request{Kind: message.RequestRead, Ledger: liar, ReceiptIDs: []receipt.ID{lieMarker}}
	for chunk := range slices.Chunk(encoded, len(lieMarker)) {
		var id receipt.ID
		copy(id[:], chunk)
		request.ReceiptIDs = append(request.ReceiptIDs, id)
	}
	return request, nil
}

// compressLie lets a small request carry a message of several MiB.
func compressLie(encoded []byte) []byte {
	var compressed bytes.Buffer
	writer, _ := flate.NewWriter(&compressed, flate.DefaultCompression) // The level is valid, and a Buffer cannot fail.
	_, _ = writer.Write(encoded)
	_ = writer.Close()
	return compressed.Bytes()
}

// extractLie panics if request has the marker and does not decode, because a test
// whose lie is not told would pass without checking anything.
func extractLie(request *message.Request) (lie Lie, found bool) {
	if request.Kind != message.RequestRead || request.ReceiptIDs[0] != lieMarker {
		return lie, false
	}
	var encoded bytes.Buffer
	for _, id := range request.ReceiptIDs[1:] {
		encoded.Write(id[:])
	}
	decompressed, err := io.ReadAll(flate.NewReader(&encoded))
	requireDecoded("a lie", err)
	reader := codec.NewReader(decompressed)
	reader.Advance(lie.ForkVictims.DecodeAt(reader.Position()))
	lie.Disclose = reader.ReadBool()
	lie.Flood = Flood{label.LedgerID(reader.ReadUint8()), label.LedgerID(reader.ReadUint8()), uint32(reader.ReadUvarint())}
	if reader.ReadBool() {
		lie.Policy = new(Policy)
		lie.Policy.decode(&reader)
	}
	lie.Messages = make([]Forgery, reader.ReadCount("forgery", len(decompressed)))
	for index := range lie.Messages {
		reader.Advance(lie.Messages[index].To.DecodeAt(reader.Position()))
		lie.Messages[index].Encoded = reader.ReadBytes()
	}
	requireDecoded("a lie", reader.Finish())
	return lie, true
}

// requireDecoded panics unless err, the result of decoding subject, is nil.
func requireDecoded(subject string, err error) {
	if err != nil {
		panic(fmt.Errorf("cannot inject the fault, because %s does not decode: %w", subject, err))
	}
}

// withholdableKinds are the messages of the commit protocol.
var withholdableKinds = []message.Kind{
	message.KindExport, message.KindConfirmExport, message.KindDecline, message.KindSettle, message.KindSettleNotice, message.KindReturn,
	message.KindRestore, message.KindConfirm, message.KindForget, message.KindRecovered, message.KindSealed,
}

func (p *Policy) withholdsKind(kind message.Kind) bool {
	return kind == p.WithheldKind || p.WithheldKind == 0 && slices.Contains(withholdableKinds, kind)
}

func (p *Policy) appendTo(buffer []byte) []byte {
	buffer = append(p.WithholdFrom.AppendTo(buffer), byte(p.WithheldKind))
	return codec.AppendBool(codec.AppendBool(buffer, p.EraseLabels), p.IgnoreProbes)
}

func (p *Policy) decode(reader *codec.Reader) {
	reader.Advance(p.WithholdFrom.DecodeAt(reader.Position()))
	p.WithheldKind = message.Kind(reader.ReadUint8())
	p.EraseLabels = reader.ReadBool()
	p.IgnoreProbes = reader.ReadBool()
}
