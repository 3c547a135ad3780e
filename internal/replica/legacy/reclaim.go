package legacy

import (
	"github.com/tevora-clearing/tessera/internal/replica/legacy/internal/reclaim"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// preparedPreimage is one entry of a Reclaim request.
type preparedPreimage struct {
	reclaim.Preimage
	digest      receipt.Digest
	orderID     receipt.OrderID
	replacement receipt.State
}

func (p *preparer) openReclaim(body *requestBody) error {
	preimages, err := reclaim.ParsePreimages(body.Payload)
	if err != nil {
		return err
	}
	body.preimages = make([]preparedPreimage, len(preimages))
	for index, preimage := range preimages {
		digest, orderID := preimage.ComputeDigest(p.genesis.Network)
		body.preimages[index] = preparedPreimage{preimage, digest, orderID, reclaim.DeriveState(&preimage.State, digest, p.id, &body.OperatorSignature)}
	}
	return nil
}

// handleReclaim replaces each stranded digest by a confirmed receipt at this issuer, and skips
// the other preimages. A registered digest proves that its state is valid and has this issuer's backing.
func (l *Ledger) handleReclaim(id receipt.OrderID, preimages []preparedPreimage) {
	seals, created := l.loadSeals(), record{label: label.New(l.id), hasOwnSlot: true}
	// A preimage does not name the receipt's earlier controllers.
	created.label.Removed = l.knownLedgers.Subtract(label.NewSet(l.id))
	event := message.Event{Kind: message.EventReclaimed, ID: id, Ledgers: created.label.Removed}
	l.views = l.views[:0]
	for index := range preimages {
		preimage := &preimages[index]
		if !preimage.IsStranded(seals) || !l.isUnconsumed(preimage.digest, &preimage.orderID) || l.hasAnyRecord(preimage.replacement.ID) {
			continue
		}
		l.discardPreparedSettle(&preimage.orderID)
		l.unregisterDigest(preimage.digest[:])
		l.registry.Put(new(preimage.replacement.Digest())[:], nil)
		created.setState(&preimage.replacement)
		l.storeRecord(&created)
		l.appendView(&created)
		stranded := &preimage.State
		event.Inputs = append(event.Inputs, message.SettledInput{
			ReceiptVersion: message.ReceiptVersion{ID: stranded.ID, Version: stranded.Version},
			OwnerPrefix:    [12]byte(stranded.Owner[:]), Source: stranded.Controller, FirstOutput: len(event.Inputs), OutputCount: 1,
		})
	}
	event.Receipts = l.views
	l.completeRequest(&event)
}

// isUnconsumed is isRegistered, and also finds a transit digest in the prepared Settle of orderID, unless that is nil.
func (l *Ledger) isUnconsumed(digest receipt.Digest, orderID *receipt.OrderID) bool {
	isRegistered := l.isRegistered(digest)
	if isRegistered || orderID == nil {
		return isRegistered
	}
	value, found := l.preparedSettles.Get(orderID[:])
	if !found || value[expandedFlagOffset] != 0 {
		return false
	}
	for output := range preparedOutputs(value[preparedPrefixSize:]).iterateOutputs {
		if *output.getTransit() == digest {
			return true
		}
	}
	return false
}
