package display

import (
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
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
func NewProvenReceipt(manifest *proof.Manifest, proven *client.ProvenReceipt) ProvenReceipt {
	return ProvenReceipt{Receipt: NewReceipt(manifest, &proven.ReceiptView), CertifiedBy: proven.Ledger, Height: proven.Height, AsOf: proven.Time.Time()}
}

// ProvenTrade is the JSON form of a verified proof of a trade.
type ProvenTrade struct {
	Outcome
	Order Order `json:"order"`
	// CertifiedBy settled the order in its block at Height, at the time SettledAt.
	CertifiedBy label.LedgerID `json:"certified_by"`
	Height      uint64         `json:"height"`
	SettledAt   time.Time      `json:"settled_at"`
	// UncertifiedIssuers are the issuers of which the proof has no certificate.
	UncertifiedIssuers label.Set `json:"uncertified_issuers,omitzero"`
}

// NewProvenTrade returns the JSON form of proven.
func NewProvenTrade(manifest *proof.Manifest, proven *client.ProvenTrade) (ProvenTrade, error) {
	order, err := NewOrder(manifest, proven.Request)
	outcome := Outcome{Outcome: client.Saved.String(), OrderID: order.OrderID, Reference: order.Reference, Receipts: NewReceipts(manifest, ListPointers(proven.Outputs))}
	order.MissingSigners = []receipt.PublicKey{} // The certificate of a redemption stands for the operator's signature.
	outcome.DependsOn = proven.ListDependencies()
	return ProvenTrade{outcome, order, order.Destination, proven.Height, proven.Time.Time(), proven.UncertifiedIssuers}, err
}
