package api

import (
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// QuerySettlement takes a SettlementQuery and returns a SettlementResult as JSON, to any client. It tells whether an
// issuer has applied an order's Settle, also if the outputs have been spent since.
const QuerySettlement = "issuer-settlement"

// SettlementQuery is the body of QuerySettlement.
type SettlementQuery struct {
	OrderID receipt.OrderID `json:"order_id"`
	// Transits holds the concatenated transit digests of all the order's inputs.
	Transits []byte `json:"transits"`
	// Destination has settled the order in its block at SettledHeight.
	Destination   label.LedgerID `json:"destination"`
	SettledHeight uint64         `json:"settled_height"`
}

// SettlementResult shows that the issuer has registered OutputIDs if no flag is set.
type SettlementResult struct {
	// OutputIDs are the outputs of the items with this issuer's backing of which the archive has an Export or Settle.
	OutputIDs []receipt.ID `json:"output_ids"`
	// IsReturned means that the archive has a Return of the order, or that its destination is retired.
	IsReturned bool `json:"returned"`
	// IsPruned means that the archive may lack statements of the order.
	IsPruned bool `json:"pruned"`
	// IsOpen means that the issuer has no decision on one of the query's Transits.
	IsOpen bool `json:"open"`
	// IsParked means that the Settle of one of the query's Transits waits for an earlier statement.
	IsParked bool `json:"parked"`
	// IsBehind means that the issuer has received no message of Destination from SettledHeight on.
	IsBehind bool `json:"behind"`
}

// QueryUnconfirmed takes an UnconfirmedQuery and returns a label.Set as JSON, to any client. It has the issuers whose
// Confirm the destination of a settled order still awaits. Before rules version 3, it omits outputs that have left.
const QueryUnconfirmed = "unconfirmed-outputs"

// UnconfirmedQuery is the body of QueryUnconfirmed.
type UnconfirmedQuery struct {
	// Outputs has at most MaxConfirmationLookups elements.
	Outputs []SettledOutput `json:"outputs"`
}

// MaxConfirmationLookups keeps an UnconfirmedQuery or ConfirmedInputsQuery within the size limit of a query.
const MaxConfirmationLookups = 256

// SettledOutput is an output's ID and the transit digest of the input that has produced it.
type SettledOutput struct {
	ID      receipt.ID     `json:"id"`
	Transit receipt.Digest `json:"transit"`
}

// QueryConfirmedInputs takes a ConfirmedInputsQuery and returns a bool as JSON, to any client. It is true if a source's
// tombstones show that each input was confirmed when it left. Tombstones from before rules version 3 do not.
const QueryConfirmedInputs = "confirmed-inputs"

// ConfirmedInputsQuery is the body of QueryConfirmedInputs.
type ConfirmedInputsQuery struct {
	// Inputs has at most MaxConfirmationLookups elements.
	Inputs []InputVersion `json:"inputs"`
}

// InputVersion identifies an input at its source.
type InputVersion struct {
	ID      receipt.ID `json:"id"`
	Version uint64     `json:"version"`
}

// QueryExportProof takes an ExportProofQuery and returns an encoded proof.StatementProof, to any client.
// With it, a destination proves that it has received a source's Export of an order.
const QueryExportProof = "export-proof"

// ExportProofQuery is the body of QueryExportProof.
type ExportProofQuery struct {
	OrderID receipt.OrderID `json:"order_id"`
	Source  label.LedgerID  `json:"source"`
}
