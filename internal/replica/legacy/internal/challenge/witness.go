package challenge

import (
	"crypto/sha256"
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/legacy/internal/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// A witness is another ledger's event that shows that the exporter of a Gap did not hold
// SecondVersion alone. None exists while all ledgers are honest, whatever they have pruned.
// It does not show which ledger has lied, so other ledgers cannot act on it. See Contradiction.

func (g *Gap) isActiveWithBacking(view message.ReceiptView) bool {
	return view.Status == message.StatusActive && view.State.Backing.Contains(g.Exporter)
}

func (g *Gap) findConsumedInput(event *message.Event) *message.SettledInput {
	for _, input := range event.Inputs {
		if event.Kind != message.EventSettled || input.ID != g.Receipt || input.FirstOutput+input.OutputCount > len(event.Receipts) {
			continue
		}
		if slices.ContainsFunc(event.Receipts[input.FirstOutput:][:input.OutputCount], func(output message.ReceiptView) bool {
			return output.State.ID != g.Receipt && g.isActiveWithBacking(output)
		}) {
			return &input
		}
	}
	return nil
}

func (g *Gap) hasSecondVersion(event *message.Event) bool {
	return g.hasVersion(event, func(version uint64) bool { return version == g.SecondVersion })
}

// hasVersion checks every view, because a read of several slots can also return forgeries under the ID.
func (g *Gap) hasVersion(event *message.Event, matches func(version uint64) bool) bool {
	return slices.ContainsFunc(event.Receipts, func(view message.ReceiptView) bool {
		return view.State.ID == g.Receipt && g.isActiveWithBacking(view) && matches(view.State.Version)
	})
}

// isHeldAfterExport reports whether event is a read after secondExport that has a lower version.
func (g *Gap) isHeldAfterExport(event *message.Event, secondExport *proof.StatementProof) bool {
	nonce := computeNonce(secondExport)
	return event.Kind == message.EventReadResult && g.hasVersion(event, func(version uint64) bool { return version < g.SecondVersion }) &&
		slices.ContainsFunc(event.Receipts, func(other message.ReceiptView) bool { return other.State.ID == nonce })
}

func computeNonce(secondExport *proof.StatementProof) receipt.ID {
	hash := sha256.Sum256(secondExport.Certified.AppendTo([]byte("tessera/witness\x00")))
	return receipt.ID(hash[:])
}
