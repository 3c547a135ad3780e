package transition

import (
	"errors"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/wire"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// KindConfirmExport goes from an issuer to a destination, in place of the Confirms for the InputCount
// inputs of OrderID that are from Source and carry the issuer's backing. Package message does not decode it.
const KindConfirmExport = message.KindAnnouncement + 1

var errLaterFormat = errors.New("the message has a format of rules version 4")

// AppendConfirmExport appends a message of KindConfirmExport.
func AppendConfirmExport(buffer []byte, orderID *receipt.OrderID, source label.LedgerID, inputCount int) []byte {
	return codec.AppendCount(append(append(append(buffer, byte(KindConfirmExport)), orderID[:]...), byte(source)), inputCount)
}

// Decode sets Message and EncodedOrder, without validating them or computing Steps.
// It accepts exactly the formats of rules versions 0 to 3.
func (s *Statement) Decode(encoded []byte) (err error) {
	if wire.PeekKind(encoded) == KindConfirmExport {
		s.Message, s.encodedOrder = message.Message{Kind: KindConfirmExport}, nil
		reader := codec.NewReaderAt(encoded, 1)
		reader.ReadInto(s.OrderID[:])
		s.Source, s.InputCount = label.LedgerID(reader.ReadUint8()), int(reader.ReadBounded("input count", receipt.MaxInputs))
		return reader.Finish()
	}
	s.encodedOrder, err = s.Unmarshal(encoded, true)
	hasTerms := slices.ContainsFunc(s.States, func(state receipt.State) bool { return state.Terms != nil })
	if s.Kind > message.KindStateReport || s.Reason > message.ReasonChallengeOpen || s.Order.Header.NamesIssuers() || hasTerms {
		return errLaterFormat
	}
	return err
}
