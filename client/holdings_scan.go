package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// maxAdvanceRounds stops dishonest ledgers from citing each other's new blocks without end.
const maxAdvanceRounds = 16

// holdingsScan is one ledger's part of a listing.
type holdingsScan struct {
	ledger label.LedgerID
	pages  [][]message.ReceiptView
	// scanHeight is the height that the scanned replicas have committed.
	scanHeight uint64
	// events holds the owner's events from the start of the listing up to height.
	events []Event
	height uint64
	// citedHeight is the highest block of this ledger that the events of any scan cite.
	citedHeight uint64
	changes     map[message.ReceiptVersion]*versionChange
}

// versionChange is what the events say about one receipt version at its controller.
type versionChange struct {
	// view is from the scan, or else from the event that created the version.
	view *message.ReceiptView
	// consumers holds the ledgers that claim to have consumed the version.
	consumers label.Set
	// destinations holds the ledger that the controller exported it to, if any.
	destinations label.Set
}

// holdingsListing is the state of one ListHoldings call.
type holdingsListing struct {
	client *Client
	owner  Owner
	scans  map[label.LedgerID]*holdingsScan
	// available holds the ledgers that have answered every query so far.
	available label.Set
	err       error
}

// ListHoldings returns the live receipts of owner on ledgers, ordered by ID, and
// the ledgers that did not answer. It scans the ledgers and then applies the events
// that they committed meanwhile, so a receipt that moves among them is listed once.
func (c *Client) ListHoldings(ctx context.Context, owner Owner, ledgers label.Set) (views []*message.ReceiptView, unavailable label.Set, err error) {
	l := &holdingsListing{client: c, owner: owner, scans: map[label.LedgerID]*holdingsScan{}, available: ledgers}
	for ledger := range ledgers.All() {
		l.scans[ledger] = &holdingsScan{ledger: ledger, changes: map[message.ReceiptVersion]*versionChange{}}
	}
	startTimeout := pageTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		startTimeout = time.Until(deadline) / 2 // A ledger that is down must leave time for the others.
	}
	// The events start before any scanHeight is read, so they include the
	// consumption of each version that is created after a scanHeight.
	l.runPhase(ctx, func(ctx context.Context, scan *holdingsScan) (err error) {
		ctx, cancel := context.WithTimeout(ctx, startTimeout)
		defer cancel()
		scan.height, err = c.getHeight(ctx, scan.ledger)
		return err
	})
	l.runPhase(ctx, l.scanLedger)
	l.runPhase(ctx, func(ctx context.Context, scan *holdingsScan) error { return l.readEvents(ctx, scan, math.MaxUint64) })
	// An input of a settlement can be newer than the events read from its source.
	for roundCount := 0; l.err == nil && l.raiseCitedHeights(); roundCount++ {
		if roundCount == maxAdvanceRounds {
			l.err = fmt.Errorf("%w: the ledgers still cite newer blocks after %d rounds", ErrUnavailable, maxAdvanceRounds)
		}
		l.runPhase(ctx, func(ctx context.Context, scan *holdingsScan) error { return l.readEvents(ctx, scan, scan.citedHeight) })
	}
	for _, scan := range l.scans {
		for index := range scan.events {
			l.recordChanges(scan.ledger, &scan.events[index].Details, scan.events[index].Height)
		}
	}
	if l.runPhase(ctx, l.applyChanges); l.err != nil {
		return nil, unavailable, l.err
	}
	var pages [][]message.ReceiptView
	for ledger := range ledgers.All() {
		pages = append(pages, l.scans[ledger].pages...)
	}
	views = mergeHoldings(pages...)
	for _, view := range views {
		c.faults.addTaint(view)
	}
	return views, ledgers.Subtract(l.available), nil
}

