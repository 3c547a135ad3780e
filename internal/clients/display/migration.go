package display

import (
	"slices"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/proof"
)

// Migration is the JSON form of a submitted client.MigrationPlan. It is SAVED if nothing depends on the old owner any more,
// PENDING if a ledger did not answer or an order is undecided, and otherwise REFUSED.
type Migration struct {
	Outcome    string       `json:"outcome"`
	MovedCount int          `json:"moved_count"`
	Orders     []BatchOrder `json:"orders"`
	*client.MigrationPlan
}

// NewMigration takes the submissions of the requests of plan.
func NewMigration(manifest *proof.Manifest, plan *client.MigrationPlan, submissions []client.Submission) Migration {
	result := Migration{Orders: []BatchOrder{}, MigrationPlan: plan}
	isPending := !plan.Unavailable.IsEmpty() || slices.ContainsFunc(plan.Unmoved, func(unmoved client.UnmovedReceipt) bool { return unmoved.Reason == client.UnmovedOutgoing })
	isRefused := len(plan.Unmoved) > 0
	for index := range submissions {
		order, status := newBatchOrder(manifest, &submissions[index]), submissions[index].Outcome.Status
		if status == client.Saved {
			result.MovedCount += len(order.ReceiptIDs)
		}
		result.Orders, isPending, isRefused = append(result.Orders, order), isPending || status == client.Pending, isRefused || status == client.Refused
	}
	switch {
	case isPending:
		result.Outcome = client.Pending.String()
	case isRefused:
		result.Outcome = client.Refused.String()
	default:
		result.Outcome = client.Saved.String()
	}
	return result
}
