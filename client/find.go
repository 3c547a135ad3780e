package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// How long a search waits for the remaining ledgers, so that one that is down
// does not block receipts that are elsewhere.
const (
	// activeGracePeriod applies once every receipt has been found ACTIVE, if the remaining ledgers seem down.
	activeGracePeriod = 300 * time.Millisecond
	// recordGracePeriod applies once every receipt has some record.
	recordGracePeriod = 1500 * time.Millisecond
)

// maxConcurrentSelections is the number of archive queries that a replica runs for one client.
const maxConcurrentSelections = 8

// ErrDuplicateReceipt reports an ID that is live at several ledgers, which
// only a dishonest ledger can cause. Client.Read shows each copy and its label.
var ErrDuplicateReceipt = errors.New("receipt is active at several ledgers")

var errReceiptMoved = fmt.Errorf("%w: the receipt moved during the search", ErrUnavailable)

// Receipt is the view of a receipt at Ledger.
type Receipt struct {
	message.ReceiptView
	Ledger label.LedgerID
	// Unavailable holds the ledgers that the call asked, and that did not answer in time.
	Unavailable label.Set
	// IsControllerUnverified reports that the record may be a forgery or a stale copy: the issuer that the ID names has not
	// registered it, and one of Unavailable may hold the real receipt, or it claims to be confirmed, or that ledger is not its issuer.
	IsControllerUnverified bool
	// ReclaimedAs holds the receipts by which issuers replaced this one after a retirement. If the
	// record is live nevertheless, it is a copy that they will never confirm.
	ReclaimedAs []receipt.ID
	// Shares says which issuers' metal was replaced and which was not. A live receipt has only its replaced shares and those of retired issuers.
	Shares []RetiredShare
	// ReclaimsUnknownAt holds the ledgers that may have replaced this receipt and pruned that event. ReclaimedAs then lacks their receipts.
	ReclaimsUnknownAt label.Set
	// Retired holds the retired ledgers at which the search ended, without a live record or a replacement.
	Retired label.Set
}

func isActive(found Receipt) bool { return found.Status == message.StatusActive }

// isLater reports whether view records a later step of a receipt than other.
func isLater(view, other *message.ReceiptView) bool {
	return view.State.Version > other.State.Version || view.State.Version == other.State.Version && view.Status > other.Status
}

// FindReceipts returns each of ids as its controller shows it, or else its last record. It asks the issuer that
// the ID names, the controller and, for a second copy, a few other ledgers. It searches all ledgers if that issuer has not registered
// a live record, or the network was upgraded from an earlier release. An ID has message.StatusUnknown only if
// every ledger says so. It completes the taint as AddTaint does, and returns the
// receipts also with ErrTaintUnverified.
//
// If the receipt was exported to a ledger that does not answer, a record elsewhere
// needs its issuer's confirmation. Without that, FindReceipts waits for that ledger.
func (c *Client) FindReceipts(ctx context.Context, ids ...receipt.ID) ([]Receipt, error) {
	// The reports come first, so that the handshakes count against no grace period of the search.
	ledgers := c.keyring.RemainingLedgers()
	reported := ledgers.Subtract(c.waitForAllReports(ctx, ledgers))
	results, err := c.searchLedgers(ctx, ids, c.searchHomesAndPanel, c.searchAllLedgersAndHomes)
	if err == nil {
		err = c.checkCreations(ctx, results)
	}
	if err != nil {
		return nil, err
	}
	return results, c.addTaintOfOtherLedgers(ctx, results, reported)
}

// LocateReceipts is FindReceipts without the other ledgers, and with only the taint that the
// client knows, for callers such as those that build an order.
func (c *Client) LocateReceipts(ctx context.Context, ids ...receipt.ID) ([]Receipt, error) {
	return c.searchLedgers(ctx, ids, c.searchHomes, c.searchAllLedgers)
}

// LocateReceiptsAt is LocateReceipts without the search, for a caller that knows the ledger. A slot key selects its record, even a forgery.
func (c *Client) LocateReceiptsAt(ctx context.Context, ledger label.LedgerID, ids ...receipt.ID) ([]Receipt, error) {
	views, err := c.readRecords(ctx, ledger, ids...)
	for index := 0; err == nil && index < len(views); index++ {
		if !ids[index].IsSlotKey() {
			err = c.maybeReplaceForgery(ctx, ledger, &views[index])
		}
	}
	found := make([]Receipt, len(views))
	for index, view := range views {
		found[index] = Receipt{ReceiptView: view, Ledger: ledger, IsControllerUnverified: c.isForeignToHome(&view)}
	}
	return found, err
}

