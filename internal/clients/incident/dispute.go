package incident

import (
	"context"
	"fmt"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// Dispute is a ledger that has left an auditor's challenge unanswered. Unlike an Incident, it has no proof.
type Dispute struct {
	Accused     label.LedgerID `json:"accused"`
	Description string         `json:"description"`
	// ReportedBy holds the ledgers that dispute their receipts whose labels name Accused.
	ReportedBy label.Set `json:"reported_by"`
}

func fetchDisputedLedgers(ctx context.Context, c *client.Client, ledger label.LedgerID) (label.Set, error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	return c.ListDisputedLedgers(ctx, ledger)
}

// listDisputes groups the reports, which are indexed by their ledger, by the accused ledger.
func listDisputes(manifest *proof.Manifest, reports []label.Set) []Dispute {
	disputes := []Dispute{}
	for accused := range label.NewRangeSet(len(manifest.Ledgers)).All() {
		dispute := Dispute{Accused: accused}
		for reporter, disputed := range reports {
			if disputed.Contains(accused) {
				dispute.ReportedBy.Add(label.LedgerID(reporter))
			}
		}
		if !dispute.ReportedBy.IsEmpty() {
			dispute.Description = fmt.Sprintf("%s exported two versions of a receipt, and has not answered an auditor's challenge "+
				"to show that the receipt came back in between, or a holder's own record contradicts it.", manifest.DescribeLedger(accused))
			disputes = append(disputes, dispute)
		}
	}
	return disputes
}
