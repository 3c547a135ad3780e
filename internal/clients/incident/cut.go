package incident

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"time"
	"unique"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/listing"
	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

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

// ledgerCut is one replica's view of its ledger at height: a scan, which
// spans many blocks, corrected by the events of those blocks.
type ledgerCut struct {
	client  *client.Client
	replica proof.ReplicaID
	height  uint64
	// holdings has every version that was scanned or created; some are in consumed of some ledger.
	holdings []holding
	consumed []listing.HeldVersion
	// scannedCount is the number of holdings that the scan found.
	scannedCount int
	// outgoing holds the versions that have been OUTGOING, by destination and order.
	outgoing map[label.LedgerID]map[receipt.OrderID][]listing.HeldVersion
	// destinations holds the destination of each version in outgoing.
	destinations map[message.ReceiptVersion]label.LedgerID
	// decided holds the orders that were settled or refused since the start of the scan.
	decided map[receipt.OrderID]bool
	// sourceHeights holds, by ledger, the highest block that the cut depends on.
	sourceHeights [label.MaxLedgers]uint64

	totals auditquery.Totals
	// redeemed holds the redemptions after totals.Height, whose events have no quantity.
	redeemed map[message.ReceiptVersion]bool
}

func newLedgerCut(c *client.Client, replica proof.ReplicaID) *ledgerCut {
	return &ledgerCut{
		client: c, replica: replica, outgoing: map[label.LedgerID]map[receipt.OrderID][]listing.HeldVersion{},
		destinations: map[message.ReceiptVersion]label.LedgerID{}, redeemed: map[message.ReceiptVersion]bool{}, decided: map[receipt.OrderID]bool{},
	}
}

// scanLedger starts a cut from the first replica, counting from firstIndex, that completes a scan.
func scanLedger(ctx context.Context, c *client.Client, ledger label.LedgerID, firstIndex uint8) (cut *ledgerCut, err error) {
	for offset := range uint8(proof.ReplicaCount) {
		cut = newLedgerCut(c, proof.ReplicaID{Ledger: ledger, Index: (firstIndex + offset) % proof.ReplicaCount})
		cut.height, err = scanReceipts(ctx, c, cut.replica, cut.addScannedView)
		if err == nil {
			cut.scannedCount = len(cut.holdings)
			return cut, nil
		}
	}
	return nil, fmt.Errorf("scan ledger %d: %w", ledger, err)
}

func (l *ledgerCut) addScannedView(view *message.ReceiptView) {
	l.addView(view)
	if view.Status == message.StatusOutgoing {
		l.addOutgoing(view.MovedTo, view.OrderID, listing.GetVersion(view))
	}
}

func (l *ledgerCut) addOutgoing(destination label.LedgerID, order receipt.OrderID, version message.ReceiptVersion) {
	l.destinations[version] = destination
	if l.outgoing[destination] == nil {
		l.outgoing[destination] = map[receipt.OrderID][]listing.HeldVersion{}
	}
	l.outgoing[destination][order] = append(l.outgoing[destination][order], listing.HeldVersion{ReceiptVersion: version, Controller: l.replica.Ledger})
}

// mayBeConsumedBy reports whether ledger controls version or is its destination.
// A settlement by any other ledger is invented.
func (l *ledgerCut) mayBeConsumedBy(ledger label.LedgerID, version message.ReceiptVersion) bool {
	destination, isExported := l.destinations[version]
	return ledger == l.replica.Ledger || isExported && ledger == destination
}

func (l *ledgerCut) addView(view *message.ReceiptView) {
	kind := unique.Make(view.State.Kind)
	for _, share := range view.State.Backing {
		l.holdings = append(l.holdings, holding{listing.GetVersion(view), account{kind, share.Issuer}, share.Quantity, isSuspect(view)})
	}
}

func isSuspect(view *message.ReceiptView) bool { return !view.Confirmed || !view.TaintedBy.IsEmpty() }

