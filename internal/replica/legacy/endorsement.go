package legacy

import (
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// activateRecords endorses and stores new ACTIVE records, then emits event with
// their views, followed by their endorsements.
func (l *Ledger) activateRecords(records []record, receivedHeight uint64, event *message.Event) {
	dropped, statesAndLabels := make([]label.Set, 0, 1), make([][]byte, 0, 1)
	l.views = l.views[:0]
	for index := range records {
		records[index].pinnedHeight = receivedHeight
		if !records[index].isConfirmed() {
			l.pinHeight(receivedHeight)
			l.maybeReleaseRecordPin(&records[index])
		}
		dropped = append(dropped, l.maybeEndorseRecord(&records[index]))
		l.appendView(&records[index])
		statesAndLabels = append(statesAndLabels, l.storeRecord(&records[index]))
	}
	event.Receipts = l.views
	l.emitReceipts(event, statesAndLabels)
	for index := range records {
		l.emitEndorsement(&records[index], dropped[index])
	}
}

// maybeEndorseRecord applies the auto policy to holder and returns the ledgers
// that it dropped. The policy never drops a faulty ledger.
func (l *Ledger) maybeEndorseRecord(holder *record) (dropped label.Set) {
	if holder.isOutgoing || !holder.isConfirmed() || l.announced[l.id].policy.ManualEndorsement {
		return label.Set{}
	}
	issuers := holder.state.Backing.Issuers()
	if !l.faulty.IsEmpty() && holder.label.Ledgers().Subtract(issuers).Intersects(l.faulty) {
		return label.Set{}
	}
	return holder.label.Endorse(issuers, l.id)
}

func (l *Ledger) emitEndorsement(holder *record, dropped label.Set) {
	if !dropped.IsEmpty() {
		l.emitEvent(&message.Event{
			Kind: message.EventEndorsed, Ledgers: dropped, ConfirmedBy: holder.state.Backing.Issuers(),
			Versions: []message.ReceiptVersion{{ID: holder.state.ID, Version: holder.state.Version}},
		})
	}
}

// handleEndorse endorses all the receipts that the operator names, or none.
func (l *Ledger) handleEndorse(id receipt.OrderID, receiptIDs []receipt.ID) {
	holder, keys := &l.record, make([]receipt.ID, len(receiptIDs))
	for index, receiptID := range receiptIDs {
		keys[index], _ = l.resolveID(receiptID)
		if !l.loadRecord(keys[index], holder) || holder.isOutgoing {
			l.rejectRequest(id, message.ReasonInputNotActive)
			return
		}
		if !holder.isConfirmed() {
			l.rejectRequest(id, message.ReasonNotConfirmed)
			return
		}
	}
	for _, key := range keys {
		l.loadRecord(key, holder)
		l.emitEndorsement(holder, holder.label.Endorse(holder.state.Backing.Issuers(), l.id))
		l.storeRecord(holder)
	}
	l.completeRequest(&message.Event{Kind: message.EventEndorseResult, ID: id, Receipts: l.readReceipts(receiptIDs)})
}
