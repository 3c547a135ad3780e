package api

import (
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// QueryRetiredSteps takes a RetiredStepsQuery, and returns a list of RetiredStep to any client.
const QueryRetiredSteps = "retired_steps"

// RetiredStepsQuery selects the merges and splits of up to MaxHistoryReceipts receipts, as inputs
// or outputs, that the Retired ledgers had reported to this issuer by its block at Height.
type RetiredStepsQuery struct {
	ReceiptIDs []receipt.ID `json:"receipt_ids"`
	Retired    label.Set    `json:"retired"`
	Height     uint64       `json:"height"`
}

// RetiredStep is a merge or a split, as a ledger that is now retired has reported it.
type RetiredStep struct {
	Ledger  label.LedgerID `json:"ledger"`
	Type    string         `json:"type"`
	Inputs  []receipt.ID   `json:"inputs"`
	Outputs []receipt.ID   `json:"outputs"`
}
