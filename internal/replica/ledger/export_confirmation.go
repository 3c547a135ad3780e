package ledger

import (
	"encoding/binary"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// inputGroup stands for the inputs of an order that are from one source and carry one issuer's
// backing. The order ID commits to their states, and an issuer applies the Export of each at
// most once. So a ConfirmExport with the right count confirms all of them.
type inputGroup struct {
	source, issuer label.LedgerID
	inputCount     uint16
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
	if isApplied || hasKey(l.orderDecisions, orderID[:]) {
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
