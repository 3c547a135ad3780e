package listing

import (
	"context"
	"slices"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// heldRecord distinguishes a receipt version from a forgery under its ID.
type heldRecord struct {
	HeldVersion
	variant receipt.Variant
}

// ComputeVariant returns the variant of state at any ledger but its first issuer.
func ComputeVariant(state *receipt.State) receipt.Variant {
	if len(state.Backing) == 0 {
		return 0
	}
	return state.ComputeVariant(state.Backing[0].Issuer + 1)
}

func (r *heldRecord) matchesView(ledger label.LedgerID, view message.ReceiptView) bool {
	if view.Status.IsLive() {
		return ComputeVariant(&view.State) == r.variant
	}
	// A tombstone at the first issuer has no checksum.
	isAtFirstIssuer := view.Variant.FirstIssuer() == ledger && r.variant.FirstIssuer() == ledger
	return view.Status != message.StatusUnknown && (view.Variant == 0 || view.Variant == r.variant || isAtFirstIssuer)
}

// selectVariant replaces view, the answer of ledger for the ID of expected, by the record with its variant.
func selectVariant(ctx context.Context, source ClaimReader, ledger label.LedgerID, expected *heldRecord, view *message.ReceiptView) (err error) {
	candidates := []message.ReceiptView{*view}
	if view.Slot != receipt.NoSlot {
		issuerSlot := receipt.GetIssuerSlot(expected.variant.FirstIssuer())
		candidates, err = source.ReadClaims(ctx, ledger, expected.ID.ComputeSlotKey(issuerSlot), expected.ID.ComputeSlotKey(receipt.PrimarySlot))
	}
	*view = message.ReceiptView{State: receipt.State{ID: expected.ID}}
	if index := slices.IndexFunc(candidates, func(candidate message.ReceiptView) bool { return expected.matchesView(ledger, candidate) }); index >= 0 {
		*view = candidates[index]
	}
	return err
}

// ReadVariant returns the record that ledger has of id with variant, a result of ComputeVariant. Its status is UNKNOWN if there is none.
func ReadVariant(ctx context.Context, source ClaimReader, ledger label.LedgerID, id receipt.ID, variant receipt.Variant) (message.ReceiptView, error) {
	views, err := source.ReadClaims(ctx, ledger, id)
	if err != nil {
		return message.ReceiptView{}, err
	}
	err = selectVariant(ctx, source, ledger, &heldRecord{HeldVersion{message.ReceiptVersion{ID: id}, ledger}, variant}, &views[0])
	return views[0], err
}

// ReadKeys returns the records that have keys in the table of ledger. The first record of an ID has that ID
// as its key, but a read of the ID returns the most credible one, which may have arrived later.
func ReadKeys(ctx context.Context, source ClaimReader, ledger label.LedgerID, keys []receipt.ID) ([]message.ReceiptView, error) {
	views, err := source.ReadClaims(ctx, ledger, keys...)
	if err != nil {
		return nil, err
	}
	var indexes []int
	var primaryKeys []receipt.ID
	for index := range views {
		if slot := views[index].Slot; slot != receipt.NoSlot && slot != receipt.PrimarySlot && !keys[index].IsSlotKey() {
			indexes, primaryKeys = append(indexes, index), append(primaryKeys, keys[index].ComputeSlotKey(receipt.PrimarySlot))
		}
	}
	primaries, err := source.ReadClaims(ctx, ledger, primaryKeys...)
	for index := range primaries {
		views[indexes[index]] = primaries[index]
	}
	return views, err
}

// ComputeSlotKey returns what selects view at its ledger in place of the ID, or zero if that ID has only one record there.
func ComputeSlotKey(view *message.ReceiptView) receipt.ID {
	if view.Slot == receipt.NoSlot {
		return receipt.ID{}
	}
	return view.ComputeKey()
}
