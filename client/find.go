package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// How long a search waits for the remaining ledgers, so that one that is down
// does not block receipts that are elsewhere.
const (
	// activeGracePeriod applies once every receipt has been found ACTIVE.
	activeGracePeriod = 300 * time.Millisecond
	// recordGracePeriod applies once every receipt has some record.
	recordGracePeriod = 1500 * time.Millisecond
)

// maxConcurrentSelections is the number of archive queries that a replica runs for one client.
const maxConcurrentSelections = 8

// ErrDuplicateReceipt reports an ID that is live at several ledgers, which
// only a dishonest ledger can cause. Client.Read shows each copy and its label.
var ErrDuplicateReceipt = errors.New("receipt is active at several ledgers")

// Receipt is the view of a receipt at Ledger.
type Receipt struct {
	message.ReceiptView
	Ledger label.LedgerID
	// Unavailable holds the ledgers that did not answer the search. Unless it is empty,
	// the record is unverified: if Ledger is dishonest, one of them may hold the real receipt.
	Unavailable label.Set
}

func isActive(found Receipt) bool { return found.Status == message.StatusActive }

// isLater reports whether view records a later step of a receipt than other.
func isLater(view, other *message.ReceiptView) bool {
	return view.State.Version > other.State.Version || view.State.Version == other.State.Version && view.Status > other.Status
}

// FindReceipts searches all ledgers and returns each of ids as its controller
// shows it, or else its last record. An ID has message.StatusUnknown only if
// every ledger says so. It completes the taint as AddTaint does, and returns the
// receipts also with ErrTaintUnverified.
//
// If the receipt was exported to a ledger that does not answer, a record elsewhere
// needs its issuer's confirmation. Without that, FindReceipts waits for that ledger.
func (c *Client) FindReceipts(ctx context.Context, ids ...receipt.ID) ([]Receipt, error) {
	results, answered, err := c.searchLedgers(ctx, ids)
	if err != nil {
		return nil, err
	}
	return results, c.addTaint(ctx, results, answered)
}

// LocateReceipts is FindReceipts with only the taint that the answering ledgers have
// reported, for callers such as those that build an order.
func (c *Client) LocateReceipts(ctx context.Context, ids ...receipt.ID) ([]Receipt, error) {
	results, _, err := c.searchLedgers(ctx, ids)
	return results, err
}