// searchLedgers calls searchAll for those of ids for which searchHomes has no result.
func (c *Client) searchLedgers(ctx context.Context, ids []receipt.ID, searchHomes func(context.Context, []receipt.ID) []*Receipt,
	searchAll func(context.Context, []receipt.ID) ([]Receipt, error),
) ([]Receipt, error) {
	if !c.Network().HasOnlyHomeIDs() {
		return searchAll(ctx, ids) // An earlier ID can name a ledger that has forged it.
	}
	results := make([]Receipt, len(ids))
	var missingIDs []receipt.ID
	var missingIndexes []int
	for index, found := range searchHomes(ctx, ids) {
		if found == nil {
			missingIDs, missingIndexes = append(missingIDs, ids[index]), append(missingIndexes, index)
			continue
		}
		found.addMissingShares(&found.State, c.keyring.RetiredLedgers(), label.Set{})
		results[index] = *found
	}
	if len(missingIDs) == 0 {
		return results, nil
	}
	searched, err := searchAll(ctx, missingIDs)
	if err != nil {
		return nil, err
	}
	for index := range searched {
		results[missingIndexes[index]] = searched[index]
	}
	return results, nil
}

func (c *Client) searchAllLedgers(ctx context.Context, ids []receipt.ID) ([]Receipt, error) {
	records, answered, err := c.readCurrentLedgers(ctx, ids)
	if err != nil {
		return nil, err
	}
	results, err := c.selectVerifiedRecords(ctx, ids, records, answered)
	if err != nil {
		return nil, err
	}
	return results, c.addReclaims(ctx, results, answered)
}

