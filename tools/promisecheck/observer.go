package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/label"
)

const (
	listingTimeout     = 12 * time.Second
	maxGatewayLifetime = 8 * time.Second
)

// feedReader follows the events of one owner from the first block.
type feedReader struct {
	sdkCursor     client.FeedCursor
	gatewayCursor string
}

func drawInterface(candidates ...clientInterface) clientInterface {
	return candidates[rand.IntN(len(candidates))]
}

// startObservers lists the workers' receipts while they move, and crashes one of the gateways.
func (r *recorder) startObservers(loops *loopGroup) {
	for ownerIndex := range ownerCount {
		loops.startLoop(time.Second, func() error {
			r.listHoldings(drawInterface(allInterfaces...), listingTimeout, ownerIndex)
			return nil
		})
		loops.startLoop(time.Second, func() error { r.readFeedPage(ownerIndex); return nil })
	}
	for kind, maxDelay := range map[callKind]time.Duration{callEvidence: 2 * time.Second, callExposure: 2 * time.Second, callReconcile: 8 * time.Second} {
		loops.startLoop(maxDelay, func() error {
			r.auditNetwork(kind, drawInterface(viaCLI, viaGateway), listingTimeout)
			return nil
		})
	}
	loops.startLoop(2*time.Second, r.recordRecentStatement)
	loops.startLoop(maxGatewayLifetime, func() error { return r.gateways[0].restartProcess(r.ctx) })
}

func (r *recorder) getOwner(ownerIndex int) client.Owner {
	return client.Owner{PublicKey: r.owners[ownerIndex].PublicKey(), Signer: r.owners[ownerIndex]}
}

func (r *recorder) listHoldings(via clientInterface, timeout time.Duration, ownerIndex int) {
	owner, name := r.getOwner(ownerIndex), formatOwnerName(ownerIndex)
	r.recordQuery(call{Kind: callHoldings, Interface: via, Owner: owner.PublicKey}, timeout, query{
		arguments: []string{"holdings", "--owner", name}, path: "/owners/" + name + "/holdings", pageSize: smallPageSize,
		callSDK: func(ctx context.Context, recorded *call) error {
			views, unavailable, err := r.reader.ListHoldings(ctx, owner, r.reader.ListLedgers(ctx))
			for _, view := range views {
				recorded.Views = append(recorded.Views, *view)
			}
			recorded.Unavailable = unavailable
			return err
		},
	})
}

// auditNetwork makes a call of kind callEvidence, callExposure or callReconcile.
func (r *recorder) auditNetwork(kind callKind, via clientInterface, timeout time.Duration) {
	ledger := label.LedgerID(rand.IntN(r.ledgerCount))
	r.recordQuery(call{Kind: kind, Interface: via, Ledger: ledger}, timeout, map[callKind]query{
		callEvidence:  {arguments: []string{"evidence", "list"}, path: "/incidents"},
		callExposure:  {arguments: []string{"exposure", fmt.Sprint(ledger)}, path: fmt.Sprintf("/ledgers/%d/exposure", ledger), pageSize: maxPageSize},
		callReconcile: {arguments: []string{"reconcile"}, path: "/reconciliation"},
	}[kind])
}

// readFeedPage uses the SDK for the first owner, and the gateways for the others.
func (r *recorder) readFeedPage(feedIndex int) call {
	ownerIndex := feedIndex % ownerCount
	owner, feed := r.getOwner(ownerIndex), &r.feeds[feedIndex]
	terms := call{Kind: callFeed, FeedIndex: feedIndex, Owner: owner.PublicKey}
	if ownerIndex > 0 {
		terms.Interface = viaGateway
	}
	result := r.recordQuery(terms, listingTimeout, query{
		path: "/owners/" + formatOwnerName(ownerIndex) + "/events", cursor: feed.gatewayCursor,
		callSDK: func(ctx context.Context, recorded *call) error {
			page, err := r.reader.ReadFeed(ctx, owner, label.NewRangeSet(r.ledgerCount), feed.sdkCursor)
			if err == nil {
				recorded.addEvents(page.Events...)
				feed.sdkCursor, recorded.HasMore, recorded.Unavailable = page.Next, page.HasMore, page.Unavailable
			}
			return err
		},
	})
	if result.Error == "" {
		feed.gatewayCursor = result.nextCursor
	}
	return result
}

// readHistory asks for the history of terms.ReceiptID. The SDK starts at terms.Ledger, and the other interfaces search for it.
func (r *recorder) readHistory(terms call, timeout time.Duration) {
	terms.Kind = callHistory
	id := terms.ReceiptID.String()
	r.recordQuery(terms, timeout, query{
		arguments: []string{"history", id}, path: "/receipts/" + id + "/history", pageSize: smallPageSize,
		callSDK: func(ctx context.Context, recorded *call) error {
			history, err := r.reader.GetHistory(ctx, terms.Ledger, terms.ReceiptID)
			recorded.addEvents(history.Events...)
			recorded.IsPruned, recorded.Unavailable = !history.Pruned.IsEmpty(), history.Unavailable
			return err
		},
	})
}
