package display

import (
	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/client/endorsement"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// Endorsements is the JSON form of the result of endorsing many receipts.
type Endorsements struct {
	// Outcome is SAVED without Failures, and otherwise PENDING if any is, or else REFUSED.
	Outcome  string               `json:"outcome"`
	OrderIDs []receipt.OrderID    `json:"order_ids"`
	Receipts []Receipt            `json:"receipts"`
	Failures []EndorsementFailure `json:"failures"`
}

// EndorsementFailure is a receipt that is not known to be endorsed.
type EndorsementFailure struct {
	ID      receipt.ID `json:"id"`
	Outcome string     `json:"outcome"`
	Reason  string     `json:"reason"`
}

// NewEndorsements returns the JSON form of result.
func NewEndorsements(manifest *proof.Manifest, result *endorsement.Result) Endorsements {
	status, failures := client.Saved, make([]EndorsementFailure, len(result.Failures))
	for index, failure := range result.Failures {
		failures[index] = EndorsementFailure{failure.ID, failure.Status.String(), failure.Reason}
		if status != client.Pending {
			status = failure.Status
		}
	}
	return Endorsements{status.String(), append([]receipt.OrderID{}, result.OrderIDs...), NewReceipts(manifest, ListPointers(result.Endorsed)), failures}
}
