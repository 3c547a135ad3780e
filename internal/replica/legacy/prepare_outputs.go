package legacy

import (
	"github.com/tevora-clearing/tessera/internal/replica/legacy/internal/transition"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// preparedOutput is an output that carries an issuer's backing: the transit digest
// that its settlement consumes, then the output's digest and ID.
type preparedOutput [2*digestSize + idSize]byte

func (o *preparedOutput) getTransit() *receipt.Digest { return (*receipt.Digest)(o[:]) }
func (o *preparedOutput) getDigest() *receipt.Digest  { return (*receipt.Digest)(o[digestSize:]) }
func (o *preparedOutput) getID() receipt.ID           { return receipt.ID(o[2*digestSize:]) }

// preparedOutputs is a concatenation of preparedOutput values.
type preparedOutputs []byte

func (o preparedOutputs) appendOutput(transit, digest *receipt.Digest, id *receipt.ID) preparedOutputs {
	return append(append(append(o, transit[:]...), digest[:]...), id[:]...)
}

func (o preparedOutputs) iterateOutputs(yield func(*preparedOutput) bool) {
	for len(o) > 0 && yield((*preparedOutput)(o)) {
		o = o[len(preparedOutput{}):]
	}
}

// canPrepareSettle reports whether issuer may prepare the Settle that follows a message of
// author. The output of a merge also depends on the states of other sources.
func canPrepareSettle(export *message.Message, author, issuer label.LedgerID) bool {
	destination := export.Order.Header.Destination
	return export.Kind == message.KindExport && destination != author && destination != issuer && !export.Order.HasItemType(receipt.Merge)
}

// prepareOutputs returns the outputs of export that carry the backing of issuer, or none if one of their items is invalid.
func prepareOutputs(export *message.Message, steps []transition.Step, issuer label.LedgerID) (outputs preparedOutputs) {
	for _, step := range steps {
		if !step.States[0].Backing.Contains(issuer) {
			continue
		}
		states, err := receipt.ApplyDecodedItem(nil, export.OrderID, &export.Order.Header, step.Position.Item, step.Item, step.States)
		if err != nil {
			return nil
		}
		for _, state := range states {
			if state.Backing.Contains(issuer) {
				outputs = outputs.appendOutput(&step.Produced[0], new(state.Digest()), &state.ID)
			}
		}
	}
	return outputs
}
