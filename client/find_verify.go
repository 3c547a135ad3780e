package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/boundedjson"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// Any dishonest ledger can plant a record under a real ID. The functions of this file
// compare the record that a search has selected with those of the other ledgers.

// maxRegistryQueries bounds the concurrent calls of isRegistered per issuer.
const maxRegistryQueries = 256

// isOpenExport reports whether record names a destination that has no later one among records.
func isOpenExport(record *Receipt, records []Receipt) bool {
	return (record.Status == message.StatusOutgoing || record.Status == message.StatusMoved) &&
		!slices.ContainsFunc(records, func(next Receipt) bool {
			return next.Ledger == record.MovedTo && isLater(&next.ReceiptView, &record.ReceiptView)
		})
}

// hasPermanentTaint reports whether record is tainted, and no endorsement can end that now.
func hasPermanentTaint(record *Receipt) bool {
	remaining := record.State.Backing.Issuers().Union(label.NewSet(record.Ledger))
	return !record.TaintedBy.IsEmpty() && (!record.Confirmed || !record.TaintedBy.Intersect(remaining).IsEmpty())
}

// supersedesCopy reports whether clean is more credible than other, which is ACTIVE too.
// A dispute alone does not decide that, because a partition disputes a real receipt.
func (c *Client) supersedesCopy(ctx context.Context, clean, other *Receipt, answered label.Set) bool {
	return !other.TaintedBy.Contains(clean.Ledger) && (hasPermanentTaint(other) ||
		!other.Label.DisputedBy.IsEmpty() && c.mayHaveEqualBacking(ctx, other, &clean.State) && c.isRegistered(ctx, &clean.State, answered))
}

// findConflictingExport returns an export by which the real receipt may have gone
// elsewhere than to selected, or nil.
func (c *Client) findConflictingExport(ctx context.Context, selected *Receipt, records, forged []Receipt, answered label.Set) *Receipt {
	for index := range records {
		export := &records[index]
		switch {
		case export.Ledger == selected.Ledger || !isOpenExport(export, records):
		case hasPermanentTaint(export) && selected.Status.IsLive() && selected.TaintedBy.IsEmpty():
		case c.faults.getProvenFaults().Contains(export.Ledger) || c.keyring.RetiredLedgers().Contains(export.MovedTo):
		case export.Status == message.StatusMoved && answered.Contains(export.MovedTo):
			// The destination either denies the export, or was read before it settled.
			if next, err := c.followReceipt(ctx, *export, forged, answered); err != nil || next.Status.IsLive() && next.Ledger != selected.Ledger {
				return export
			}
		case !c.mayDescendFromExport(ctx, selected, export, answered):
			return export
		}
	}
	return nil
}

// mayDescendFromExport reports whether selected has the backing of export, and one of
// its issuers has registered its state. If none can tell, a later version suffices,
// because a receipt must stay readable while its issuer or its destination is down.
func (c *Client) mayDescendFromExport(ctx context.Context, selected, export *Receipt, answered label.Set) bool {
	if isActive(*selected) && isFirstIssuerTombstone(export, &selected.State) && c.isRegistered(ctx, &selected.State, label.NewSet(export.Ledger)) {
		return true
	}
	if !selected.Status.IsLive() || !c.mayHaveEqualBacking(ctx, export, &selected.State) {
		return false
	}
	if selected.State.Backing.Issuers().Intersect(answered).IsEmpty() || !isActive(*selected) {
		return !answered.Contains(export.MovedTo) && selected.State.Version > export.State.Version
	}
	return c.isRegistered(ctx, &selected.State, answered)
}

// isFirstIssuerTombstone reports whether export is the only record of its ID at the first issuer of state. If that
// ledger is honest, it registers no forged ID. If not, its archive proves no more than its registry.
func isFirstIssuerTombstone(export *Receipt, state *receipt.State) bool {
	return export.Status == message.StatusMoved && export.Slot == receipt.NoSlot && len(state.Backing) > 0 && state.Backing[0].Issuer == export.Ledger
}

// mayHaveEqualBacking compares the kind and backing of export, unless it is pruned,
// with those of state. Neither changes while a receipt keeps its ID.
func (c *Client) mayHaveEqualBacking(ctx context.Context, export *Receipt, state *receipt.State) bool {
	exported := export.State
	if !export.Status.IsLive() {
		if c.matchesFirstState(ctx, export, state) {
			return true
		}
		var err error
		exported, err = c.GetLastState(ctx, export)
		if err != nil {
			return errors.Is(err, ErrNotFound)
		}
	}
	return exported.Kind == state.Kind && slices.Equal(exported.Backing, state.Backing)
}

// matchesFirstState reports whether the ledger of tombstone has one record of its ID, and first held it with
// the kind and backing of state. Unlike GetLastState, it reads one block however long the history is.
func (c *Client) matchesFirstState(ctx context.Context, tombstone *Receipt, state *receipt.State) bool {
	slots := &c.getSession(tombstone.Ledger).archiveSlots
	if tombstone.Slot != receipt.NoSlot || slots.acquireSlot(ctx) != nil {
		return false
	}
	defer slots.releaseSlot()
	query := api.HistoryQuery{ReceiptIDs: []receipt.ID{state.ID}, FirstOnly: true}
	events, _, _ := c.readFirstPage(ctx, tombstone.Ledger, query) // After an error, the caller reads the whole history.
	return slices.ContainsFunc(events, func(event Event) bool {
		return slices.ContainsFunc(event.Details.Receipts, func(view message.ReceiptView) bool {
			return view.Status.IsLive() && view.State.ID == state.ID && view.State.HasSameAsset(state)
		})
	})
}

// isRegistered reports whether state is in the registry of one of its issuers among answered.
func (c *Client) isRegistered(ctx context.Context, state *receipt.State, answered label.Set) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	responses := callLedgers(state.Backing.Issuers().Intersect(answered), func(issuer label.LedgerID) ([]byte, error) {
		slots := &c.getSession(issuer).registrySlots
		if err := slots.acquireSlot(ctx); err != nil {
			return nil, err
		}
		defer slots.releaseSlot()
		ctx, cancel := context.WithTimeout(ctx, recordGracePeriod)
		defer cancel()
		return c.QueryMatching(ctx, issuer, api.QueryRegistration, state.AppendTo(nil))
	})
	for range cap(responses) {
		var isRegistered bool
		response := <-responses
		if boundedjson.Unmarshal(response.value, &isRegistered) == nil && isRegistered {
			return true
		}
	}
	return false
}

// exportConflict describes a selected record and an export that it does not explain.
type exportConflict struct {
	id                              receipt.ID
	claimant, source, destination   label.LedgerID
	claimedVersion, exportedVersion uint64
	hasDestinationAnswered          bool
}

func newExportConflict(selected, export *Receipt, answered label.Set) exportConflict {
	return exportConflict{
		id: selected.State.ID, claimant: selected.Ledger, source: export.Ledger, destination: export.MovedTo,
		claimedVersion: selected.State.Version, exportedVersion: export.State.Version, hasDestinationAnswered: answered.Contains(export.MovedTo),
	}
}

// describeConflict returns an error that matches class.
func (e exportConflict) describeConflict(class error) error {
	return fmt.Errorf("%w: ledger %d exported version %d of receipt %v to ledger %d, which has not shown it, and no issuer confirms version %d at ledger %d",
		class, e.source, e.exportedVersion, e.id, e.destination, e.claimedVersion, e.claimant)
}
