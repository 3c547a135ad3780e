package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// Any dishonest ledger can plant a record under a real ID. The functions of this file
// compare the record that a search has selected with the exports of the other ledgers.

// isOpenExport reports whether record names a destination that has no later one among records.
func isOpenExport(record *Receipt, records []Receipt) bool {
	return (record.Status == message.StatusOutgoing || record.Status == message.StatusMoved) &&
		!slices.ContainsFunc(records, func(next Receipt) bool {
			return next.Ledger == record.MovedTo && isLater(&next.ReceiptView, &record.ReceiptView)
		})
}

// findConflictingExport returns an export by which the real receipt may have gone
// elsewhere than to selected, or nil.
func (c *Client) findConflictingExport(ctx context.Context, selected *Receipt, records []Receipt, answered label.Set) *Receipt {
	for index := range records {
		export := &records[index]
		switch {
		case export.Ledger == selected.Ledger || !isOpenExport(export, records):
		case !export.TaintedBy.IsEmpty() && selected.Status.IsLive() && selected.TaintedBy.IsEmpty():
		case c.faults.getProvenFaults().Contains(export.Ledger):
		case export.Status == message.StatusMoved && answered.Contains(export.MovedTo):
			// The destination either denies the export, or was read before it settled.
			if next, err := c.followReceipt(ctx, *export, answered); err != nil || next.Status.IsLive() && next.Ledger != selected.Ledger {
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
	if !selected.Status.IsLive() || !c.mayHaveEqualBacking(ctx, export, &selected.State) {
		return false
	}
	issuers := selected.State.Backing.Issuers().Intersect(answered)
	if issuers.IsEmpty() || !isActive(*selected) {
		return !answered.Contains(export.MovedTo) && selected.State.Version > export.State.Version
	}
	ctx, cancel := context.WithTimeout(ctx, recordGracePeriod)
	defer cancel()
	responses := callLedgers(issuers, func(issuer label.LedgerID) (bool, error) { return c.isRegistered(ctx, issuer, selected.State.Digest()) })
	for range cap(responses) {
		if response := <-responses; response.value {
			return true
		}
	}
	return false
}

// mayHaveEqualBacking compares the kind and backing of export, unless it is pruned,
// with those of state. Neither changes while a receipt keeps its ID.
func (c *Client) mayHaveEqualBacking(ctx context.Context, export *Receipt, state *receipt.State) bool {
	exported, err := export.State, error(nil)
	if !export.Status.IsLive() {
		if exported, err = c.GetLastState(ctx, export); err != nil {
			return errors.Is(err, ErrNotFound)
		}
	}
	return exported.Kind == state.Kind && slices.Equal(exported.Backing, state.Backing)
}

func (c *Client) isRegistered(ctx context.Context, issuer label.LedgerID, digest receipt.Digest) (isRegistered bool, err error) {
	answer, err := c.QueryMatching(ctx, issuer, api.QueryRegistration, digest[:])
	if err == nil {
		err = json.Unmarshal(answer, &isRegistered)
	}
	return isRegistered, err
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
