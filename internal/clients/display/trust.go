package display

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// TaintUnverifiedNotice explains message.ReceiptView.IsTaintUnverified.
const TaintUnverifiedNotice = "The taint is unverified: a ledger in the label did not answer, or only the controller did."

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

func explainTerms(manifest *proof.Manifest, terms *receipt.Terms) (sentences []string) {
	if terms.HasFreeze() {
		sentences = append(sentences, fmt.Sprintf("FROZEN: nobody can sell, split or redeem this receipt. From %s on, the authority and its issuers can reassign it.",
			terms.Freeze.Since.Add(manifest.GetNoticePeriod()+time.Second-time.Microsecond).Time().Format(time.RFC3339)))
	}
	switch {
	case !terms.HasLock():
	case terms.Lock.IsExpired(receipt.NewTimestamp(time.Now())):
		sentences = append(sentences, "The lock has expired, so the owner no longer needs the signature of its holder.")
	case terms.HasFreeze():
		sentences = append(sentences, "LOCKED: once the freeze ends, only the lock's holder can sell this receipt.")
	default:
		sentences = append(sentences, "LOCKED: the owner cannot sell this receipt. The lock's holder can, without the owner's signature.")
	}
	return sentences
}

// ExplainTrust returns the sentences that say who controls a live receipt, and whom its holder must trust.
func ExplainTrust(manifest *proof.Manifest, view *message.ReceiptView) (sentences []string) {
	sentences = explainTerms(manifest, view.State.Terms)
	if reason := manifest.CheckKind(view.State.Kind, view.State.Backing); reason != message.ReasonNone {
		sentences = append(sentences, fmt.Sprintf("INVALID: this receipt is not %s, which has exactly one issuer, from among %s.",
			view.State.Kind, DescribeLedgers(manifest, manifest.GetKind(view.State.Kind).Issuers)))
	}
	if warning := DescribeUnknownCode(manifest, view.State.Kind); warning != "" {
		sentences = append(sentences, warning)
	}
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
