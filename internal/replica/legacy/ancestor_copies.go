package legacy

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// ancestorCopy records that destination has been sent an ancestor's Export ahead of the order orderID.
// If that order settles, destination pins the copy until each of issuers has the ancestor.
type ancestorCopy struct {
	destination label.LedgerID
	orderID     receipt.OrderID
	issuers     label.Set
	// returnCount is destination's entry in settingReturnCounts when orderID was exported.
	returnCount int
	// lastHeight is the latest block that has sent a copy, for any order.
	lastHeight uint64
}

func (c *ancestorCopy) appendTo(buffer []byte) []byte {
	buffer = c.issuers.AppendTo(append(append(buffer, byte(c.destination)), c.orderID[:]...))
	return binary.AppendUvarint(codec.AppendCount(buffer, c.returnCount), c.lastHeight)
}

func (c *ancestorCopy) decode(reader *codec.Reader) {
	c.destination = label.LedgerID(reader.ReadUint8())
	reader.ReadInto(c.orderID[:])
	reader.Advance(c.issuers.DecodeAt(reader.Position()))
	c.returnCount, c.lastHeight = int(reader.ReadUvarint()), reader.ReadUvarint()
}

// ensureCopy returns the element of a.copies for destination. A new one covers no issuer.
func (a *ancestor) ensureCopy(destination label.LedgerID) *ancestorCopy {
	index := slices.IndexFunc(a.copies, func(sent ancestorCopy) bool { return sent.destination == destination })
	if index < 0 {
		index, a.copies = len(a.copies), append(a.copies, ancestorCopy{destination: destination})
	}
	return &a.copies[index]
}

// countReturn invalidates all copies at destination, because a refused order pins none.
func (l *Ledger) countReturn(destination label.LedgerID) {
	if l.ancestors.Len() > 0 {
		l.addToLedgerCounter(settingReturnCounts, destination, 1)
	}
}

// coversIssuers reports whether the order of sent is open or settled, and has the backing of all of issuers.
func (l *Ledger) coversIssuers(sent *ancestorCopy, issuers label.Set) bool {
	return issuers.Subtract(sent.issuers).IsEmpty() && sent.returnCount == l.getLedgerCounter(settingReturnCounts, sent.destination)
}

// isCopyPinned reports whether an order with the backing of issuers needs no copy of its own.
// Before rulesVersion3, a destination releases a pin when the receipt leaves. An order that awaits
// its issuers needs a copy only after a policy change, and would repeat it throughout their outage.
func (l *Ledger) isCopyPinned(sent *ancestorCopy, issuers label.Set, awaitsIssuers bool) bool {
	return sent.lastHeight == l.block.Height ||
		l.coversIssuers(sent, issuers) && (awaitsIssuers || !hasKey(l.openExports, sent.orderID[:]) && l.hasAnnouncedRules(sent.destination, rulesVersion3))
}

// sendAncestorCopies sends the Exports under origins ahead of the order of inputs.
func (l *Ledger) sendAncestorCopies(origins []receipt.Origin, orderID *receipt.OrderID, destination label.LedgerID, inputs []record) {
	current := ancestorCopy{destination: destination, orderID: *orderID, issuers: l.knownLedgers, returnCount: l.getLedgerCounter(settingReturnCounts, destination)}
	for index := range inputs {
		// An ancestor may belong to only one of the inputs, so only their common issuers are covered.
		if state := &inputs[index].state; hasKey(l.ancestors, state.Origin[:]) {
			current.issuers = current.issuers.Intersect(state.Backing.Issuers())
		}
	}
	for _, origin := range origins {
		loaded := l.loadAncestor(origin)
		if len(loaded.export) == 0 {
			continue // A spilled record is unreadable, and the block cannot commit.
		}
		l.sendAncestorExport(destination, loaded.export)
		sent := loaded.ensureCopy(destination)
		if !l.coversIssuers(sent, current.issuers) { // Otherwise the earlier order stays, because it settles first.
			*sent = current
		}
		sent.lastHeight = l.block.Height
		l.putAncestor(origin, &loaded)
	}
}

// sendAncestorExport marks the copy for isAncestorCopy. A destination on earlier rules would take the copy
// of an item with its own backing for a second spend, so it gets only the other items.
func (l *Ledger) sendAncestorExport(destination label.LedgerID, encoded []byte) {
	export := l.parseOwnMessage(l.id, encoded)
	defer export.release()
	part := message.Message{Kind: message.KindExport, Signatures: export.Signatures, Labels: []label.Label{label.New(l.id)}}
	var indexes []int
	for index, states := range groupStatesByItem(&export.Message) {
		if len(states) > 0 && (l.hasAnnouncedRules(destination, rulesVersion3) || !collectIssuers(states).Contains(destination)) {
			indexes, part.States = append(indexes, index), append(part.States, states...)
		}
	}
	if len(indexes) > 0 {
		part.Order = (&receipt.ItemSelector{Order: &export.Order.Order}).SelectItems(indexes)
		l.sendMessage(destination, &part, true)
	}
}

// hasCopyMark is true for a local order's Export that has a label. The one that is meant for a registry has none.
func (m *preparedMessage) hasCopyMark() bool {
	return m.Kind == message.KindExport && len(m.Labels) > 0 && m.Order.Header.Destination == m.Author
}

// isAncestorCopy reports whether received is only for the archive.
func (l *Ledger) isAncestorCopy(received *preparedMessage) bool {
	return received.hasCopyMark() && received.Author != l.id && l.rulesVersion >= rulesVersion3
}

// pinAncestorCopy pins the current block until the next one of source arrives. The messages of
// one block can span several deliveries, so the order that needs the copy may arrive later.
func (l *Ledger) pinAncestorCopy(source label.LedgerID) {
	if l.getLedgerCounter(settingCopyHeights, source) == 0 {
		l.addToLedgerCounter(settingCopyHeights, source, int(l.block.Height))
		l.pinHeight(l.block.Height)
	}
}

func (l *Ledger) releaseCopyPin(source label.LedgerID) {
	if height := l.getLedgerCounter(settingCopyHeights, source); height > 0 {
		l.addToLedgerCounter(settingCopyHeights, source, -height)
		l.unpinHeight(uint64(height))
	}
}

// getFirstCopyHeight returns the first height that an Export from source must pin.
func (l *Ledger) getFirstCopyHeight(source label.LedgerID) uint64 {
	return cmp.Or(uint64(l.getLedgerCounter(settingCopyHeights, source)), l.block.Height)
}
