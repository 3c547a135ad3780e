package byzantine

import (
	"github.com/tevora-clearing/tessera/receipt"
)

// decoyVariantCount exceeds the variants of one author that a search once kept.
const decoyVariantCount = 9

// The lies under the ID of a real receipt that are meant to hide another lie, to block that receipt or to frame its holder.
var (
	DecoyExports = LieKind{"decoy_exports", SourceRole, func(c *LieContext) (lie Lie) {
		for number := range uint64(decoyVariantCount) {
			decoy := c.State
			decoy.Backing = receipt.Backing{{Issuer: c.State.Backing[0].Issuer, Quantity: c.State.Backing.Total() + 1 + number}}
			lie.Messages = append(lie.Messages, c.forgeExport(c.Victim, decoy, true).Messages...)
		}
		lie.Messages = append(lie.Messages, DoubleSpend.Build(c).Messages...)
		return lie
	}}
	// EarlyArrival sends a receipt back to its source, possibly before it has left.
	EarlyArrival = LieKind{"early_arrival", DestinationRole, func(c *LieContext) Lie {
		return c.forgeExport(c.Earlier.Inputs[0].Controller, c.State, true)
	}}
	// ConfirmedVariant takes a slot of the ID, with the liar as the only issuer.
	ConfirmedVariant = LieKind{"confirmed_variant", AnyRole, func(c *LieContext) Lie {
		state := c.State
		state.Controller, state.Backing = c.Liar, receipt.Backing{{Issuer: c.Liar, Quantity: c.State.Backing.Total() + 1}}
		forged := c.BuildOrder(c.Victim, state, true)
		lie := c.forgeExportOf(forged)
		lie.Messages = append(lie.Messages, c.forgeConfirmations(forged)...)
		return lie
	}}
)
