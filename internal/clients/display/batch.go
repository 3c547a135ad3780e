package display

import (
	"cmp"
	"fmt"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// BatchOutcome is the JSON form of the outcomes of several orders. Its Outcome is PENDING if one of them is, or else REFUSED
// if one is, and has the ID and the reason of the first such order. Receipts has the outputs of all saved orders.
type BatchOutcome struct {
	Outcome
	Orders []BatchOrder `json:"orders"`
}

// BatchOrder is one order of a BatchOutcome.
type BatchOrder struct {
	Outcome string          `json:"outcome"`
	OrderID receipt.OrderID `json:"order_id"`
	Reason  string          `json:"reason"`
	Ledger  label.LedgerID  `json:"ledger"`
	// ReceiptIDs are those of the inputs.
	ReceiptIDs []receipt.ID `json:"receipt_ids"`
}

// NewBatchOutcome returns the JSON form of submissions, which is not empty.
func NewBatchOutcome(manifest *proof.Manifest, submissions []client.Submission) BatchOutcome {
	severities := [...]int{client.Saved: 0, client.Refused: 1, client.Pending: 2}
	result, receipts, maxSeverity := BatchOutcome{}, []Receipt{}, -1
	for index := range submissions {
		submission := &submissions[index]
		outcome := NewOutcome(manifest, &submission.Outcome)
		if severity := severities[submission.Outcome.Status]; severity > maxSeverity {
			result.Outcome, maxSeverity = outcome, severity
		}
		result.Orders, receipts = append(result.Orders, newBatchOrder(manifest, submission)), append(receipts, outcome.Receipts...)
	}
	result.Receipts = receipts
	return result
}

func newBatchOrder(manifest *proof.Manifest, submission *client.Submission) BatchOrder {
	outcome := &submission.Outcome
	order := BatchOrder{Outcome: outcome.Status.String(), OrderID: outcome.OrderID, Reason: outcome.DescribeReason(manifest), Ledger: submission.Request.Order.Header.Destination}
	if outcome.Cause != nil {
		order.Reason = outcome.Cause.Error()
	}
	for _, input := range submission.Request.Order.Inputs {
		order.ReceiptIDs = append(order.ReceiptIDs, input.ID)
	}
	return order
}

// OwnerFreeze is the JSON form of a freeze by owner. It is SAVED if all that the owner holds is frozen, REFUSED if only
// receipts of retired issuers remain, and otherwise PENDING.
// Receipts has the frozen receipts. OrderID is that of the first saved order or, if none was needed, of a suspension.
type OwnerFreeze struct {
	BatchOutcome
	Unreached          []UnreachedReceipt `json:"unreached"`
	UnavailableLedgers label.Set          `json:"unavailable_ledgers"`
	// SuspendedUntil is when the ledgers accept the owner's orders for other receipts again.
	SuspendedUntil time.Time `json:"suspended_until"`
}

// UnreachedReceipt is the JSON form of client.UnreachedReceipt.
type UnreachedReceipt struct {
	ID               receipt.ID `json:"id"`
	IsSpent          bool       `json:"spent"`
	HasRetiredIssuer bool       `json:"issuer_retired"`
	Cause            string     `json:"reason"`
}

// NewOwnerFreeze returns the JSON form of freeze, which has reference.
func NewOwnerFreeze(manifest *proof.Manifest, freeze *client.OwnerFreeze, reference string) OwnerFreeze {
	result := OwnerFreeze{Unreached: []UnreachedReceipt{}, UnavailableLedgers: freeze.Unavailable, SuspendedUntil: freeze.SuspendedUntil.Time()}
	summary := Outcome{Outcome: client.Saved.String(), Reference: reference, Receipts: NewReceipts(manifest, ListPointers(freeze.Frozen))}
	result.Orders = []BatchOrder{}
	for index := range freeze.Orders {
		result.Orders = append(result.Orders, newBatchOrder(manifest, &freeze.Orders[index]))
		if outcome := &freeze.Orders[index].Outcome; outcome.Status == client.Saved {
			summary.OrderID = cmp.Or(summary.OrderID, outcome.OrderID)
		}
	}
	summary.OrderID = cmp.Or(summary.OrderID, freeze.SuspensionID)
	heldCount, retiredCount := 0, 0
	for _, unreached := range freeze.Unreached {
		result.Unreached = append(result.Unreached, UnreachedReceipt(unreached))
		if !unreached.IsSpent {
			heldCount++
		}
		if unreached.HasRetiredIssuer {
			retiredCount++
		}
	}
	switch {
	case freeze.IsComplete():
	case freeze.Unavailable.IsEmpty() && heldCount == retiredCount:
		summary.Outcome = client.Refused.String()
		summary.Reason = fmt.Sprintf("%v: all is frozen except %d receipts whose issuer is retired, which no order can freeze", message.ReasonIssuerUnresponsive, retiredCount)
	default:
		summary.Outcome = client.Pending.String()
		summary.Reason = fmt.Sprintf("the freeze is incomplete, so repeat it; receipts not frozen: %d; ledgers that did not answer: %s", heldCount, DescribeLedgers(manifest, freeze.Unavailable))
	}
	result.Outcome = summary
	return result
}