// advanceTo applies the events up to height, waiting for the replica to commit them.
func (l *ledgerCut) advanceTo(ctx context.Context, height uint64) error {
	for progressTime := time.Now(); l.height < height; {
		page, err := QueryPage(ctx, l.client, l.replica, auditquery.QueryEvents, auditquery.HeightRange{After: l.height, Through: height})
		switch {
		case err != nil:
			return err
		case len(page.Items) > 0:
			progressTime = time.Now()
		case time.Since(progressTime) > queryTimeout:
			return fmt.Errorf("replica %s is at height %d, but another ledger cites its height %d", l.replica, page.Height, height)
		default:
			time.Sleep(overloadDelay)
		}
		for _, block := range page.Items {
			l.height++
			if err := visitEvents(block, l.applyEvent); err != nil {
				return err
			}
		}
	}
	return nil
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

func (l *ledgerCut) applyEvent(event *message.Event) {
	if event.Kind == message.EventSettled || event.Kind == message.EventRefused {
		l.decided[event.ID] = true
	}
	if event.Kind == message.EventExported {
		for _, version := range event.Versions {
			l.addOutgoing(event.Ledger, event.ID, version)
		}
	}
	l.consumed = listing.AppendConsumedVersions(l.consumed, l.replica.Ledger, event)
	for _, input := range event.Inputs {
		l.sourceHeights[input.Source] = max(l.sourceHeights[input.Source], input.SourceHeight)
	}
	for index := range event.Receipts {
		view := &event.Receipts[index]
		switch event.Kind {
		case message.EventSettled, message.EventRestored, message.EventReclaimed:
			l.addView(view)
		case message.EventIssued:
			l.addView(view)
			if l.height > l.totals.Height {
				l.addOutstanding(view.State.Kind, new(big.Int).SetUint64(view.State.Backing.Total()))
			}
		case message.EventRedeemed:
			l.redeemed[listing.GetVersion(view)] = l.height > l.totals.Height
		default:
		}
	}
}

func (l *ledgerCut) addOutstanding(kind string, quantity *big.Int) {
	if previous := l.totals.Outstanding[kind]; previous != nil {
		quantity.Add(quantity, previous)
	}
	if l.totals.Outstanding == nil {
		l.totals.Outstanding = map[string]*big.Int{}
	}
	l.totals.Outstanding[kind] = quantity
}

// completeCut advances scanned ledgers to heights at which every settlement's
// export is included, so that each receipt in motion is counted exactly once. It
// does not wait for a faulty source, whose cited block may be on another fork.
func completeCut(ctx context.Context, c *client.Client, cuts []*ledgerCut, remaining, faulty label.Set) error {
	targets, errs := CallLedgers(remaining, func(ledger label.LedgerID) (height uint64, err error) {
		cut := cuts[ledger]
		cut.totals, err = queryJSON[auditquery.Totals](ctx, c, cut.replica, auditquery.QueryTotals, nil)
		// These heights include each settlement that removed a receipt before the scan reached it.
		copy(cut.sourceHeights[:], cut.totals.PeerHeights)
		return cut.totals.Height, err
	})
	for isClosed := false; !isClosed && errors.Join(errs...) == nil; {
		_, errs = CallLedgers(remaining, func(ledger label.LedgerID) (none struct{}, err error) {
			return none, cuts[ledger].advanceTo(ctx, targets[ledger])
		})
		isClosed = true
		for _, cut := range cuts {
			for source := range remaining.Subtract(faulty).All() {
				if height := cut.sourceHeights[source]; height > targets[source] {
					targets[source], isClosed = height, false
				}
			}
		}
	}
	if err := errors.Join(errs...); err != nil {
		return err
	}
	_, errs = CallLedgers(remaining, func(ledger label.LedgerID) (none struct{}, err error) {
		return none, cuts[ledger].findEarlierSettlements(ctx, cuts)
	})
	return errors.Join(errs...)
}

// findEarlierSettlements consumes the receipts that sources still had OUTGOING
// although this destination had settled them before its own scan.
func (l *ledgerCut) findEarlierSettlements(ctx context.Context, sources []*ledgerCut) error {
	for _, source := range sources {
		inputs := source.outgoing[l.replica.Ledger]
		maps.DeleteFunc(inputs, func(order receipt.OrderID, _ []listing.HeldVersion) bool { return l.decided[order] })
		for orders := range slices.Chunk(slices.Collect(maps.Keys(inputs)), auditquery.MaxSettlementOrders) {
			heights, err := queryJSON[[]uint64](ctx, l.client, l.replica, auditquery.QuerySettlements, orders)
			if err != nil {
				return err
			}
			for index, height := range heights[:min(len(heights), len(orders))] {
				if height > 0 && height <= l.height {
					l.consumed = append(l.consumed, inputs[orders[index]]...)
				}
			}
		}
	}
	return nil
}
