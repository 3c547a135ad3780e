package listing

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
)

// unlistedLedgerTimeout is how long a listing waits for a destination that it does not list.
const unlistedLedgerTimeout = 1500 * time.Millisecond

// change is what happened to one receipt version at its controller.
type change[T any] struct {
	// entries are the selected records, from the scan or from the event that created the version. Only a forgery makes them several.
	entries []changedEntry[T]
	// consumers holds the ledgers that claim to have consumed the version.
	consumers label.Set
	// destinations holds the ledger that the controller exported it to, if any.
	destinations label.Set
}

type changedEntry[T any] struct {
	entry[T]
	// isCurrent reports that the controller still had the record at the end.
	isCurrent bool
}

// isConsumed ignores a settlement by any ledger but the controller or the destination, which is invented.
func (c *change[T]) isConsumed(controller label.LedgerID) bool {
	return c.consumers.Contains(controller) || c.consumers.Intersects(c.destinations)
}

// removeEntry returns the entry that record had, or the zero value.
func (c *change[T]) removeEntry(record heldRecord) (removed changedEntry[T]) {
	if index := slices.IndexFunc(c.entries, func(candidate changedEntry[T]) bool { return candidate.heldRecord == record }); index >= 0 {
		removed = c.entries[index]
		c.entries = slices.Delete(c.entries, index, index+1)
	}
	return removed
}

func (c *change[T]) setEntry(selected entry[T], isCurrent bool) {
	c.removeEntry(selected.heldRecord)
	c.entries = append(c.entries, changedEntry[T]{selected, isCurrent})
	if selected.isExported {
		c.destinations.Add(selected.destination)
	}
}

func (s *ledgerScan[T]) getChange(version message.ReceiptVersion) *change[T] {
	if s.changes[version] == nil {
		s.changes[version] = new(change[T])
	}
	return s.changes[version]
}

// findSettledExports asks the destination of each OUTGOING receipt whether it has
// settled the order, which may have been before the listing's first event.
func (l *listing[T]) findSettledExports(ctx context.Context) {
	exports := map[label.LedgerID][]heldRecord{}
	for _, scan := range l.scans {
		for _, page := range scan.pages {
			for _, scanned := range page {
				if scanned.isExported {
					exports[scanned.destination] = append(exports[scanned.destination], scanned.heldRecord)
				}
			}
		}
	}
	var mutex sync.Mutex
	queryDestination := func(ctx context.Context, destination label.LedgerID) error {
		return readVersions(ctx, l.source, destination, exports[destination], func(exported heldRecord, view *message.ReceiptView) {
			if hasArrived(exported.HeldVersion, view) {
				mutex.Lock()
				defer mutex.Unlock()
				l.scans[exported.Controller].getChange(exported.ReceiptVersion).consumers.Add(destination)
			}
		})
	}
	unlistedContext, cancel := context.WithTimeout(ctx, unlistedLedgerTimeout)
	defer cancel()
	var unlisted sync.WaitGroup
	for destination := range exports {
		if l.scans[destination] == nil {
			unlisted.Go(func() { _ = queryDestination(unlistedContext, destination) }) // Without an answer, the receipts stay OUTGOING.
		}
	}
	l.runPhase(func(scan *ledgerScan[T]) error { return queryDestination(ctx, scan.ledger) })
	unlisted.Wait()
}

// readEvents records the events up to maxHeight, or up to the current height if that is lower.
func (s *ledgerScan[T]) readEvents(ctx context.Context, maxHeight uint64) error {
	currentHeight, err := s.source.GetHeight(ctx, s.ledger)
	for maxHeight = min(maxHeight, currentHeight); err == nil && s.eventHeight < maxHeight; {
		s.eventHeight, err = s.source.ReadEvents(ctx, s.ledger, s.eventHeight, maxHeight, s.recordEvent)
	}
	return err
}

func (s *ledgerScan[T]) recordEvent(height uint64, event *message.Event) {
	s.consumed = AppendConsumedVersions(s.consumed, s.ledger, event)
	for _, input := range event.Inputs {
		s.sourceHeights[input.Source] = max(s.sourceHeights[input.Source], input.SourceHeight)
	}
	switch event.Kind {
	case message.EventExported:
		for _, version := range event.Versions {
			s.getChange(version).destinations.Add(event.Ledger)
		}
	case message.EventIssued, message.EventSettled, message.EventRestored, message.EventReclaimed:
		if height <= s.scanHeight {
			return // The scan has the outputs that were still live.
		}
		for index := range event.Receipts {
			if created, isSelected := s.selectEntry(&event.Receipts[index]); isSelected {
				s.getChange(created.ReceiptVersion).setEntry(created, false)
			}
		}
	default:
	}
}

func (l *listing[T]) recordConsumers() {
	for consumer, scan := range l.scans {
		for _, consumed := range scan.consumed {
			if controller := l.scans[consumed.Controller]; controller != nil {
				controller.getChange(consumed.ReceiptVersion).consumers.Add(consumer)
			}
		}
	}
}

// applyChanges moves the changed versions from s.pages to s.changes. It reads the
// unconsumed ones again, because their status and label may have changed.
func (s *ledgerScan[T]) applyChanges(ctx context.Context) error {
	for index, page := range s.pages {
		s.pages[index] = slices.DeleteFunc(page, func(scanned entry[T]) bool {
			changed := s.changes[scanned.ReceiptVersion]
			if changed != nil {
				changed.setEntry(scanned, false)
			}
			return changed != nil
		})
	}
	var unconsumed []heldRecord
	for _, changed := range s.changes {
		for _, candidate := range changed.entries {
			if candidate.hasSlot || len(changed.entries) > 1 || !changed.isConsumed(s.ledger) {
				unconsumed = append(unconsumed, candidate.heldRecord)
			}
		}
	}
	return readVersions(ctx, s.source, s.ledger, unconsumed, func(held heldRecord, view *message.ReceiptView) {
		changed := s.changes[held.ReceiptVersion]
		previous := changed.removeEntry(held)
		if !view.Status.IsLive() || GetVersion(view) != held.ReceiptVersion {
			changed.setEntry(previous.entry, false)
		} else if current, isSelected := s.selectEntry(view); isSelected {
			changed.setEntry(current, true)
		}
	})
}

// listChangedEntries returns the changed versions that are still live. complete
// holds the ledgers all of whose settlements are known.
func (s *ledgerScan[T]) listChangedEntries(complete label.Set) (entries []entry[T]) {
	for _, changed := range s.changes {
		for _, candidate := range changed.entries {
			isBesideConsumed := candidate.hasSlot && candidate.isCurrent && !candidate.isExported
			if isBesideConsumed || !changed.isConsumed(s.ledger) && (candidate.isCurrent || changed.destinations.IsSubsetOf(complete)) {
				entries = append(entries, candidate.entry)
			}
		}
	}
	return entries
}