// selectVerifiedRecords calls selectVerifiedRecord for each of ids and its list of records.
func (c *Client) selectVerifiedRecords(ctx context.Context, ids []receipt.ID, records [][]Receipt, answered label.Set) ([]Receipt, error) {
	results := make([]Receipt, len(ids))
	group, groupContext := errgroup.WithContext(withSearchSequence(ctx))
	group.SetLimit(maxConcurrentSelections)
	for index, id := range ids {
		group.Go(func() (err error) {
			results[index], err = c.selectVerifiedRecord(groupContext, id, records[index], answered)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	c.markUnverified(ctx, results)
	return results, nil
}

// selectVerifiedRecord repeats the search while the selected record conflicts with an
// export. If all ledgers are honest and answer, no conflict occurs twice.
func (c *Client) selectVerifiedRecord(ctx context.Context, id receipt.ID, records []Receipt, answered label.Set) (Receipt, error) {
	var previous exportConflict
	for errorCount := 0; ; errorCount++ {
		credible, forged, err := c.separateForgeries(ctx, records, answered)
		if err != nil {
			return Receipt{}, err
		}
		selected, cause := c.selectRecord(ctx, id, credible, forged, answered)
		awaited := answered
		if cause == nil {
			export := c.findConflictingExport(ctx, &selected, credible, forged, answered)
			if export == nil {
				selected.Unavailable = c.keyring.RemainingLedgers().Subtract(answered.Union(label.NewSet(selected.Ledger)))
				return selected, nil
			}
			if ctx.Err() != nil && errorCount == 0 {
				return Receipt{}, fmt.Errorf("%w: the record of receipt %v at ledger %d was not verified in time: %w", ErrUnavailable, id, selected.Ledger, ctx.Err())
			}
			conflict := newExportConflict(&selected, export, answered)
			if conflict == previous && conflict.hasDestinationAnswered {
				return Receipt{}, conflict.describeConflict(ErrDuplicateReceipt)
			}
			previous, cause = conflict, conflict.describeConflict(ErrUnavailable)
			if isSkipped(ctx, export.MovedTo) {
				return Receipt{}, cause
			}
			awaited.Add(export.MovedTo)
		} else if !errors.Is(cause, errReceiptMoved) {
			return Receipt{}, cause
		}
		timing.Sleep(ctx, computeBackoff(errorCount))
		var repeated [][]Receipt
		repeated, answered, err = c.readAllLedgers(ctx, []receipt.ID{id}, awaited)
		if ctx.Err() != nil {
			return Receipt{}, fmt.Errorf("%w: %w", cause, ctx.Err())
		} else if err != nil {
			return Receipt{}, err
		}
		records = repeated[0]
	}
}

// selectRecord prefers a live record to a tombstone, which has no label and which
// any dishonest ledger can invent, also as the successor of an invented export.
func (c *Client) selectRecord(ctx context.Context, id receipt.ID, records, forged []Receipt, reachable label.Set) (selected Receipt, err error) {
	selected.State.ID = id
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
	switch {
	case len(active) > 1:
		return c.selectCopy(ctx, active, reachable)
	case len(active) == 1:
		return active[0], nil
	case len(outgoing) == 0:
		return c.followReceipt(ctx, selected, forged, reachable)
	}
	slices.SortFunc(outgoing, func(a, b Receipt) int { return cmp.Compare(b.State.Version, a.State.Version) })
	for _, record := range outgoing {
		selected, err = c.followReceipt(ctx, record, forged, reachable)
		if err != nil || selected.Status.IsLive() {
			break
		}
	}
	return selected, err
}

// readRecords is Read, but succeeds if no other ledger answers.
func (c *Client) readRecords(ctx context.Context, ledger label.LedgerID, ids ...receipt.ID) ([]message.ReceiptView, error) {
	return c.readViews(ledger, ids, &readCall{ctx: ctx, addsTaint: true})
}

// readAllLedgers returns the records of each ID and the ledgers that answered. It
// waits longer for those of awaited.
func (c *Client) readAllLedgers(ctx context.Context, ids []receipt.ID, awaited label.Set) (records [][]Receipt, answered label.Set, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	searched := c.keyring.RemainingLedgers()
	responses := callLedgers(searched, func(ledger label.LedgerID) ([][]Receipt, error) {
		return c.readAllSlots(&readCall{ctx: ctx, addsTaint: true}, ledger, ids...)
	})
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
			for index := range response.value {
				records[index] = append(records[index], response.value[index]...)
			}
		}
		if awaited.IsSubsetOf(answered) && !lacksActiveRecord(records) {
			gracePeriod = time.After(c.selectGracePeriod(answered))
		} else if !slices.ContainsFunc(records, func(found []Receipt) bool { return found == nil }) {
			gracePeriod = time.After(c.recordGracePeriod)
		}
	}
	if c.keyring.RemainingLedgers() != searched { // The replicas supplied a newer manifest or a retirement.
		return c.readAllLedgers(ctx, ids, awaited)
	}
	if gracePeriod != nil {
		err = nil
	}
	return records, answered, err
}

// selectGracePeriod returns how long a search that has found ACTIVE records waits for the other ledgers.
// One that is only slow or far away may hold the real receipt, of which a faster ledger has a copy.
func (c *Client) selectGracePeriod(answered label.Set) time.Duration {
	for ledger := range c.keyring.RemainingLedgers().Subtract(answered).All() {
		if !c.getSession(ledger).seemsUnresponsive() {
			return c.recordGracePeriod
		}
	}
	return c.activeGracePeriod
}

// selectCopy returns the real one of several ACTIVE views of one ID. A receipt
// that moves during a search can be seen at both ends, so it reads them again.
func (c *Client) selectCopy(ctx context.Context, copies []Receipt, reachable label.Set) (Receipt, error) {
	var ledgers label.Set
	for _, found := range copies {
		ledgers.Add(found.Ledger)
		if c.faults.getProvenFaults().Contains(found.Ledger) {
			// A faulty ledger could change its copy before every read, so that the search would never end.
			continue
		}
		views, err := c.readRecords(ctx, found.Ledger, found.ComputeKey())
		if err != nil {
			return Receipt{}, err
		}
		if views[0].Status != message.StatusActive || views[0].State.Version != found.State.Version {
			return Receipt{}, errReceiptMoved
		}
	}
	_ = c.AddTaint(ctx, copies) // Copies that no taint distinguishes cause ErrDuplicateReceipt.
	for _, clean := range copies {
		if clean.TaintedBy.IsEmpty() && clean.Label.DisputedBy.IsEmpty() && !slices.ContainsFunc(copies, func(other Receipt) bool {
			return !clean.hasSameSlot(other) && !c.supersedesCopy(ctx, &clean, &other, reachable)
		}) {
			return clean, nil
		}
	}
	return Receipt{}, fmt.Errorf("%w: receipt %v, ledgers %v", ErrDuplicateReceipt, copies[0].State.ID, ledgers)
}

// followReceipt follows a record to the ledgers that took the receipt over. An
// OUTGOING receipt stays at its source if the destination is not reachable.
func (c *Client) followReceipt(ctx context.Context, found Receipt, forged []Receipt, reachable label.Set) (Receipt, error) {
	for found.Status == message.StatusMoved || found.Status == message.StatusOutgoing && reachable.Contains(found.MovedTo) {
		records, err := c.readAllSlots(&readCall{ctx: ctx, addsTaint: true}, found.MovedTo, found.State.ID)
		if errors.Is(err, ErrLedgerRetired) {
			break
		}
		if err != nil {
			return Receipt{}, err
		}
		index := slices.IndexFunc(records[0], func(next Receipt) bool {
			return isLater(&next.ReceiptView, &found.ReceiptView) && !slices.ContainsFunc(forged, next.hasSameSlot)
		})
		if index < 0 {
			break
		}
		found = records[0][index]
	}
	return found, nil
}

// lacksActiveRecord reports whether some ID has no ACTIVE record. records has one list per ID.
func lacksActiveRecord(records [][]Receipt) bool {
	return slices.ContainsFunc(records, func(found []Receipt) bool { return !slices.ContainsFunc(found, isActive) })
}
