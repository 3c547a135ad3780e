package display

import (
	"fmt"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// DescribeShare returns a sentence that says whether a retirement has replaced share.
func DescribeShare(manifest *proof.Manifest, share client.RetiredShare) string {
	metal := fmt.Sprintf("%s issued by %s", manifest.FormatQuantity(share.Kind, share.Quantity), manifest.DescribeLedger(share.Issuer))
	switch share.Status {
	case client.ShareReplaced:
		return fmt.Sprintf("Replaced after a retirement: %s, by receipt %v.", metal, share.Replacement)
	case client.ShareIssuerRetired:
		return fmt.Sprintf("NOT replaced: %s, which is retired.", metal)
	case client.ShareNotReplaced:
		return fmt.Sprintf("NOT replaced so far: %s.", metal)
	default:
		return fmt.Sprintf("Unknown whether replaced: %s.", metal)
	}
}

// DescribeRetiredHoldings explains what a list of holdings lacks because of retired.
func DescribeRetiredHoldings(manifest *proof.Manifest, retired label.Set) string {
	return fmt.Sprintf("Retired: %s. The other issuers replace their metal that was there. Metal that a retired ledger issued is not replaced.",
		DescribeLedgers(manifest, retired))
}
