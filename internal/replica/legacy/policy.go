package legacy

import (
	"encoding/binary"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// maxScannedWaitingOrders bounds the work that one policy change adds to a block.
const maxScannedWaitingOrders = 4096

// hasChangedPolicy reports whether the manifest no longer gives this ledger's policy.
func (l *Ledger) hasChangedPolicy() bool { return l.announced[l.id].policy.Version > 0 }

// needsConfirmation reports whether an order's destination waits for all issuers
// of an input from source, except for needsLocalConfirmation. Another ledger's policy can be out of date here, so it
// selects only urgency and early rejection; the destination enforces its own.
func (l *Ledger) needsConfirmation(mode receipt.Mode, source, destination label.LedgerID) bool {
	return mode == receipt.ModeConfirmed || (source != destination && l.announced[destination].policy.RequiresConfirmation(source))
}

// handleSetPolicy replaces the policy. The version keeps a delayed or replayed
// request from reverting a later one.
func (l *Ledger) handleSetPolicy(id receipt.OrderID, policy message.Policy) {
	if policy.Version != l.announced[l.id].policy.Version+1 {
		l.rejectRequest(id, message.ReasonStaleVersion)
		return
	}
	l.putAnnouncement(l.id, announcement{l.rulesVersion, policy})
	l.completeRequest(&message.Event{Kind: message.EventPolicyChanged, ID: id, Policy: policy})
	l.sendAnnouncements(l.knownLedgers)
	l.demotePendingOrders(l.block.Time)
	l.queueUnconfirmedOrders(0)
}

// queueUnconfirmedOrders makes the orders that wait for a Confirm ready for evaluation,
// from cursor on, and sets a timer for the rest. A spilled order is evaluated only at
// its last Confirm or its deadline.
func (l *Ledger) queueUnconfirmedOrders(cursor uint64) {
	scannedCount := 0
	next, isDone := l.waitingOrders.Scan(cursor, func(key, value []byte) bool {
		if decodeWaitingOrder(value).missingConfirmCount > 0 {
			l.readyOrders = append(l.readyOrders, receipt.OrderID(key))
		}
		scannedCount++
		return scannedCount < maxScannedWaitingOrders
	})
	if !isDone {
		l.deadlines.addTimer(l.block.Time, timerWaitingOrderScan, binary.BigEndian.AppendUint64(nil, next))
	}
}
