package ledger

import (
	"bytes"
	"encoding/binary"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// inputGroup stands for the inputs of an order that are from one source and carry one issuer's
// backing. The order ID commits to their states, and an issuer applies the Export of each at
// most once. So a ConfirmExport with the right count confirms all of them.
type inputGroup struct {
	source, issuer label.LedgerID
	inputCount     uint16
}

func (g inputGroup) makeConfirmExport(orderID *receipt.OrderID) *message.Message {
	return &message.Message{Kind: message.KindConfirmExport, OrderID: *orderID, Source: g.source, InputCount: int(g.inputCount)}
}

// makeEarlyConfirmKey returns the key of a ConfirmExport. Its value names the issuer.
func (g inputGroup) makeEarlyConfirmKey(orderID *receipt.OrderID) *earlyConfirmKey {
	key := &earlyConfirmKey{orderIDSize: byte(g.source)}
	copy(key[:], orderID[:])
	binary.BigEndian.PutUint16(key[orderIDSize+1:], g.inputCount)
	return key
}

// handleConfirmExport ignores a message about a decided order. If that order has settled
// unconfirmed, the issuer answers its Settle with Confirms.
func (l *Ledger) handleConfirmExport(orderID *receipt.OrderID, group inputGroup) {
	if l.rulesVersion < rulesVersion2 || l.block.Time > orderID.Deadline() {
		return
	}
	isApplied := l.maybeConfirmPendingOrder(orderID, group)
	if isApplied || l.orderDecisions.hasDecision(orderID) {
		return
	}
	isNew := l.putEarlyConfirm(group.makeEarlyConfirmKey(orderID), group.issuer)
	if isNew {
		l.countConfirmations(*orderID, uint32(group.inputCount))
	}
}

func (l *Ledger) hasConfirmExport(orderID *receipt.OrderID, group inputGroup) bool {
	return l.rulesVersion >= rulesVersion2 && group.issuer != l.id && l.getEarlyConfirms(group.makeEarlyConfirmKey(orderID)).Contains(group.issuer)
}

// peekConfirmExport returns the source if it is the only issuer, and its ConfirmExport is the next
// message. The order can then settle without becoming pending.
func (l *Ledger) peekConfirmExport(orderID *receipt.OrderID, groups []inputGroup) (confirmedBy label.Set) {
	group := groups[0]
	if l.rulesVersion < rulesVersion2 || len(groups) > 1 || group.issuer != group.source || group.source == l.id || len(l.laterMessages) == 0 {
		return confirmedBy
	}
	l.encodeBuffer = group.makeConfirmExport(orderID).AppendTo(l.encodeBuffer[:0])
	if bytes.Equal(l.laterMessages[0], l.encodeBuffer) {
		confirmedBy.Add(group.issuer)
	}
	return confirmedBy
}

// collectConfirmedGroups sets s.confirmedBySource and s.unpreparedIssuers. The ledgers
// in confirmedBy are known to have confirmed all their groups.
func (l *Ledger) collectConfirmedGroups(s *settlement, confirmedBy label.Set) {
	s.unpreparedIssuers = label.Set{}
	for _, group := range s.groups {
		s.confirmedBySource[group.source] = label.Set{}
	}
	for _, group := range s.groups {
		if confirmedBy.Contains(group.issuer) || l.hasConfirmExport(&s.orderID, group) {
			s.confirmedBySource[group.source].Add(group.issuer)
		} else if group.issuer != l.id {
			s.unpreparedIssuers.Add(group.issuer)
		}
	}
}
