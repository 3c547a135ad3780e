package display

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/termsform"
	"github.com/tevora-clearing/tessera/internal/common/quote"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// Event is the JSON form of an event of a history or a feed.
type Event struct {
	// Type is the kind in lower case, such as "settled".
	Type        string          `json:"type"`
	Description string          `json:"description"`
	Ledger      label.LedgerID  `json:"ledger"`
	Height      uint64          `json:"height"`
	Time        time.Time       `json:"time"`
	OrderID     receipt.OrderID `json:"order_id,omitzero"`
	// Reference is nil if the reader may not see the order, or its ledger did not supply it.
	Reference *string `json:"reference,omitzero"`
	// Inputs are the states that the event consumed or refers to, and Receipts those that it produced.
	Inputs      []Input                 `json:"inputs,omitempty"`
	Receipts    []Receipt               `json:"receipts,omitempty"`
	Destination *label.LedgerID         `json:"destination,omitempty"`
	Reason      string                  `json:"reason,omitempty"`
	Warrant     *message.WarrantDetails `json:"warrant,omitempty"`
	// RetiredLedger is the subject of a "retired" event.
	RetiredLedger *label.LedgerID `json:"retired_ledger,omitempty"`
	// An endorsement dropped Dropped from the label, relying on ConfirmedBy.
	Dropped     label.Set `json:"dropped,omitzero"`
	ConfirmedBy label.Set `json:"confirmed_by,omitzero"`
	// Adopted holds the ledgers whose earlier endorsements a settlement took over.
	Adopted    label.Set `json:"adopted,omitzero"`
	TaintedBy  label.Set `json:"tainted_by,omitzero"`
	DisputedBy label.Set `json:"disputed_by,omitzero"`
}

// Input identifies one state of a receipt and its controller.
type Input struct {
	ID      receipt.ID     `json:"id"`
	Version uint64         `json:"version"`
	Ledger  label.LedgerID `json:"ledger"`
}

// History is the JSON form of a history.
type History struct {
	Events             []Event   `json:"events"`
	PrunedLedgers      label.Set `json:"pruned_ledgers"`
	UnavailableLedgers label.Set `json:"unavailable_ledgers"`
	RetiredLedgers     label.Set `json:"retired_ledgers,omitzero"`
	Truncated          bool      `json:"truncated"`
	// ControllerUnverified is that of the Receipt at which the history starts.
	ControllerUnverified bool `json:"controller_unverified,omitempty"`
	// RetiredSteps holds the transfers, merges and splits at RetiredLedgers.
	RetiredSteps []api.RetiredStep `json:"retired_steps,omitempty"`
	// Shares is that of the Receipt at which the history starts.
	Shares []client.RetiredShare `json:"shares,omitempty"`
}

// NewHistory returns the JSON form of the history of found.
func NewHistory(manifest *proof.Manifest, history *client.History, found *client.Receipt) History {
	return History{
		Events: NewEvents(manifest, history.Events), PrunedLedgers: history.Pruned, RetiredLedgers: history.Retired, RetiredSteps: history.RetiredSteps,
		UnavailableLedgers: history.Unavailable, Truncated: history.IsTruncated, ControllerUnverified: found.IsControllerUnverified, Shares: found.Shares,
	}
}

// NewEvents returns the JSON forms of events. The result is never nil.
func NewEvents(manifest *proof.Manifest, events []client.Event) []Event {
	results := make([]Event, len(events))
	for index := range events {
		results[index] = newEvent(manifest, &events[index])
	}
	return results
}