// runPhase calls phase for the available ledgers concurrently, and waits for all.
// It does nothing once l.err is set.
func (l *holdingsListing) runPhase(ctx context.Context, phase func(context.Context, *holdingsScan) error) {
	if l.err != nil {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	responses := callLedgers(l.available, func(ledger label.LedgerID) (struct{}, error) { return struct{}{}, phase(ctx, l.scans[ledger]) })
	for range cap(responses) {
		if response := <-responses; errors.Is(response.err, ErrUnavailable) {
			l.available = l.available.Subtract(label.NewSet(response.ledger))
		} else if response.err != nil && l.err == nil {
			l.err = response.err
			cancel()
		}
	}
}

func (l *holdingsListing) scanLedger(ctx context.Context, scan *holdingsScan) (err error) {
	scan.scanHeight, err = l.client.getHeight(ctx, scan.ledger)
	for rangeIndex, isLastRange := uint32(0), false; !isLastRange && err == nil; rangeIndex++ {
		var page []message.ReceiptView
		page, isLastRange, err = l.client.readHoldingsRange(ctx, l.owner, scan.ledger, scan.scanHeight, rangeIndex)
		scan.pages = append(scan.pages, page)
	}
	return err
}

// readEvents extends scan.events up to height, or to the current height if that is lower.
func (l *holdingsListing) readEvents(ctx context.Context, scan *holdingsScan, height uint64) error {
	if height <= scan.height {
		return nil
	}
	currentHeight, err := l.client.getHeight(ctx, scan.ledger)
	for height = min(height, currentHeight); err == nil && scan.height < height; {
		var page FeedPage
		page, err = l.client.readFeedRange(ctx, l.owner, scan.ledger, scan.height, height)
		scan.events, scan.height = append(scan.events, page.Events...), page.Next[scan.ledger]
	}
	return err
}

// raiseCitedHeights updates each citedHeight, and reports whether any changed.
func (l *holdingsListing) raiseCitedHeights() (isRaised bool) {
	for _, scan := range l.scans {
		for index := range scan.events {
			for _, input := range scan.events[index].Details.Inputs {
				if source := l.scans[input.Source]; source != nil && input.SourceHeight > source.citedHeight {
					source.citedHeight, isRaised = input.SourceHeight, true
				}
			}
		}
	}
	return isRaised
}

func getVersion(view *message.ReceiptView) message.ReceiptVersion {
	return message.ReceiptVersion{ID: view.State.ID, Version: view.State.Version}
}

// getChange returns the entry of version at controller. That of an unlisted ledger is not stored.
func (l *holdingsListing) getChange(controller label.LedgerID, version message.ReceiptVersion) *versionChange {
	scan := l.scans[controller]
	if scan == nil {
		return new(versionChange)
	}
	if scan.changes[version] == nil {
		scan.changes[version] = new(versionChange)
	}
	return scan.changes[version]
}

func (l *holdingsListing) recordChanges(ledger label.LedgerID, event *message.Event, height uint64) {
	for index, version := range listConsumedVersions(event) {
		controller := ledger
		if index < len(event.Inputs) {
			controller = event.Inputs[index].Source
		}
		l.getChange(controller, version).consumers.Add(ledger)
	}
	if event.Kind == message.EventExported {
		for _, version := range event.Versions {
			l.getChange(ledger, version).destinations.Add(event.Ledger)
		}
	}
	if height <= l.scans[ledger].scanHeight {
		return // The scan has the outputs that were still live.
	}
	for index := range event.Receipts {
		if view := &event.Receipts[index]; view.Status.IsLive() && view.State.Owner == l.owner.PublicKey && checkView(ledger, view) == nil {
			l.getChange(ledger, getVersion(view)).view = view
		}
	}
}

// applyChanges adds the created versions to scan.pages and removes the consumed ones.
// It reads each again, because its status and label may have changed.
func (l *holdingsListing) applyChanges(ctx context.Context, scan *holdingsScan) error {
	if len(scan.changes) == 0 {
		return nil
	}
	versions := slices.Collect(maps.Keys(scan.changes))
	ids := make([]receipt.ID, len(versions))
	for index, version := range versions {
		ids[index] = version.ID
	}
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	currentViews, err := l.client.Read(ctx, scan.ledger, ids...)
	if err != nil {
		return err
	}
	for index, page := range scan.pages {
		scan.pages[index] = slices.DeleteFunc(page, func(view message.ReceiptView) bool {
			change := scan.changes[getVersion(&view)]
			if change != nil {
				scanned := view
				change.view = &scanned
			}
			return change != nil
		})
	}
	var page []message.ReceiptView
	for index, version := range versions {
		change, current := scan.changes[version], &currentViews[index]
		if change.view == nil {
			continue
		}
		isCurrent := current.Status.IsLive() && getVersion(current) == version
		if isCurrent {
			change.view = current
		}
		if change.view.Status == message.StatusOutgoing {
			change.destinations.Add(change.view.MovedTo)
		}
		// A settlement by any ledger but the controller or the destination is invented.
		isConsumed := change.consumers.Contains(scan.ledger) || !change.consumers.Intersect(change.destinations).IsEmpty()
		isConsumedElsewhere := !isCurrent && !change.destinations.Subtract(l.available).IsEmpty()
		if !isConsumed && !isConsumedElsewhere {
			page = append(page, *change.view)
		}
	}
	scan.pages = append(scan.pages, page)
	return nil
}
