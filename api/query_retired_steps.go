package api

import (
	"slices"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// QueryRetiredSteps takes a RetiredStepsQuery, and returns a list of RetiredStep to any client.
const QueryRetiredSteps = "retired_steps"

// RetiredStepsQuery selects the steps of up to MaxHistoryReceipts receipts, as inputs
// or outputs, that the Retired ledgers had reported to this issuer by its block at Height.
type RetiredStepsQuery struct {
	ReceiptIDs []receipt.ID `json:"receipt_ids"`
	Retired    label.Set    `json:"retired"`
	Height     uint64       `json:"height"`
}

// RetiredStep is a transfer, a merge or a split at a ledger that is now retired, as its issuer has recorded it.
type RetiredStep struct {
	Ledger  label.LedgerID `json:"ledger"`
	Type    string         `json:"type"`
	Inputs  []receipt.ID   `json:"inputs"`
	Outputs []receipt.ID   `json:"outputs"`
	// Version and Owner are those of the output of a transfer. The other steps have neither.
	Version uint64          `json:"version,omitzero"`
	Owner   receipt.Address `json:"owner_address,omitzero"`
}

// IsTransfer reports whether s keeps its receipt's ID.
func (s *RetiredStep) IsTransfer() bool { return s.Type == receipt.Transfer.String() }

// MaxRetiredTransfers is the number of the latest transfers that one QueryRetiredSteps examines.
const MaxRetiredTransfers = 1024

// AddInputs adds those of ids that a merge lacks, up to receipt.MaxInputs, and reports whether there were any.
func (s *RetiredStep) AddInputs(ids []receipt.ID) bool {
	previousCount := len(s.Inputs)
	for _, id := range ids {
		if s.Type == receipt.Merge.String() && len(s.Inputs) < receipt.MaxInputs && !slices.Contains(s.Inputs, id) {
			s.Inputs = append(s.Inputs, id)
		}
	}
	return len(s.Inputs) > previousCount
}
