package soundness

import (
	"math"

	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// CheckMetalIsLive needs a quiescent network in which every other ledger is retired. It checks that
// each honest issuer's registry has only states of ACTIVE receipts, and that they hold all its metal.
func CheckMetalIsLive(honest Ledgers) error {
	for id := range honest.collectIDs().All() {
		issuer, quantity, entryCount := honest[id], uint64(0), 0
		for holderID, holder := range honest {
			holder.ScanReceipts(0, func(view *message.ReceiptView) bool {
				if view.Status == message.StatusActive && view.State.Backing.Contains(id) && issuer.IsRegistered(&view.State) {
					quantity += view.State.SelectShare(id).Backing.Total()
					if holderID != id { // A receipt at its issuer has no entry.
						entryCount++
					}
				}
				return true
			})
		}
		var outstanding uint64
		for _, total := range issuer.ListIssuerTotals() {
			outstanding += total.Issued.Uint64() - total.Redeemed.Uint64()
		}
		if counts := issuer.CountRecords(); quantity != outstanding || entryCount != counts.RegistryEntries || counts.Reservations > 0 {
			return NoMetalLost.Errorf("live receipts hold %d of issuer %d in %d entries, expected %d; it has %+v", quantity, id, entryCount, outstanding, counts.Counts)
		}
	}
	return nil
}

// HasParkedFastOrder needs a quiescent network. It reports whether an issuer keeps the Settle of a fast order parked,
// because its registry lacks the input. A client that asks that issuer for the outcome then gets none.
func (l Ledgers) HasParkedFastOrder(id receipt.OrderID, header *receipt.OrderHeader) bool {
	for issuer := range header.Issuers.Intersect(l.collectIDs()).All() {
		if _, isOpen := l[issuer].FindRegistration(id); isOpen && header.Mode == receipt.ModeFast {
			return true
		}
	}
	return false
}

// CheckRecordsAreReleased needs a network that has been idle since long after the last deadline, and in which every other ledger is
// retired. It checks that nothing of any order remains. If a ledger was lost or has lied, steps may stay parked, and blocks pinned.
func CheckRecordsAreReleased(honest Ledgers, mayHaveParkedSteps bool) error {
	for id := range honest.collectIDs().All() {
		counts := honest[id].CountRecords()
		if counts.OpenExports+counts.WaitingOrders+counts.Decisions+counts.Reservations+counts.KeptSettlements+counts.RelayedSteps > 0 {
			return RecordsReleased.Errorf("ledger %d has %+v", id, counts)
		}
		if height := honest[id].OldestNeededHeight(); !mayHaveParkedSteps && (counts.ParkedSteps > 0 || height != math.MaxUint64) {
			return RecordsReleased.Errorf("ledger %d has %d parked steps, and needs its archive from height %d", id, counts.ParkedSteps, height)
		}
	}
	return nil
}
