package issuer

import (
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// AppendEntryView appends the registry's entry of id as a message.ReceiptView without a label, if there is one.
// Its status is StatusActive while the state rests at its controller. Otherwise it is StatusOutgoing, without a destination.
func (r *Registry) AppendEntryView(buffer []byte, id receipt.ID) (_ []byte, isFound bool) {
	var loaded entry
	if !r.loadEntry(&id, &loaded) {
		return buffer, false
	}
	view := message.ReceiptView{Status: message.StatusOutgoing, State: loaded.state, Confirmed: true}
	if loaded.phase == entryResting {
		view.Status = message.StatusActive
	}
	return view.AppendTo(buffer), true
}
