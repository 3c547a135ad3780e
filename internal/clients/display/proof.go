package display

import (
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/label"
)

// ProvenReceipt is the JSON form of a verified proof.
type ProvenReceipt struct {
	Receipt
	// CertifiedBy certified the receipt in its block at Height, at the time AsOf.
	CertifiedBy label.LedgerID `json:"certified_by"`
	Height      uint64         `json:"height"`
	AsOf        time.Time      `json:"as_of"`
}

// NewProvenReceipt returns the JSON form of proven.
func NewProvenReceipt(proven *client.ProvenReceipt) ProvenReceipt {
	return ProvenReceipt{Receipt: NewReceipt(&proven.ReceiptView), CertifiedBy: proven.Ledger, Height: proven.Height, AsOf: proven.Time.Time()}
}
