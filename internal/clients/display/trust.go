package display

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

// TaintUnverifiedNotice explains message.ReceiptView.IsTaintUnverified.
const TaintUnverifiedNotice = "The taint is unverified: a ledger did not answer, and may have evidence against one in the label."

// HasUnverifiedTaint reports whether any of views has IsTaintUnverified.
func HasUnverifiedTaint(views []*message.ReceiptView) bool {
	return slices.ContainsFunc(views, func(view *message.ReceiptView) bool { return view.IsTaintUnverified })
}

// DescribeLedgers lists ledgers by operator name.
func DescribeLedgers(manifest *proof.Manifest, ledgers label.Set) string {
	if ledgers.IsEmpty() {
		return "none"
	}
	var names []string
	for ledger := range ledgers.All() {
		names = append(names, manifest.DescribeLedger(ledger))
	}
	return strings.Join(names, ", ")
}

// ExplainTrust returns the sentences that say whom the holder of a live receipt must trust.
func ExplainTrust(manifest *proof.Manifest, view *message.ReceiptView) (sentences []string) {
	// The removed set is the senders' claim. Only a confirmation of this state supports it.
	removedFormat := "Listed as endorsed away: %s. This is a claim of the ledgers in the label; the issuers have not confirmed this state."
	if view.Confirmed {
		removedFormat = "Endorsed away: %s. The issuers have confirmed this state, so that trust is not needed."
	}
	// Only an issuer whose confirmation is missing can dispute the state itself.
	challenged := view.Label.DisputedBy
	if !view.Confirmed {
		challenged = challenged.Subtract(view.State.Backing.Issuers())
	}
	for _, statement := range []struct {
		ledgers label.Set
		format  string
	}{
		{view.TaintedBy, "TAINTED: the label names %s, known to be faulty. This receipt may be forged or a second copy."},
		{challenged, "DISPUTED: %s exported two versions of a receipt, and has not shown that it came back in between. This receipt may be a second copy."},
		{view.Label.DisputedBy.Subtract(challenged), "DISPUTED by %s: the issuer cannot trace this state to an issuance, " +
			"or has not answered an auditor's challenge. A network partition can also cause this."},
		{view.Label.Ledgers(), "The holder must trust %s. No other operator could have corrupted this receipt."},
		{view.Label.Removed, removedFormat},
	} {
		if !statement.ledgers.IsEmpty() {
			sentences = append(sentences, fmt.Sprintf(statement.format, DescribeLedgers(manifest, statement.ledgers)))
		}
	}
	if view.IsTaintUnverified {
		sentences = append(sentences, TaintUnverifiedNotice)
	}
	return sentences
}
