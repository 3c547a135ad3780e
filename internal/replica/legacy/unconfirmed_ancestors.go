package legacy

import (
	"bytes"
	"encoding/binary"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// A fast order can settle while an issuer lacks the statements that have produced its inputs. If their author is then retired,
// the order stays settled only if another archive has them. So from rulesVersion3 on, until the issuers confirm:
//   - a ledger keeps the Exports of its local orders in ancestors, and sends them ahead of a fast order that depends on them;
//   - a ledger keeps the archive pin of an unconfirmed receipt that it has exported in exportedPins.
const (
	originSize = len(receipt.Origin{})
	// These limits bound the work that one order can cause.
	maxAncestorBytes   = 1 << 20
	maxAncestorLookups = 4 * receipt.MaxInputs
)

// ancestor is what has produced the states with one origin: a local order, or a refusal.
type ancestor struct {
	pendingIssuers label.Set
	// copies has at most one element for each destination.
	copies []ancestorCopy
	// ownTransits holds the starts of this source's transit digests if the order has other sources too.
	ownTransits []byte
	// parents holds the concatenated origins of the ancestors that this one depends on.
	parents []byte
	// export is empty for a refusal.
	export []byte
}

// loadAncestor returns a value that is valid until the next write to the table, or the zero value.
func (l *Ledger) loadAncestor(origin receipt.Origin) (loaded ancestor) {
	if value, found := l.ancestors.Get(origin[:]); found {
		loaded.pendingIssuers, value = cutSet(value)
		reader := codec.NewReader(value)
		loaded.copies = make([]ancestorCopy, reader.ReadUvarint())
		for index := range loaded.copies {
			loaded.copies[index].decode(&reader)
		}
		loaded.ownTransits, loaded.parents = reader.ReadBytes(), reader.ReadBytes()
		loaded.export = value[reader.Offset():]
	}
	return loaded
}

func (l *Ledger) putAncestor(origin receipt.Origin, stored *ancestor) {
	value := codec.AppendCount(stored.pendingIssuers.AppendTo(l.valueBuffer[:0]), len(stored.copies))
	for index := range stored.copies {
		value = stored.copies[index].appendTo(value)
	}
	value = codec.AppendBytes(codec.AppendBytes(value, stored.ownTransits), stored.parents)
	l.valueBuffer = append(value, stored.export...)
	l.ancestors.Put(origin[:], l.valueBuffer)
}

func cutSet(value []byte) (set label.Set, rest []byte) {
	end, err := set.DecodeAt(value, 0)
	checkStoredValue("ledger set", err)
	return set, value[end:]
}

// selectConfirmingIssuers returns those of issuers whose Confirm a record can await.
func (l *Ledger) selectConfirmingIssuers(issuers label.Set) label.Set {
	if l.rulesVersion < rulesVersion3 {
		return label.Set{}
	}
	issuers.Remove(l.id)
	return issuers.Subtract(l.retired)
}

func (l *Ledger) maybeAppendParent(parents []byte, origin receipt.Origin) []byte {
	if hasKey(l.ancestors, origin[:]) && !bytes.HasSuffix(parents, origin[:]) {
		return append(parents, origin[:]...)
	}
	return parents
}

// maybeKeepLocalExport takes this ledger's Export, without labels, and its inputs.
func (l *Ledger) maybeKeepLocalExport(export *message.Message, inputs []record, issuers label.Set) {
	kept := ancestor{pendingIssuers: l.selectConfirmingIssuers(issuers)}
	if export.Order.Header.Destination != l.id || kept.pendingIssuers.IsEmpty() {
		return
	}
	hasOtherSources := len(inputs) < export.Order.InputCount()
	for index := range inputs {
		kept.parents = l.maybeAppendParent(kept.parents, inputs[index].state.Origin)
		if hasOtherSources {
			transit := receipt.TransitDigest(inputs[index].state.Digest(), export.OrderID, inputs[index].outgoing.position)
			kept.ownTransits = append(kept.ownTransits, transit[:originSize]...)
		}
	}
	l.encodeBuffer = export.AppendWithEncodedOrder(l.encodeBuffer[:0], l.export.encodedOrder)
	kept.export = l.encodeBuffer
	l.putAncestor(export.OrderID.Origin(), &kept)
}

// maybeKeepRefusal links a restored record to the ancestors of the state that orderID had exported.
func (l *Ledger) maybeKeepRefusal(restored *record, orderID receipt.OrderID, exportedOrigin receipt.Origin) {
	kept := ancestor{pendingIssuers: l.selectConfirmingIssuers(restored.pendingIssuers)}
	kept.parents = l.maybeAppendParent(l.maybeAppendParent(nil, exportedOrigin), orderID.Origin())
	if len(kept.parents) > 0 && !kept.pendingIssuers.IsEmpty() {
		l.putAncestor(restored.state.Origin, &kept)
	}
}

// sendAncestors precedes the Export of inputs. If there are too many for an order that would not await its issuers,
// it returns the issuers that must first confirm some.
func (l *Ledger) sendAncestors(orderID *receipt.OrderID, header *receipt.OrderHeader, inputs []record) (laggingIssuers label.Set) {
	if l.ancestors.Len() == 0 || header.Mode != receipt.ModeFast || header.Destination == l.id {
		return label.Set{}
	}
	awaitsIssuers := l.needsConfirmation(header.Mode, l.id, header.Destination)
	unsent, laggingIssuers := l.listUnsentAncestors(header.Destination, inputs, awaitsIssuers)
	if len(unsent) > 0 {
		l.sendAncestorCopies(unsent, orderID, header.Destination, inputs)
	}
	if awaitsIssuers {
		return label.Set{}
	}
	return laggingIssuers
}

func (l *Ledger) listUnsentAncestors(destination label.LedgerID, inputs []record, awaitsIssuers bool) (unsent []receipt.Origin, laggingIssuers label.Set) {
	var issuers label.Set
	var queue []byte
	for index := range inputs {
		issuers, queue = issuers.Union(inputs[index].state.Backing.Issuers()), l.maybeAppendParent(queue, inputs[index].state.Origin)
	}
	issuers.Remove(destination)
	isVisited := map[receipt.Origin]bool{}
	for offset, byteCount := 0, 0; offset < len(queue); offset += originSize {
		origin := receipt.Origin(queue[offset:])
		found := l.loadAncestor(origin)
		l.chargeWork(originSize)
		pendingIssuers := found.pendingIssuers.Intersect(issuers)
		if isVisited[origin] || pendingIssuers.IsEmpty() {
			continue
		}
		laggingIssuers = laggingIssuers.Union(pendingIssuers)
		isVisited[origin], queue = true, append(queue, found.parents...)
		if len(found.export) > 0 && !l.isCopyPinned(found.ensureCopy(destination), pendingIssuers, awaitsIssuers) {
			unsent, byteCount = append(unsent, origin), byteCount+len(found.export)
		}
		if byteCount > maxAncestorBytes || len(queue) > maxAncestorLookups*originSize {
			return nil, laggingIssuers
		}
	}
	return unsent, label.Set{}
}

// keepInputPins takes the inputs of an order that is being exported.
func (l *Ledger) keepInputPins(inputs []record) {
	for index := range inputs {
		input := &inputs[index]
		issuers, key := l.selectConfirmingIssuers(input.pendingIssuers), input.transit[:originSize]
		if issuers.IsEmpty() {
			continue
		}
		height := binary.BigEndian.AppendUint64(make([]byte, 0, heightSize), input.pinnedHeight)
		if value, found := l.exportedPins.Get(key); found { // The outputs of a split share their transit digest.
			var previous label.Set
			previous, height = cutSet(value)
			issuers = issuers.Union(previous)
		} else {
			l.pinHeight(input.pinnedHeight)
		}
		l.valueBuffer = append(issuers.AppendTo(l.valueBuffer[:0]), height...)
		l.exportedPins.Put(key, l.valueBuffer)
	}
}

// confirmAncestors applies a Confirm to both tables. The origin of a restored state is the start of its transit digest.
func (l *Ledger) confirmAncestors(confirm *preparedMessage) {
	origin := confirm.OrderID.Origin()
	// The Confirm of another source's input does not show that the issuer has this ledger's Export.
	if ownTransits := l.loadAncestor(origin).ownTransits; len(ownTransits) == 0 || bytes.Contains(ownTransits, confirm.Transit[:originSize]) {
		l.removePendingIssuer(l.ancestors, origin[:], confirm.Author)
	}
	l.removePendingIssuer(l.ancestors, confirm.Transit[:originSize], confirm.Author)
	l.removePendingIssuer(l.exportedPins, confirm.Transit[:originSize], confirm.Author)
}

// removeRetiredIssuer ends all waits for the Confirms of issuer in both tables.
func (l *Ledger) removeRetiredIssuer(issuer label.LedgerID) {
	awaitsIssuer := func(value []byte) bool {
		pendingIssuers, _ := cutSet(value)
		return pendingIssuers.Contains(issuer)
	}
	for _, source := range []*table.Table{l.ancestors, l.exportedPins} {
		for _, key := range selectKeys(source, awaitsIssuer) {
			l.removePendingIssuer(source, key, issuer)
		}
	}
}

// removePendingIssuer deletes the record under key once it awaits no issuer.
func (l *Ledger) removePendingIssuer(source *table.Table, key []byte, issuer label.LedgerID) {
	value, found := source.Get(key)
	if !found {
		return
	}
	switch pendingIssuers, rest := cutSet(value); {
	case pendingIssuers == label.NewSet(issuer):
		if source == l.exportedPins {
			l.unpinHeight(binary.BigEndian.Uint64(rest))
		}
		source.Delete(key)
	case pendingIssuers.Contains(issuer):
		pendingIssuers.Remove(issuer)
		l.valueBuffer = append(pendingIssuers.AppendTo(l.valueBuffer[:0]), rest...)
		source.Put(key, l.valueBuffer)
	}
}
