package issuer

import (
	"bytes"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/indexkey"
	"github.com/tevora-clearing/tessera/internal/common/preimage"
	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/block"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// The registry of rules versions 0 to 3 was a set of digests, and the headers of their orders name no issuers. The
// statements of those orders still apply to that set, one item at a time. A digest becomes an entry once its state is known.

// earlierTables is empty in a ledger that was created with later rules.
type earlierTables struct {
	digests *table.Table // unconsumed state, transit or returned digest
	// preimages maps such a digest to its producer, its holder, and a length-prefixed form and state.
	preimages *table.Table
	// preparedSettles maps an order ID to its destination, whether its transit digests are in digests, and its preparedOutputs.
	preparedSettles *table.Table
}

func declareEarlierTables(store *table.Store, limits state.Limits) earlierTables {
	return earlierTables{
		digests:         store.NewTable("registry", state.DigestSize, 0),
		preimages:       store.NewBlobTable("preimages", state.DigestSize).SpillAbove(limits.OrderBytes),
		preparedSettles: store.NewBlobTable("prepared_settles", state.OrderIDSize).SpillAbove(limits.ParkedBytes),
	}
}

type digestForm byte

const (
	formState digestForm = iota
	formTransit
	formReturned
)

// digestPreimage is a value of earlierTables.preimages.
type digestPreimage struct {
	producer, holder label.LedgerID
	form             digestForm
	state            receipt.State
}

func (p *digestPreimage) encode() []byte {
	return codec.AppendBytes([]byte{byte(p.producer), byte(p.holder)}, p.state.AppendTo([]byte{byte(p.form)}))
}

func decodePreimage(value []byte) *digestPreimage {
	reader := codec.NewReaderAt(value, 2)
	body := reader.ReadBytes()
	state.CheckStoredValue("preimage", reader.Err())
	decoded := &digestPreimage{producer: label.LedgerID(value[0]), holder: label.LedgerID(value[1]), form: digestForm(body[0])}
	_, err := decoded.state.DecodeAt(body, 1)
	state.CheckStoredValue("preimage", err)
	return decoded
}

// completeEarlierStep sets the preimage of each digest that r.step produces.
func (r *Rules) completeEarlierStep(statement *block.Message, source *transition.Step) {
	s := &r.step
	form := map[message.Kind]digestForm{message.KindExport: formTransit, message.KindReturn: formReturned}[s.kind]
	for _, output := range source.Outputs {
		if output.Backing.Contains(r.ID) {
			s.preimages = codec.AppendBytes(s.preimages, (&digestPreimage{s.author, s.holder, form, output}).encode())
		}
	}
	if s.kind == message.KindExport && source.Item.Type == receipt.Split && statement.Order.Header.Mode == receipt.ModeFast {
		s.receiptIDs = s.receiptIDs[:0]
		for index, output := range source.Item.Outputs {
			if output.Backing.Contains(r.ID) {
				s.receiptIDs = append(s.receiptIDs, receipt.DeriveID(s.orderID, receipt.Position{Item: source.Position.Item, Index: index}))
			}
		}
	}
}

func (r *Rules) applyEarlierStep(s *step) bool {
	if r.findMissingDigest(s) != nil {
		return false
	}
	for index := range s.consumed {
		if consumed := &s.consumed[index]; !r.deleteDigest(consumed.digest) {
			r.entries.DeleteRecord(consumed.state.ID[:])
		}
	}
	preimages := codec.NewReader(s.preimages)
	for _, digest := range s.produced {
		value, _ := r.preimages.Get(digest[:])
		if preimages.Len() > 0 { // A step that rules versions 0 to 2 have parked has none, but a StateReport may have supplied it.
			value = preimages.ReadBytes()
		}
		r.registerDigest(digest, value)
	}
	for index := range s.receiptIDs {
		switch s.kind {
		case message.KindExport: // The destination may have settled the order unconfirmed.
			r.notifyHolder(s.holder, message.KindConfirm, &s.orderID, &s.receiptIDs[index], &s.produced[0], false)
		case message.KindRestore:
			r.notifyHolder(s.holder, message.KindConfirm, &s.orderID, &s.receiptIDs[index], &s.consumed[0].digest, true)
		default:
		}
	}
	if !r.Retired.IsEmpty() {
		r.ScheduleRegistryScan()
	}
	return true
}

// registerDigest adds an unconsumed digest. value is its encoded preimage, or nil.
func (r *Rules) registerDigest(digest receipt.Digest, value []byte) {
	if value != nil {
		// Only a digest can satisfy this ledger's own parked Export.
		isAwaitedHere := label.LedgerID(value[1]) == r.ID && r.stepWaiters.HasValues(digest)
		if decoded := decodePreimage(value); decoded.form == formState && !r.hasEntry(&decoded.state.ID) && !isAwaitedHere {
			r.deleteDigest(digest)
			r.registerState(&decoded.state)
			return
		}
		r.preimages.Put(digest[:], bytes.Clone(value))
	}
	r.digests.Put(digest[:], nil)
	r.wakeSteps(digest)
}

func (r *Rules) deleteDigest(digest receipt.Digest) (wasPresent bool) {
	r.preimages.Delete(digest[:])
	return r.digests.Delete(digest[:])
}

// maybeDeleteDigestOf reports whether the encoded state was registered as a digest.
func (r *Rules) maybeDeleteDigestOf(encodedState []byte) bool {
	if r.digests.Len() == 0 {
		return false
	}
	digest := preimage.HashEncodedState(encodedState)
	return state.HasKey(r.digests, digest[:]) && r.deleteDigest(digest)
}

const (
	preparedPrefixSize = 2
	expandedFlagOffset = 1
)

// preparedOutput is the transit digest that a settlement consumes, then an output's digest and ID.
type preparedOutput [2*state.DigestSize + state.IDSize]byte

func (o *preparedOutput) getTransit() receipt.Digest { return receipt.Digest(o[:]) }
func (o *preparedOutput) getDigest() receipt.Digest  { return receipt.Digest(o[state.DigestSize:]) }

// expandPreparedSettle registers the transit digests of a prepared Settle, and returns its outputs. It also confirms
// each one, because a destination that settled without waiting has ignored the confirmation of the whole Export.
func (r *Rules) expandPreparedSettle(orderID *receipt.OrderID) (outputs []*preparedOutput) {
	value, found := r.preparedSettles.Get(orderID[:])
	if !found {
		return nil
	}
	value = bytes.Clone(value)
	for encoded := range slices.Chunk(value[preparedPrefixSize:], len(preparedOutput{})) {
		output := (*preparedOutput)(encoded)
		outputs = append(outputs, output)
		if transit := output.getTransit(); value[expandedFlagOffset] == 0 {
			r.digests.Put(transit[:], nil)
			r.notifyHolder(label.LedgerID(value[0]), message.KindConfirm, orderID, (*receipt.ID)(output[2*state.DigestSize:]), &transit, false)
		}
	}
	value[expandedFlagOffset] = 1
	r.preparedSettles.Put(orderID[:], value)
	return outputs
}

// discardPreparedSettle precedes a Settle or Return on the destination's channel, which no SettleNotice can follow.
func (r *Rules) discardPreparedSettle(orderID *receipt.OrderID) {
	if r.preparedSettles.Len() == 0 {
		return
	}
	for _, output := range r.expandPreparedSettle(orderID) {
		r.deleteUnregisteredPreimage(output.getDigest())
	}
	r.preparedSettles.Delete(orderID[:])
}

func (r *Rules) deleteUnregisteredPreimage(digest receipt.Digest) {
	if !state.HasKey(r.digests, digest[:]) {
		r.preimages.Delete(digest[:])
	}
}

func (r *Rules) applyPreparedSettle(author label.LedgerID, orderID *receipt.OrderID) {
	if value, found := r.preparedSettles.Get(orderID[:]); !found || label.LedgerID(value[0]) != author {
		return
	}
	r.Output.AddIndexKey(indexkey.ForOrder(*orderID))
	var transit receipt.Digest
	var isUnconsumed bool
	for _, output := range r.expandPreparedSettle(orderID) {
		if transit != output.getTransit() { // The outputs of a split are adjacent.
			transit = output.getTransit()
			isUnconsumed = r.deleteDigest(transit)
			r.relayedSteps.Delete(new(makeStepKey(message.KindSettle, transit))[:])
		}
		if digest := output.getDigest(); isUnconsumed {
			value, _ := r.preimages.Get(digest[:])
			r.registerDigest(digest, value)
		} else {
			r.deleteUnregisteredPreimage(digest)
		}
	}
	r.preparedSettles.Delete(orderID[:])
}

// resolveEarlierDigests applies the rules of resolveOrder to the digests that have a preimage.
func (r *Rules) resolveEarlierDigests() {
	for _, key := range state.SelectKeys(r.preparedSettles, func(value []byte) bool {
		return value[expandedFlagOffset] == 0 || r.Retired.Contains(label.LedgerID(value[0]))
	}) {
		r.expandPreparedSettle((*receipt.OrderID)(key))
		if value, _ := r.preparedSettles.Get(key); len(value) > 0 && r.Retired.Contains(label.LedgerID(value[0])) {
			r.discardPreparedSettle((*receipt.OrderID)(key))
		}
	}
	namesRetired := func(value []byte) bool {
		return r.Retired.Contains(label.LedgerID(value[0])) || r.Retired.Contains(label.LedgerID(value[1]))
	}
	for _, key := range state.SelectKeys(r.preimages, namesRetired) {
		if !r.resolveDigest(receipt.Digest(key)) {
			return
		}
	}
	// A destination that never got the Export sends nothing that would discard these.
	for _, key := range state.SelectKeys(r.preparedSettles, r.hasNoTransitLeft) {
		r.discardPreparedSettle((*receipt.OrderID)(key))
	}
}

// hasNoTransitLeft takes an expanded value of preparedSettles.
func (r *Rules) hasNoTransitLeft(value []byte) bool {
	for encoded := range slices.Chunk(value[preparedPrefixSize:], len(preparedOutput{})) {
		if state.HasKey(r.digests, encoded[:state.DigestSize]) {
			return false
		}
	}
	return true
}

// resolveDigest reports whether the budget allows another call.
func (r *Rules) resolveDigest(digest receipt.Digest) bool {
	value, found := r.preimages.Get(digest[:])
	if !found || !state.HasKey(r.digests, digest[:]) {
		return true
	}
	switch known := decodePreimage(value); {
	case r.hasEntry(&known.state.ID):
		return true
	case known.form == formState:
		r.registerDigest(digest, value)
	case known.form == formTransit && r.canPresumeReturn(known.producer, known.holder, label.Set{}):
		r.deleteDigest(digest)
		returned := receipt.ReturnedDigest(digest)
		r.registerDigest(returned, (&digestPreimage{known.holder, known.producer, formReturned, known.state}).encode())
		r.retryReadySteps()
		r.resolveDigest(returned)
	case known.form == formReturned && r.isRestoreImpossible(known.holder, known.producer):
		r.deleteDigest(digest)
		r.putEntry(entryStranded, known.state.AppendTo(nil))
	default:
		return true
	}
	return r.continuesResolution()
}
