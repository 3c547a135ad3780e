package source

import (
	"github.com/tevora-clearing/tessera/internal/replica/ledger/block"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// HandleConfirm applies an issuer's confirmation to the record that awaits it.
func (r *Rules) HandleConfirm(confirm *block.Message) {
	holder := &r.record
	isFound := r.FindRecord(confirm.ReceiptID, holder, func(candidate *state.Record) bool {
		return candidate.PendingIssuers.Contains(confirm.Author) && candidate.Transit == confirm.Transit
	})
	if !isFound {
		return
	}
	holder.SetPendingIssuers(holder.PendingIssuers.Subtract(label.NewSet(confirm.Author)))
	if holder.IsConfirmed() && !holder.IsOutgoing {
		r.UnpinHeight(holder.PinnedHeight)
	}
	r.MaybeReleaseRecordPin(holder)
	r.EmitEndorsement(holder, r.MaybeEndorseRecord(holder))
	r.StoreRecord(holder)
}

// HandleEndorse endorses all the receipts that the operator names, or none.
func (r *Rules) HandleEndorse(id receipt.OrderID, receiptIDs []receipt.ID) {
	holder, keys := &r.record, make([]receipt.ID, len(receiptIDs))
	for index, receiptID := range receiptIDs {
		keys[index], _ = r.ResolveID(receiptID)
		if !r.LoadRecord(keys[index], holder) || holder.IsOutgoing {
			r.RejectRequest(id, message.ReasonInputNotActive)
			return
		}
		if !holder.IsConfirmed() {
			r.RejectRequest(id, message.ReasonNotConfirmed)
			return
		}
	}
	for _, key := range keys {
		r.LoadRecord(key, holder)
		r.EmitEndorsement(holder, holder.Label.Endorse(holder.State.Backing.Issuers(), r.ID))
		r.StoreRecord(holder)
	}
	r.CompleteRequest(&message.Event{Kind: message.EventEndorseResult, ID: id, Receipts: r.ReadReceipts(receiptIDs)})
}

// HandleRead omits the IDs of open orders, because any client may submit the request.
func (r *Rules) HandleRead(id receipt.OrderID, receiptIDs []receipt.ID) {
	views := r.ReadReceipts(receiptIDs)
	for index := range views {
		views[index].OrderID = receipt.OrderID{}
	}
	r.CompleteRequest(&message.Event{Kind: message.EventReadResult, ID: id, Receipts: views})
}