func newEvent(manifest *proof.Manifest, source *client.Event) Event {
	details := &source.Details
	event := Event{
		Type: strings.ToLower(details.Kind.String()), Ledger: source.Ledger, Height: source.Height, Time: source.Time.Time(),
		OrderID: details.ID, Reference: source.Reference, Receipts: NewReceipts(manifest, ListPointers(details.Receipts)), Reason: details.Reason.Describe(),
	}
	for _, input := range details.Inputs {
		event.Inputs = append(event.Inputs, Input{ID: input.ID, Version: input.Version, Ledger: input.Source})
	}
	for _, version := range details.Versions {
		event.Inputs = append(event.Inputs, Input{ID: version.ID, Version: version.Version, Ledger: source.Ledger})
	}
	switch kind := details.Kind; {
	case kind == message.EventIssued && len(details.Warrants) > 0:
		event.Warrant = &details.Warrants[0]
		event.Description = fmt.Sprintf("%s for warrant %s",
			manifest.DescribeQuantity(event.Receipts[0].Kind, event.Receipts[0].Quantity), quote.FormatText(event.Warrant.Number))
	case kind == message.EventSettled && len(event.Inputs) > 0 && len(event.Receipts) > 0:
		event.Adopted = details.Ledgers
		event.Description = describeSettlement(manifest, &event) + describeTermsChange(details)
	case kind == message.EventReclaimed && len(event.Inputs) > 0 && len(event.Receipts) > 0:
		event.Dropped, event.ConfirmedBy = details.Ledgers, label.NewSet(source.Ledger)
		event.Description = fmt.Sprintf("%s of %v, stranded by a retirement, became %v",
			manifest.FormatQuantity(event.Receipts[0].Kind, event.Receipts[0].Quantity), event.Inputs[0].ID, event.Receipts[0].ID)
	case kind == message.EventStranded && len(event.Receipts) > 0:
		event.Description = fmt.Sprintf("%s with several issuers, which each replace only their own metal",
			manifest.DescribeQuantity(event.Receipts[0].Kind, event.Receipts[0].Quantity))
	case kind == message.EventRetired:
		event.RetiredLedger = &details.Ledger
		event.Description = describeRetirement(manifest, &event)
	case kind == message.EventExported:
		event.Destination = &details.Ledger
		event.Description = "to " + manifest.DescribeLedger(details.Ledger)
	case kind == message.EventRestored:
		event.Destination = &details.Ledger
		event.Description = fmt.Sprintf("%s refused the order: %v", manifest.DescribeLedger(details.Ledger), details.Reason)
	case kind == message.EventEndorsed:
		event.Dropped, event.ConfirmedBy = details.Ledgers, details.ConfirmedBy
		event.Description = fmt.Sprintf("dropped %s, relying on the confirmation of %s",
			DescribeLedgers(manifest, event.Dropped), DescribeLedgers(manifest, event.ConfirmedBy))
	case kind == message.EventDisputed:
		event.DisputedBy = label.NewSet(details.Ledger)
		event.Description = "by the issuer " + manifest.DescribeLedger(details.Ledger)
	case kind == message.EventRedeemed && len(details.Receipts) > 0 && details.Receipts[0].HasState():
		event.Description = fmt.Sprintf("%s, retired at its issuer", manifest.DescribeQuantity(event.Receipts[0].Kind, event.Receipts[0].Quantity))
	case kind == message.EventRedeemed:
		event.Description = "retired at its issuer, whose archive no longer has the kind and the quantity"
	default:
		event.Description = event.Reason
	}
	return event
}

// describeTermsChange describes the terms of a settlement's outputs, and says if it has cleared a lock.
func describeTermsChange(settled *message.Event) string {
	terms := settled.Receipts[0].State.Terms
	phrases := termsform.NewTerms(terms).Describe(termsform.FormatAddress)
	if !terms.HasLock() && slices.ContainsFunc(settled.Inputs, func(input message.SettledInput) bool { return input.HolderPrefix != [12]byte{} }) {
		phrases = append(phrases, "ends a lock")
	}
	return strings.Join(append([]string{""}, phrases...), "; ")
}

func describeRetirement(manifest *proof.Manifest, event *Event) string {
	name := manifest.DescribeLedger(*event.RetiredLedger)
	if len(event.Inputs) > 0 {
		return "ended at " + name + ", which is retired; a later event returns the metal if it is still the owner's"
	}
	return name + " is retired, which ends every receipt at it or exported to it; later events return the owner's metal, except what it issued"
}

func describeSettlement(manifest *proof.Manifest, event *Event) string {
	var sources label.Set
	for _, input := range event.Inputs {
		sources.Add(input.Ledger)
	}
	switch {
	case len(event.Inputs) > 1:
		return fmt.Sprintf("merge of %d receipts into %s, from %s",
			len(event.Inputs), manifest.FormatQuantity(event.Receipts[0].Kind, event.Receipts[0].Quantity), DescribeLedgers(manifest, sources))
	case event.Inputs[0].ID != event.Receipts[0].ID:
		return fmt.Sprintf("split into %d receipts", len(event.Receipts))
	}
	return "transfer from " + DescribeLedgers(manifest, sources)
}
