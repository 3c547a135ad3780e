package legacy

import (
	"slices"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// localInput describes an input that its order's destination already holds.
type localInput struct {
	isConfirmed bool
	// changesOwner means that the input's item changes the owner of any of its inputs.
	changesOwner bool
}

// changesOwner reports whether an output of item has another owner than one of its inputs, inputOwner.
func changesOwner(item *receipt.Item, inputOwner *receipt.PublicKey) bool {
	if item.Type != receipt.Split {
		return item.Owner != *inputOwner
	}
	return slices.ContainsFunc(item.Outputs, func(output receipt.Output) bool { return output.Owner != *inputOwner })
}

// needsLocalConfirmation reports whether this ledger waits for the issuers of one of its own inputs.
// soldIssuers are those of all the order's items that change an owner, and sources are the order's.
func (l *Ledger) needsLocalConfirmation(mode receipt.Mode, input localInput, soldIssuers, sources label.Set) bool {
	isConfirmedMode := mode == receipt.ModeConfirmed
	if l.rulesVersion < rulesVersion3 || !input.changesOwner {
		return isConfirmedMode && !input.isConfirmed
	}
	// An unconfirmed input may be a second copy. A sale of which only some issuers or sources know would be
	// half-applied by a retirement of this ledger, so it waits under every policy.
	return (isConfirmedMode || l.announced[l.id].policy.RequireConfirmed) && !input.isConfirmed || soldIssuers.Len() > 1 || sources.Len() > 1
}

// mayAwaitLocalSale reports whether holder may wait for this issuer in a fast order of its own inputs. It selects only urgency.
func (l *Ledger) mayAwaitLocalSale(holder label.LedgerID, hasOtherIssuers bool) bool {
	return l.rulesVersion >= rulesVersion3 && hasOtherIssuers && l.announced[holder].policy.RequireConfirmed
}