func (c *Client) searchLedgers(ctx context.Context, ids []receipt.ID) (results []Receipt, answered label.Set, err error) {
	records, answered, err := c.readAllLedgers(ctx, ids, label.Set{})
	if err != nil {
		return nil, answered, err
	}
	results = make([]Receipt, len(ids))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentSelections)
	for index, id := range ids {
		group.Go(func() (err error) {
			results[index], err = c.selectVerifiedRecord(ctx, id, records[index], answered)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, answered, err
	}
	return results, answered, nil
}

// selectVerifiedRecord repeats the search while the selected record conflicts with an
// export. If all ledgers are honest and answer, no conflict occurs twice.
func (c *Client) selectVerifiedRecord(ctx context.Context, id receipt.ID, records []Receipt, answered label.Set) (Receipt, error) {
	var previous exportConflict
	for errorCount := 0; ; errorCount++ {
		selected, err := c.selectRecord(ctx, id, records, answered)
		if err != nil {
			return Receipt{}, err
		}
		export := c.findConflictingExport(ctx, &selected, records, answered)
		if export == nil {
			selected.Unavailable = label.NewRangeSet(c.keyring.LedgerCount()).Subtract(answered.Union(label.NewSet(selected.Ledger)))
			return selected, nil
		}
		conflict := newExportConflict(&selected, export, answered)
		if conflict == previous && conflict.hasDestinationAnswered {
			return Receipt{}, conflict.describeConflict(ErrDuplicateReceipt)
		}
		previous = conflict
		select {
		case <-ctx.Done():
		case <-time.After(computeBackoff(errorCount)):
		}
		var repeated [][]Receipt
		if repeated, answered, err = c.readAllLedgers(ctx, []receipt.ID{id}, label.NewSet(export.Ledger, export.MovedTo)); ctx.Err() != nil {
			return Receipt{}, fmt.Errorf("%w: %w", conflict.describeConflict(ErrUnavailable), ctx.Err())
		} else if err != nil {
			return Receipt{}, err
		}
		records = repeated[0]
	}
}

// selectRecord prefers a live record to a tombstone, which has no label and which
// any dishonest ledger can invent, also as the successor of an invented export.
func (c *Client) selectRecord(ctx context.Context, id receipt.ID, records []Receipt, reachable label.Set) (Receipt, error) {
	selected := Receipt{ReceiptView: message.ReceiptView{State: receipt.State{ID: id}}}
	var active, outgoing []Receipt
	for _, record := range records {
		switch {
		case isActive(record):
			active = append(active, record)
		case record.Status == message.StatusOutgoing:
			outgoing = append(outgoing, record)
		case isLater(&record.ReceiptView, &selected.ReceiptView):
			selected = record
		}
	}
	active, err := c.removeStaleCopies(ctx, active, reachable)
	switch {
	case err != nil:
		return Receipt{}, err
	case len(active) == 1:
		return active[0], nil
	case len(outgoing) == 0:
		return c.followReceipt(ctx, selected, reachable)
	}
	slices.SortFunc(outgoing, func(a, b Receipt) int { return cmp.Compare(b.State.Version, a.State.Version) })
	for _, record := range outgoing {
		if selected, err = c.followReceipt(ctx, record, reachable); err != nil || selected.Status.IsLive() {
			break
		}
	}
	return selected, err
}

// readRecords is Read for a search, which knows by itself which ledgers answer.
func (c *Client) readRecords(ctx context.Context, ledger label.LedgerID, ids ...receipt.ID) ([]message.ReceiptView, error) {
	return c.readViews(ledger, ids, &readCall{ctx: ctx, addsTaint: true})
}

// readAllLedgers returns the records of each ID and the ledgers that answered. It
// waits longer for those of awaited.
func (c *Client) readAllLedgers(ctx context.Context, ids []receipt.ID, awaited label.Set) (records [][]Receipt, answered label.Set, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	responses := callAllLedgers(c, func(ledger label.LedgerID) ([]message.ReceiptView, error) { return c.readRecords(ctx, ledger, ids...) })
	records = make([][]Receipt, len(ids))
	var gracePeriod <-chan time.Time
	for range cap(responses) {
		select {
		case <-gracePeriod:
			return records, answered, nil
		case response := <-responses:
			if response.err != nil {
				err = response.err
				continue
			}
			answered.Add(response.ledger)
			for index, view := range response.value {
				if view.Status != message.StatusUnknown {
					records[index] = append(records[index], Receipt{ReceiptView: view, Ledger: response.ledger})
				}
			}
		}
		if awaited.IsSubsetOf(answered) && !slices.ContainsFunc(records, func(found []Receipt) bool { return !slices.ContainsFunc(found, isActive) }) {
			gracePeriod = time.After(activeGracePeriod)
		} else if !slices.ContainsFunc(records, func(found []Receipt) bool { return found == nil }) {
			gracePeriod = time.After(recordGracePeriod)
		}
	}
	if c.keyring.LedgerCount() > cap(responses) { // The replicas supplied a newer manifest.
		return c.readAllLedgers(ctx, ids, awaited)
	}
	if gracePeriod != nil {
		err = nil
	}
	return records, answered, err
}

// removeStaleCopies reduces the ACTIVE views of one ID to at most one. A receipt
// that moves during a search can be seen at both ends, so it reads them again.
func (c *Client) removeStaleCopies(ctx context.Context, copies []Receipt, reachable label.Set) ([]Receipt, error) {
	if len(copies) < 2 {
		return copies, nil
	}
	_ = c.addTaint(ctx, copies, reachable) // Copies that no taint distinguishes cause ErrDuplicateReceipt.
	var current, clean []Receipt
	var ledgers label.Set
	for _, found := range copies {
		views, err := c.readRecords(ctx, found.Ledger, found.State.ID)
		if err != nil {
			return nil, err
		}
		if views[0].Status == message.StatusActive && views[0].State.Version == found.State.Version {
			current = append(current, found)
			ledgers.Add(found.Ledger)
			if found.TaintedBy.IsEmpty() && found.Label.DisputedBy.IsEmpty() {
				clean = append(clean, found)
			}
		}
	}
	switch {
	case len(current) == 0:
		return copies[:1], nil // It was current at one time during the search.
	case len(current) == 1:
		return current, nil
	case len(clean) == 1 && !slices.ContainsFunc(current, func(other Receipt) bool { return other.TaintedBy.Contains(clean[0].Ledger) }):
		return clean, nil
	}
	return nil, fmt.Errorf("%w: receipt %v, ledgers %v", ErrDuplicateReceipt, copies[0].State.ID, ledgers)
}

// followReceipt follows a record to the ledgers that took the receipt over. An
// OUTGOING receipt stays at its source if the destination is not reachable.
func (c *Client) followReceipt(ctx context.Context, found Receipt, reachable label.Set) (Receipt, error) {
	for found.Status == message.StatusMoved || found.Status == message.StatusOutgoing && reachable.Contains(found.MovedTo) {
		views, err := c.readRecords(ctx, found.MovedTo, found.State.ID)
		if err != nil {
			return Receipt{}, err
		}
		if !isLater(&views[0], &found.ReceiptView) {
			break
		}
		found = Receipt{ReceiptView: views[0], Ledger: found.MovedTo}
	}
	return found, nil
}
