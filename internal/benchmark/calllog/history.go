// Package calllog defines the client history: a JSON Lines file of what clients
// sent and what they got back. Histories of one run may be concatenated.
package calllog

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// The values of Record.Type. Each lists the fields that it uses besides the times.
const (
	// TypeIssue has OrderID, Ledger, Outcome and Receipts.
	TypeIssue = "issue"
	// TypeOrder has OrderID, Ledger (the destination), Outcome, Reason and Items.
	TypeOrder = "order"
	// TypeRead has Ledger, Receipts and Final.
	TypeRead = "read"
	// TypeEndorsements has Ledger and Receipts, each with only ID and Removed:
	// the ledgers that Ledger's archive shows as endorsed away for that ID.
	TypeEndorsements = "endorsements"
	// TypeFault has Reason and AffectedLedgers.
	TypeFault = "fault"
)

// The values of Item.Type.
const (
	Transfer = "transfer"
	Merge    = "merge"
	Split    = "split"
	Redeem   = "redeem"
)

// The values of Record.Outcome.
const (
	Saved   = "SAVED"
	Refused = "REFUSED"
	Pending = "PENDING"
	// Shed is a call that failed with client.ErrOverloaded, and so must have had no effect.
	Shed = "SHED"
)

// The values of Receipt.Status.
const (
	Unknown  = "UNKNOWN"
	Active   = "ACTIVE"
	Outgoing = "OUTGOING"
	Moved    = "MOVED"
	Consumed = "CONSUMED"
	Redeemed = "REDEEMED"
)

// ErrInvalidHistory matches every error about a history's format.
var ErrInvalidHistory = errors.New("invalid history")

// Record is one completed call of a client, or one injected fault.
type Record struct {
	Type     string            `json:"type"`
	Start    receipt.Timestamp `json:"start_us"`
	End      receipt.Timestamp `json:"end_us"`
	OrderID  receipt.OrderID   `json:"order_id,omitzero"`
	Ledger   label.LedgerID    `json:"ledger"`
	Outcome  string            `json:"outcome,omitempty"`
	Reason   string            `json:"reason,omitempty"`
	Items    []Item            `json:"items,omitempty"`
	Receipts []Receipt         `json:"receipts,omitempty"`
	// Final marks a read after all orders had finished and the channels had time to drain.
	Final           bool      `json:"final,omitempty"`
	AffectedLedgers label.Set `json:"affected_ledgers,omitzero"`
}

// Item is one requested operation of an order and, if it was saved, its outputs.
type Item struct {
	Type   string  `json:"type"`
	Inputs []Input `json:"inputs"`
	// Owners holds the requested owner of each output.
	Owners []receipt.PublicKey `json:"owners,omitempty"`
	// Holder is the requested holder of the outputs' lock, or zero.
	Holder  receipt.PublicKey `json:"holder,omitzero"`
	Outputs []Receipt         `json:"outputs,omitempty"`
}

// Input is the state that a client asked to consume.
type Input struct {
	ID      receipt.ID     `json:"id"`
	Version uint64         `json:"version"`
	Source  label.LedgerID `json:"source"`
}

// Receipt is a ledger's answer about one receipt.
type Receipt struct {
	ID         receipt.ID        `json:"id"`
	Status     string            `json:"status,omitempty"`
	Version    uint64            `json:"version"`
	Kind       string            `json:"kind,omitempty"`
	Backing    receipt.Backing   `json:"backing,omitempty"`
	Owner      receipt.PublicKey `json:"owner,omitzero"`
	Holder     receipt.PublicKey `json:"holder,omitzero"`
	Controller label.LedgerID    `json:"controller"`
	Confirmed  bool              `json:"confirmed,omitempty"`
	// Ledgers lists the label's entries, and Removed its endorsed-away ledgers.
	Ledgers []int `json:"ledgers,omitempty"`
	Removed []int `json:"removed,omitempty"`
}

func (r *Record) validate() error {
	switch r.Type {
	case TypeIssue, TypeOrder:
		if !slices.Contains([]string{Saved, Refused, Pending, Shed}, r.Outcome) {
			return fmt.Errorf("outcome is %q, expected SAVED, REFUSED, PENDING or SHED", r.Outcome)
		}
	case TypeRead, TypeEndorsements, TypeFault:
	default:
		return fmt.Errorf("type is %q, expected issue, order, read, endorsements or fault", r.Type)
	}
	if r.End < r.Start {
		return fmt.Errorf("end_us is %d, before start_us %d", r.End, r.Start)
	}
	for _, item := range r.Items {
		if !slices.Contains([]string{Transfer, Merge, Split, Redeem}, item.Type) || len(item.Inputs) == 0 {
			return fmt.Errorf("item has type %q and %d inputs, expected a transfer, merge, split or redeem with inputs",
				item.Type, len(item.Inputs))
		}
		if err := validateLabels(item.Outputs); err != nil {
			return err
		}
	}
	return validateLabels(r.Receipts)
}

func validateLabels(views []Receipt) error {
	for _, view := range views {
		for _, ledger := range slices.Concat(view.Ledgers, view.Removed) {
			if ledger < 0 || ledger >= label.MaxLedgers {
				return fmt.Errorf("label of receipt %v has ledger %d, expected 0 to %d", view.ID, ledger, label.MaxLedgers-1)
			}
		}
	}
	return nil
}
