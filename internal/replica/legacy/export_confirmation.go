package legacy

import (
	"encoding/binary"

	"github.com/tevora-clearing/tessera/internal/common/wire"
	"github.com/tevora-clearing/tessera/internal/replica/legacy/internal/transition"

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

func (g inputGroup) encodeConfirmExport(orderID *receipt.OrderID) []byte {
	return transition.AppendConfirmExport(nil, orderID, g.source, int(g.inputCount))
}

// makeEarlyConfirmKey returns the key of a ConfirmExport. Its value names the issuer.
func (g inputGroup) makeEarlyConfirmKey(orderID *receipt.OrderID) *earlyConfirmKey {
	key := &earlyConfirmKey{orderIDSize: byte(g.source)}
	copy(key[:], orderID[:])
	binary.BigEndian.PutUint16(key[orderIDSize+1:], g.inputCount)
	return key
}

// exportConfirmation is the content of a ConfirmExport.
type exportConfirmation struct {
	orderID receipt.OrderID
	group   inputGroup
}

// handleConfirmExport postpones a message that no pending order awaits, because its Export may follow in the block.
func (l *Ledger) handleConfirmExport(orderID *receipt.OrderID, group inputGroup) {
	if l.rulesVersion < rulesVersion2 || l.block.Time > orderID.Deadline() {
		return
	}
	isConsumed := l.maybeConsumeConfirmExport(orderID, group)
	if !isConsumed {
		l.postponedConfirms = append(l.postponedConfirms, exportConfirmation{*orderID, group})
	}
}

// maybeConsumeConfirmExport ignores a message about a decided order. If that order has settled
// unconfirmed, the issuer answers its Settle with Confirms.
func (l *Ledger) maybeConsumeConfirmExport(orderID *receipt.OrderID, group inputGroup) bool {
	isApplied := l.maybeConfirmPendingOrder(orderID, group)
	return isApplied || l.orderDecisions.hasDecision(orderID)
}

// applyPostponedConfirms follows the block's batches. It stores the messages that still have no pending order.
func (l *Ledger) applyPostponedConfirms() {
	for index := range l.postponedConfirms {
		orderID, group := &l.postponedConfirms[index].orderID, l.postponedConfirms[index].group
		isConsumed := l.maybeConsumeConfirmExport(orderID, group)
		isNew := !isConsumed && l.putEarlyConfirm(group.makeEarlyConfirmKey(orderID), group.issuer)
		if isNew {
			l.countConfirmations(*orderID, uint32(group.inputCount))
		}
		l.drainLocalWork()
	}
	l.postponedConfirms = l.postponedConfirms[:0]
}

func (l *Ledger) hasConfirmExport(orderID *receipt.OrderID, group inputGroup) bool {
	return l.rulesVersion >= rulesVersion2 && group.issuer != l.id && l.getEarlyConfirms(group.makeEarlyConfirmKey(orderID)).Contains(group.issuer)
}

// blockConfirm is an encoded ConfirmExport in the current block.
type blockConfirm struct {
	issuer  label.LedgerID
	encoded string
}

func collectBlockConfirms(batches []preparedBatch) map[blockConfirm]bool {
	confirms := map[blockConfirm]bool{}
	for _, batch := range batches {
		for _, encoded := range batch.Encoded {
			if wire.PeekKind(encoded) == transition.KindConfirmExport {
				confirms[blockConfirm{batch.Sender, string(encoded)}] = true
			}
		}
	}
	return confirms
}

// peekConfirmExports returns the other issuers of groups, which have one source, if the block has the
// ConfirmExport of each. The order can then settle without becoming pending.
func (l *Ledger) peekConfirmExports(orderID *receipt.OrderID, groups []inputGroup) (confirmedBy label.Set) {
	if l.rulesVersion < rulesVersion2 || groups[0].source == l.id {
		return label.Set{}
	}
	for _, group := range groups {
		if group.issuer == l.id {
			continue
		}
		if !l.blockConfirms[blockConfirm{group.issuer, string(group.encodeConfirmExport(orderID))}] || l.retired.Contains(group.issuer) {
			return label.Set{}
		}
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
