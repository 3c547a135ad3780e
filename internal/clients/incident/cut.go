package incident

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"unique"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/listing"
	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// maxCutRounds stops dishonest ledgers from citing each other's new blocks without end.
const maxCutRounds = 64

// account is one issuer's metal of one kind.
type account struct {
	kind   unique.Handle[string]
	issuer label.LedgerID
}

// holding is one issuer's share of one receipt version.
type holding struct {
	message.ReceiptVersion
	account
	quantity uint64
	// isSuspect means unconfirmed or tainted.
	isSuspect bool
}

// ledgerCut is a ledger's state at height: a scan, which spans many blocks, corrected
// by the events of those blocks. No part of it rests on a single replica.
type ledgerCut struct {
	source *exposureSource
	ledger label.LedgerID
	height uint64
	// scanHeight is the height that the scanned replicas had committed.
	scanHeight uint64
	// holdings has every version that was scanned or created; some are in consumed of some ledger.
	holdings []holding
	consumed []listing.HeldVersion
	// outgoing holds the states that the scan found OUTGOING, by destination and order.
	outgoing map[label.LedgerID]map[receipt.OrderID][]receipt.State
	// destinations holds the destination of each version that has been OUTGOING.
	destinations map[message.ReceiptVersion]label.LedgerID
	// sourceHeights holds, by ledger, the highest block that the cut depends on.
	sourceHeights [label.MaxLedgers]uint64

	// totals holds the claims of single replicas, each at its own height.
	totals []auditquery.Totals
	// redeemed holds the heights of the redemptions, whose events have no quantity.
	redeemed map[message.ReceiptVersion]uint64
}

func newLedgerCut(c ledgerClient, ledger label.LedgerID) *ledgerCut {
	return &ledgerCut{
		source: &exposureSource{window: new(listing.Window), ledgerClient: c, scansAllReceipts: true}, ledger: ledger, outgoing: map[label.LedgerID]map[receipt.OrderID][]receipt.State{},
		destinations: map[message.ReceiptVersion]label.LedgerID{}, redeemed: map[message.ReceiptVersion]uint64{},
	}
}

func (l *ledgerCut) readStartHeight(ctx context.Context) (err error) {
	l.height, err = l.source.GetHeight(ctx, l.ledger)
	return err
}

// maxConcurrentRanges bounds the ranges in flight over all ledgers, because many connections starve each other on a slow link.
const maxConcurrentRanges = 3

func (l *ledgerCut) scanTable(ctx context.Context, rangeSlots chan struct{}) (err error) {
	l.scanHeight, err = l.source.GetHeight(ctx, l.ledger)
	for rangeIndex, isLastRange := uint32(0), false; err == nil && !isLastRange; rangeIndex++ {
		if err := listing.CheckRangeIndex(l.ledger, rangeIndex); err != nil {
			return err
		}
		rangeSlots <- struct{}{} // The holders end with ctx.
		isLastRange, err = l.source.ScanRange(ctx, l.ledger, l.scanHeight, rangeIndex, l.addScannedView)
		<-rangeSlots
	}
	return err
}

func (l *ledgerCut) addScannedView(view *message.ReceiptView) {
	if !view.Status.IsLive() {
		return
	}
	l.addView(view)
	if view.Status != message.StatusOutgoing {
		return
	}
	l.destinations[listing.GetVersion(view)] = view.MovedTo
	if l.outgoing[view.MovedTo] == nil {
		l.outgoing[view.MovedTo] = map[receipt.OrderID][]receipt.State{}
	}
	copied, _ := message.ParseReceiptView(view.AppendTo(nil)) // The scan reuses the memory of view, which it has decoded.
	l.outgoing[view.MovedTo][view.OrderID] = append(l.outgoing[view.MovedTo][view.OrderID], copied.State)
}

// mayBeConsumedBy reports whether ledger controls version or is its destination.
// A settlement by any other ledger is invented.
func (l *ledgerCut) mayBeConsumedBy(ledger label.LedgerID, version message.ReceiptVersion) bool {
	destination, isExported := l.destinations[version]
	return ledger == l.ledger || isExported && ledger == destination
}

func (l *ledgerCut) addView(view *message.ReceiptView) {
	kind := unique.Make(view.State.Kind)
	for _, share := range view.State.Backing {
		l.holdings = append(l.holdings, holding{listing.GetVersion(view), account{kind, share.Issuer}, share.Quantity, isSuspect(view)})
	}
}

func isSuspect(view *message.ReceiptView) bool { return !view.Confirmed || !view.TaintedBy.IsEmpty() }

// advanceTo applies the events up to a committed height.
func (l *ledgerCut) advanceTo(ctx context.Context, height uint64) (err error) {
	for err == nil && l.height < height {
		l.height, err = l.source.ReadEvents(ctx, l.ledger, l.height, height, l.applyEvent)
	}
	return err
}

// visitEvents decodes the events of one block. An event is valid only during the call of visit.
func visitEvents(block []byte, visit func(*message.Event)) error {
	var event message.Event
	for events := codec.NewReader(block); events.Len() > 0; visit(&event) {
		reader := codec.NewReader(events.ReadBytes())
		reader.Advance(event.DecodeAt(reader.Position()))
		if reader.Finish() != nil {
			return reader.Err()
		}
	}
	return nil
}

