package legacy

import (
	"encoding/binary"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// isAwaitedBy reports whether a Confirm or Dispute comes from an issuer whose
// confirmation holder lacks, and names holder's current transit digest.
func (m *preparedMessage) isAwaitedBy(holder *record) bool {
	return holder.pendingIssuers.Contains(m.Author) && holder.transit == m.Transit
}

// handleConfirm applies a Confirm to its receipt. If it overtook the Return or
// Export that it refers to, it is kept for that message.
func (l *Ledger) handleConfirm(confirm *preparedMessage) {
	l.confirmAncestors(confirm)
	holder := &l.record
	isForRecord := l.findRecord(confirm.ReceiptID, holder, func(candidate *record) bool {
		return confirm.isAwaitedBy(candidate) || candidate.isOutgoingUnder(&confirm.OrderID) && confirm.Transit == computeReturnedDigest(candidate)
	})
	switch {
	case isForRecord && confirm.isAwaitedBy(holder):
		l.confirmRecord(holder, confirm.Author)
		l.storeRecord(holder)
	case isForRecord:
		holder.outgoing.returnConfirmedBy.Add(confirm.Author)
		l.storeRecord(holder)
	case l.block.Time <= confirm.OrderID.Deadline() && !l.orderDecisions.hasDecision(&confirm.OrderID):
		l.storeEarlyConfirm(confirm)
	}
}

// confirmRecord applies an issuer's awaited confirmation to holder, which the caller stores.
func (l *Ledger) confirmRecord(holder *record, issuer label.LedgerID) {
	holder.setPendingIssuers(holder.pendingIssuers.Subtract(label.NewSet(issuer)))
	if holder.isConfirmed() && !holder.isOutgoing {
		l.unpinHeight(holder.pinnedHeight)
	}
	l.maybeReleaseRecordPin(holder)
	l.emitEndorsement(holder, l.maybeEndorseRecord(holder))
}

func computeReturnedDigest(exported *record) receipt.Digest {
	return receipt.ReturnedDigest(receipt.TransitDigest(exported.state.Digest(), exported.outgoing.orderID, exported.outgoing.position))
}

// earlyConfirmKey is an order's deadline, followed by what an issuer has confirmed. With the
// deadline, a Confirm under a false order ID cannot have another issuer's Confirm pruned early.
type earlyConfirmKey [timeSize + digestSize]byte

func makeEarlyConfirmKey(orderID *receipt.OrderID, transit *receipt.Digest) *earlyConfirmKey {
	key := new(earlyConfirmKey)
	copy(key[copy(key[:], orderID[:timeSize]):], transit[:])
	return key
}

func (l *Ledger) getEarlyConfirms(key *earlyConfirmKey) label.Set {
	value, _ := l.earlyConfirms.Get(key[:])
	return decodeSet(value)
}

func (l *Ledger) hasEarlyConfirm(orderID *receipt.OrderID, transits []inputTransit) bool {
	for index := range transits {
		if hasKey(l.earlyConfirms, makeEarlyConfirmKey(orderID, &transits[index].digest)[:]) {
			return true
		}
	}
	return false
}

func (l *Ledger) storeEarlyConfirm(confirm *preparedMessage) {
	isNew := l.putEarlyConfirm(makeEarlyConfirmKey(&confirm.OrderID, &confirm.Transit), confirm.Author)
	if isNew {
		l.countConfirmations(confirm.OrderID, 1)
	}
}

func (l *Ledger) putEarlyConfirm(key *earlyConfirmKey, issuer label.LedgerID) (isNew bool) {
	confirmedBy := l.getEarlyConfirms(key)
	if confirmedBy.Contains(issuer) {
		return false
	}
	if confirmedBy.IsEmpty() {
		l.retention.addTimer(receipt.Timestamp(binary.BigEndian.Uint64(key[:])), timerEarlyConfirm, key[:])
	}
	confirmedBy.Add(issuer)
	l.valueBuffer = confirmedBy.AppendTo(l.valueBuffer[:0])
	l.earlyConfirms.Put(key[:], l.valueBuffer)
	return true
}

// missingConfirmation is one issuer's confirmation of one input, which is in group. The zero value is none.
type missingConfirmation struct {
	transit receipt.Digest
	group   inputGroup
}

func (l *Ledger) isStillMissing(orderID *receipt.OrderID, missing *missingConfirmation) bool {
	switch {
	case missing.group.inputCount == 0:
		return false
	case missing.group.issuer == l.id:
		return !l.isRegistered(missing.transit)
	}
	return !l.getEarlyConfirms(makeEarlyConfirmKey(orderID, &missing.transit)).Contains(missing.group.issuer) && !l.hasConfirmExport(orderID, missing.group)
}

// countConfirmations makes a waiting order ready once it may have all the
// confirmations that it needs. The evaluation checks them. The count alone is not enough,
// because Confirms of unrelated digests cost their sender far less than an evaluation.
func (l *Ledger) countConfirmations(orderID receipt.OrderID, count uint32) {
	waiting, _ := l.loadWaitingOrder(orderID)
	switch {
	case waiting.missingConfirmCount == 0:
	case waiting.missingConfirmCount <= count && !l.isStillMissing(&orderID, &waiting.lastMissing):
		l.readyOrders = append(l.readyOrders, orderID)
	default:
		waiting.missingConfirmCount -= min(count, waiting.missingConfirmCount-1)
		l.putWaitingOrder(orderID, &waiting)
	}
}

func (l *Ledger) handleDispute(dispute *preparedMessage) {
	holder := &l.record
	// The receipt may have been transferred since. The issuer's Confirm of its current version clears the dispute.
	mayHaveSettled := l.block.Time > dispute.OrderID.Deadline() || l.orderDecisions.getDecision(&dispute.OrderID).state == decisionSettled
	mayBeSuccessor := func(candidate *record) bool {
		return mayHaveSettled && candidate.pendingIssuers.Contains(dispute.Author)
	}
	isFound := l.findRecord(dispute.ReceiptID, holder, dispute.isAwaitedBy) ||
		l.rulesVersion >= rulesVersion3 && l.findRecord(dispute.ReceiptID, holder, mayBeSuccessor)
	if !isFound || holder.isOutgoing {
		l.recordMissedDispute(dispute.Author, &dispute.Transit)
	}
	if !isFound || holder.label.DisputedBy.Contains(dispute.Author) {
		return
	}
	holder.label.DisputedBy.Add(dispute.Author)
	l.storeRecord(holder)
	l.emitEvent(&message.Event{
		Kind: message.EventDisputed, Ledger: dispute.Author,
		Versions: []message.ReceiptVersion{{ID: holder.state.ID, Version: holder.state.Version}},
	})
	if l.rulesVersion >= rulesVersion2 {
		disputed := message.ReceiptView{Status: message.StatusActive, State: holder.state, Label: holder.label}
		l.emitEvent(&message.Event{Kind: message.EventDisputeNotice, Ledger: dispute.Author, Receipts: []message.ReceiptView{disputed}})
	}
}
