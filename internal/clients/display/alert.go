package display

import (
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/proof"
)

// NewAlertEvent returns alert as an event of a feed. It is in no block, so it has height 0.
func NewAlertEvent(manifest *proof.Manifest, alert *client.Alert, noticedAt time.Time) Event {
	state := &alert.Receipt.State
	event := Event{
		Type: "tainted", Description: "by " + DescribeLedgers(manifest, alert.TaintedBy), Ledger: state.Controller, Time: noticedAt.UTC(),
		Inputs: []Input{{ID: state.ID, Version: state.Version, Ledger: state.Controller}}, Receipts: []Receipt{NewReceipt(manifest, alert.Receipt)},
		TaintedBy: alert.TaintedBy, DisputedBy: alert.DisputedBy,
	}
	if alert.TaintedBy.IsEmpty() {
		event.Type, event.Description = "disputed", "an auditor's challenge has no answer from "+DescribeLedgers(manifest, alert.DisputedBy.Subtract(alert.AnsweredBy))
		if alert.AnsweredBy == alert.DisputedBy {
			event.Description = "the dispute has ended: an auditor's challenge had a late answer from " + DescribeLedgers(manifest, alert.AnsweredBy)
		}
	}
	return event
}
