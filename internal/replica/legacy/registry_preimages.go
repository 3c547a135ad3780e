package legacy

import (
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/legacy/internal/reclaim"
	"github.com/tevora-clearing/tessera/internal/replica/legacy/internal/transition"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// A retirement needs the preimage of each stranded digest, and every archive may have pruned it. So from rulesVersion3 on,
// an issuer keeps a record for each unconsumed digest that another ledger holds or has produced: those two
// ledgers, the reclaim.Preimage and, for the first digest of an Export or Return, that statement.

// preimageEncoder holds what the steps of one statement share.
type preimageEncoder struct {
	// summary is set if hasSummary, which means that a step of the statement is already encoded.
	summary          receipt.OrderSummary
	hasSummary       bool
	preimage, record []byte
	outputs          []receipt.State
}

func (e *preimageEncoder) beginStatement() { e.hasSummary = false }

// encodeRecord returns a value that is valid until the next call.
func (e *preimageEncoder) encodeRecord(preimage *reclaim.Preimage) []byte {
	producer, holder := preimage.GetLedgers()
	e.preimage = preimage.AppendTo(e.preimage[:0])
	e.record = codec.AppendBytes(append(e.record[:0], byte(producer), byte(holder)), e.preimage)
	return e.record
}

// encodeTransitRecord is encodeRecord for a step of an Export or Return.
func (l *Ledger) encodeTransitRecord(statement *preparedMessage, source *transition.Step) []byte {
	e := &l.preimageEncoder
	preimage := reclaim.Preimage{Form: reclaim.FormTransit, State: source.States[0], Order: &e.summary, Position: source.Position}
	if statement.Kind == message.KindReturn {
		preimage.Form = reclaim.FormReturned
	}
	if e.hasSummary {
		return e.encodeRecord(&preimage)
	}
	e.summary, _ = statement.Order.ComputeSummary() // The order has an ID, so it is well formed.
	e.hasSummary = true
	record, kept := e.encodeRecord(&preimage), statement.Message
	kept.Labels = nil
	e.record = kept.AppendTo(record)
	if len(e.record) > message.MaxPayloadSize { // No valid order gives that much.
		return record
	}
	return e.record
}

// selectStepWithPreimages is selectStep, and also sets l.step.preimages.
func (l *Ledger) selectStepWithPreimages(statement *preparedMessage, source *transition.Step) bool {
	if !l.selectStep(statement, source) {
		return false
	}
	step := &l.step
	step.preimages = step.preimages[:0]
	switch {
	case l.rulesVersion < rulesVersion3 || step.author == l.id && step.holder == l.id:
	case step.producesTransit():
		step.preimages = codec.AppendBytes(step.preimages, l.encodeTransitRecord(statement, source))
	default:
		for index := range source.Outputs {
			if output := &source.Outputs[index]; output.Backing.Contains(l.id) {
				step.preimages = codec.AppendBytes(step.preimages, l.preimageEncoder.encodeRecord(&reclaim.Preimage{State: *output}))
			}
		}
	}
	return true
}

func (l *Ledger) storeStepPreimages(step *registryStep) {
	reader := codec.NewReader(step.preimages)
	for index := 0; reader.Len() > 0; index++ {
		l.preimages.Put(step.produced[index][:], reader.ReadBytes())
	}
}

// storePreparedPreimages includes the outputs of export, since a SettleNotice has no states.
func (l *Ledger) storePreparedPreimages(export *preparedMessage) {
	e, outputs := &l.preimageEncoder, export.outputs
	e.beginStatement()
	for index := 0; l.rulesVersion >= rulesVersion3 && index < len(export.Steps); index++ {
		step := &export.Steps[index]
		if !step.States[0].Backing.Contains(l.id) {
			continue
		}
		l.preimages.Put(step.Produced[0][:], l.encodeTransitRecord(export, step))
		// An Export with an invalid item is not prepared.
		e.outputs, _ = receipt.ApplyDecodedItem(e.outputs[:0], export.OrderID, &export.Order.Header, step.Position.Item, step.Item, step.States)
		for _, state := range e.outputs {
			if state.Backing.Contains(l.id) {
				l.preimages.Put((*preparedOutput)(outputs).getDigest()[:], e.encodeRecord(&reclaim.Preimage{State: state}))
				outputs = outputs[len(preparedOutput{}):]
			}
		}
	}
}

// maybeDeletePreimage takes an output of a prepared Settle that will not be applied. A relay may have registered it.
func (l *Ledger) maybeDeletePreimage(digest *receipt.Digest) {
	if !hasKey(l.registry, digest[:]) {
		l.preimages.Delete(digest[:])
	}
}
