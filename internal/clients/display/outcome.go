package display

import (
	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// Outcome is the JSON form of an outcome.
type Outcome struct {
	Outcome   string          `json:"outcome"`
	OrderID   receipt.OrderID `json:"order_id"`
	Reference string          `json:"reference,omitempty"`
	// Reason starts with a stable identifier if the request is refused. For a
	// pending one it is the last failure seen, if any.
	Reason   string    `json:"reason"`
	Receipts []Receipt `json:"receipts"`
	// DependsOn is set for a fast outcome: if one of these ledgers lies or is retired before the issuer registers the order, it can be undone.
	DependsOn label.Set `json:"depends_on,omitzero"`
	// IsDestinationRetired reports that the issuers have given the outcome.
	IsDestinationRetired bool `json:"destination_retired,omitempty"`
	// Recorded is false if no ledger has a record of OrderID, and nil if that is unknown.
	Recorded *bool `json:"recorded,omitempty"`
	// IsUnknownID reports that the order is not known to this client either, so that OrderID may be mistyped.
	IsUnknownID bool `json:"unknown_id,omitempty"`
}

// DescribeUnknownID explains an outcome with IsUnknownID.
func DescribeUnknownID(outcome *client.Outcome) string {
	if outcome.MayBeAtRetiredLedger {
		return "No remaining ledger knows this order ID, but a retired one may have saved the order. " +
			"Check the ID, and the holdings of the seller and the buyer, before you enter the trade again."
	}
	return "No ledger knows this order ID. Check it for a typing error before you enter the trade again."
}

// NewOutcome returns the JSON form of outcome.
func NewOutcome(manifest *proof.Manifest, outcome *client.Outcome) Outcome {
	result := Outcome{
		Outcome: outcome.Status.String(), OrderID: outcome.OrderID, Reason: outcome.DescribeReason(manifest),
		Reference: outcome.Reference, Receipts: NewReceipts(manifest, ListPointers(outcome.Receipts)), IsUnknownID: outcome.IsUnknownID,
		DependsOn: outcome.DependsOn, IsDestinationRetired: outcome.IsDestinationRetired,
	}
	for index := range result.Receipts {
		output := &result.Receipts[index]
		output.TaintUnverified, output.ControllerUnverified = !outcome.IsTaintVerified, outcome.IsSearchUnverified
	}
	if outcome.Cause != nil {
		result.Reason = outcome.Cause.Error()
	}
	if outcome.Status != client.Pending || outcome.IsUnknownID {
		result.Recorded = new(outcome.IsRecorded())
	}
	switch {
	case outcome.IsUnknownID && outcome.Status == client.Refused:
		result.Reason = outcome.Reason.String() + ": " + DescribeUnknownID(outcome)
	case outcome.IsUnknownID:
		result.Reason = DescribeUnknownID(outcome)
	}
	return result
}

// DescribeDependencies explains the DependsOn of an outcome.
func DescribeDependencies(manifest *proof.Manifest, dependsOn label.Set) string {
	return "Depends on " + DescribeLedgers(manifest, dependsOn) + ": if one of them lies or is retired before the issuer registers the order, it can be undone."
}
