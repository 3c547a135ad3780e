package challenge

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/legacy/internal/message"
	"github.com/tevora-clearing/tessera/internal/replica/legacy/internal/transition"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// A witness is another ledger's event that shows that the exporter of a Gap did not hold
// SecondVersion alone. None exists while all ledgers are honest, whatever they have pruned.
// It does not show which ledger has lied, so other ledgers cannot act on it. See Contradiction.

func (g *Gap) isActiveWithBacking(view message.ReceiptView) bool {
	return view.Status == message.StatusActive && view.State.Backing.Contains(g.Exporter)
}

// FindView returns the ACTIVE state of the receipt in event, if it has the exporter's backing, or nil.
func (g *Gap) FindView(event *message.Event) *message.ReceiptView {
	index := slices.IndexFunc(event.Receipts, func(view message.ReceiptView) bool { return view.State.ID == g.Receipt && g.isActiveWithBacking(view) })
	if index < 0 {
		return nil
	}
	return &event.Receipts[index]
}

// FindConsumedVersion returns the version of the receipt that event has split or merged into outputs with the exporter's backing.
func (g *Gap) FindConsumedVersion(event *message.Event) (version uint64, found bool) {
	if input := g.findConsumedInput(event); input != nil {
		return input.Version, true
	}
	return 0, false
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

// IsContradictedBy reports whether an event of another ledger has SecondVersion, or has ended the receipt's ID below it.
func (g *Gap) IsContradictedBy(event *message.Event) bool {
	consumedVersion, isConsumed := g.FindConsumedVersion(event)
	return g.hasSecondVersion(event) || isConsumed && consumedVersion < g.SecondVersion
}

// ComputeNonce returns an ID that nobody knew before the second export was certified. A read that includes it is later.
func (g *ProvenGap) ComputeNonce() receipt.ID { return computeNonce(&g.Statements[1]) }

// ListReadKeys returns the IDs of a read that is a witness if its ledger holds the first copy, in either slot that it can have.
func (g *ProvenGap) ListReadKeys() []receipt.ID {
	issuerSlot := receipt.GetIssuerSlot(FindState(g.parseFirstExport(), g.Receipt).Backing.Issuers().First())
	return []receipt.ID{g.Receipt, g.ComputeNonce(), g.Receipt.ComputeSlotKey(receipt.PrimarySlot), g.Receipt.ComputeSlotKey(issuerSlot)}
}

// HasConfirmedFirstCopy reports whether witness has a confirmed ACTIVE view of the first export's asset, up to SecondVersion.
// A forgery under the ID also passes VerifyWitness.
func (g *ProvenGap) HasConfirmedFirstCopy(witness *proof.EventProof) bool {
	event, err := message.ParseEvent(witness.Event)
	exported := FindState(g.parseFirstExport(), g.Receipt)
	return err == nil && slices.ContainsFunc(event.Receipts, func(view message.ReceiptView) bool {
		return view.State.ID == g.Receipt && view.Status == message.StatusActive && view.Confirmed &&
			view.State.Version <= g.SecondVersion && view.State.HasSameAsset(exported)
	})
}

func (g *ProvenGap) parseFirstExport() *transition.Statement {
	first, _ := transition.ParseStatement(g.Statements[0].Network(), g.Exporter, g.Statements[0].Message) // FindGaps has parsed it.
	return first
}

func computeNonce(secondExport *proof.StatementProof) receipt.ID {
	hash := sha256.Sum256(secondExport.Certified.AppendTo([]byte("tessera/witness\x00")))
	return receipt.ID(hash[:])
}

// InspectFirstExport returns the destination of the first export, and whether the exporter is an issuer
// of the receipt. Only then does a witness count: other issuers confirm no second copy.
func (g *ProvenGap) InspectFirstExport() (destination label.LedgerID, isIssuer bool) {
	first := g.parseFirstExport()
	return first.Order.Header.Destination, FindState(first, g.Receipt).Backing.Contains(g.Exporter)
}

// VerifyWitness checks that witness contradicts g, or shows a lower version ACTIVE after the second export.
func (g *ProvenGap) VerifyWitness(keyring *proof.Keyring, witness *proof.EventProof) error {
	event, err := message.ParseEvent(witness.Event)
	if err != nil {
		return err
	}
	ledger, isStillHeld := witness.Certified.Header.Ledger, g.isHeldAfterExport(&event, &g.Statements[1])
	if _, isIssuer := g.InspectFirstExport(); !isIssuer || ledger == g.Exporter || !isStillHeld && !g.IsContradictedBy(&event) {
		return fmt.Errorf("%w: the %v event of ledger %d is no witness against version %d of receipt %v at ledger %d",
			proof.ErrInvalidProof, event.Kind, ledger, g.SecondVersion, g.Receipt, g.Exporter)
	}
	return witness.Verify(keyring)
}