func (l *ledgerCut) applyEvent(height uint64, event *message.Event) {
	if event.Kind == message.EventExported {
		for _, version := range event.Versions {
			l.destinations[version] = event.Ledger
		}
	}
	l.consumed = listing.AppendConsumedVersions(l.consumed, l.ledger, event)
	for _, input := range event.Inputs {
		l.sourceHeights[input.Source] = max(l.sourceHeights[input.Source], input.SourceHeight)
	}
	for index := range event.Receipts {
		view := &event.Receipts[index]
		switch event.Kind {
		case message.EventIssued, message.EventSettled, message.EventRestored, message.EventReclaimed:
			if height > l.scanHeight { // The scan has the earlier outputs that were still live.
				l.addView(view)
			}
			if event.Kind == message.EventIssued {
				l.addOutstanding(height, view.State.Kind, new(big.Int).SetUint64(view.State.Backing.Total()))
			}
		case message.EventRedeemed:
			l.redeemed[listing.GetVersion(view)] = height
		default:
		}
	}
}

// removeRepeatedHoldings keeps one of each holding that was both scanned and created, or scanned in two ranges.
func (l *ledgerCut) removeRepeatedHoldings() {
	compareHoldings := func(a, b holding) int {
		if order := bytes.Compare(a.ID[:], b.ID[:]); order != 0 {
			return order
		}
		return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(a.issuer, b.issuer), cmp.Compare(a.quantity, b.quantity), cmp.Compare(a.kind.Value(), b.kind.Value()))
	}
	slices.SortFunc(l.holdings, compareHoldings)
	l.holdings = slices.CompactFunc(l.holdings, func(a, b holding) bool { return compareHoldings(a, b) == 0 })
}

// networkCut holds the cuts of the remaining ledgers.
type networkCut map[label.LedgerID]*ledgerCut

// readNetworkCut reads ledgers at heights at which each receipt in motion is counted exactly once.
func readNetworkCut(ctx context.Context, c ledgerClient, ledgers label.Set) (networkCut, error) {
	cuts, rangeSlots := networkCut{}, make(chan struct{}, maxConcurrentRanges)
	for ledger := range ledgers.All() {
		cuts[ledger] = newLedgerCut(c, ledger)
	}
	// Each phase ends at all ledgers before the next starts. The events then include the consumption of each
	// version that is created after a scanHeight, and each settlement that a scan or a read has seen.
	for _, phase := range []func(*ledgerCut) error{
		func(cut *ledgerCut) error { return cut.readStartHeight(ctx) },
		func(cut *ledgerCut) error { return cut.scanTable(ctx, rangeSlots) },
		func(cut *ledgerCut) error { return cut.findEarlierSettlements(ctx, cuts) },
		func(cut *ledgerCut) error { return cut.readTotals(ctx) },
	} {
		if err := cuts.runPhase(phase); err != nil {
			return nil, err
		}
	}
	return cuts, cuts.includeCitedBlocks(ctx)
}

func (n networkCut) runPhase(phase func(*ledgerCut) error) error {
	_, errs := CallLedgers(label.NewSet(slices.Collect(maps.Keys(n))...), func(ledger label.LedgerID) (none struct{}, err error) {
		if err := phase(n[ledger]); err != nil {
			return none, fmt.Errorf("scan ledger %d: %w", ledger, err)
		}
		return none, nil
	})
	return cmp.Or(errs...)
}

// includeCitedBlocks advances the cuts until they include the export of every settlement. It does not wait for
// a cited block above its ledger's current height, which is invented or on another fork.
func (n networkCut) includeCitedBlocks(ctx context.Context) error {
	for range maxCutRounds {
		var cited, none [label.MaxLedgers]uint64
		for _, cut := range n {
			for source, height := range cut.sourceHeights {
				cited[source] = max(cited[source], height)
			}
			cut.sourceHeights = none
		}
		if cited == none {
			return nil
		}
		err := n.runPhase(func(cut *ledgerCut) error {
			if cited[cut.ledger] <= cut.height {
				return nil
			}
			currentHeight, err := cut.source.GetHeight(ctx, cut.ledger)
			if err != nil {
				return err
			}
			return cut.advanceTo(ctx, min(cited[cut.ledger], currentHeight))
		})
		if err != nil {
			return err
		}
	}
	return fmt.Errorf("%w: newer blocks are still cited after %d rounds", listing.ErrLimitExceeded, maxCutRounds)
}

// findEarlierSettlements consumes the receipts that sources still had OUTGOING although this destination
// had settled them. The archive may lack the settlement, so the destination's records decide the other orders.
func (l *ledgerCut) findEarlierSettlements(ctx context.Context, sources networkCut) error {
	for _, source := range sources {
		inputs := source.outgoing[l.ledger]
		var undecided []receipt.State
		for orders := range slices.Chunk(slices.Collect(maps.Keys(inputs)), auditquery.MaxSettlementOrders) {
			heights, err := queryMatchingJSON[[]uint64](ctx, l.source, l.ledger, auditquery.QuerySettlements, orders)
			if err != nil && !errors.Is(err, client.ErrPruned) {
				return err
			}
			for index, order := range orders {
				if index >= len(heights) || heights[index] == 0 {
					undecided = append(undecided, inputs[order]...)
					continue
				}
				for _, state := range inputs[order] {
					l.consumed = append(l.consumed, listing.HeldVersion{ReceiptVersion: message.ReceiptVersion{ID: state.ID, Version: state.Version}, Controller: source.ledger})
				}
			}
		}
		arrived, err := listing.FindArrivedVersions(ctx, l.source, source.ledger, l.ledger, undecided)
		if err != nil {
			return err
		}
		l.consumed = append(l.consumed, arrived...)
	}
	return nil
}
