package gateway

import (
	"errors"
	"net/http"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/display"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
)

const (
	// maxPageDuration ends a page of a sparse list before it is full.
	maxPageDuration  = 5 * time.Second
	feedPollInterval = 500 * time.Millisecond
)

type holdingsCursor struct {
	Ledger label.LedgerID `json:"ledger"`
	client.HoldingsCursor
}

func (g *gateway) listHoldings(request *http.Request) (any, error) {
	owner, ledgers, err := g.wallet.ParseScope(request.PathValue("owner"), getLedgerParameter(request))
	if err != nil {
		return nil, err
	}
	var cursor holdingsCursor
	limit, err := parsePage(request, &cursor)
	if err != nil {
		return nil, err
	}
	var views []message.ReceiptView
	var unavailable label.Set
	remaining, position := ledgers.Subtract(label.NewRangeSet(int(cursor.Ledger))).Members(), &cursor.HoldingsCursor
	for startedAt := time.Now(); len(remaining) > 0 && len(views) < limit && time.Since(startedAt) < maxPageDuration; {
		var found []message.ReceiptView
		found, position, err = g.client.ListHoldingsPage(request.Context(), owner, remaining[0], *position, limit-len(views))
		if errors.Is(err, client.ErrUnavailable) && request.Context().Err() == nil {
			unavailable.Add(remaining[0])
		} else if err != nil {
			return nil, err
		}
		if views = append(views, found...); position == nil {
			remaining, position = remaining[1:], new(client.HoldingsCursor)
		}
	}
	var nextCursor *string
	if len(remaining) > 0 {
		nextCursor = encodeCursor(holdingsCursor{remaining[0], *position})
	}
	return map[string]any{
		"receipts": display.NewReceipts(client.MergeHoldings(views)), "next_cursor": nextCursor, "unavailable_ledgers": unavailable,
	}, nil
}

func (g *gateway) readFeed(request *http.Request) (any, error) {
	ctx, startedAt := request.Context(), time.Now()
	owner, ledgers, err := g.wallet.ParseScope(request.PathValue("owner"), getLedgerParameter(request))
	if err != nil {
		return nil, err
	}
	wait, err := parseDuration(request, "wait", 0)
	if err != nil {
		return nil, err
	}
	var feed client.FeedPage
	if text := request.URL.Query().Get("cursor"); text == "now" {
		feed.Next, err = g.client.GetFeedEnd(ctx, ledgers)
	} else {
		err = decodeCursor(text, &feed.Next)
	}
	for err == nil && ctx.Err() == nil {
		if feed, err = g.client.ReadFeed(ctx, owner, ledgers, feed.Next); err != nil || len(feed.Events) > 0 {
			break
		}
		elapsed := time.Since(startedAt)
		if feed.HasMore && elapsed < maxPageDuration {
			continue
		}
		if elapsed >= wait {
			break
		}
		select {
		case <-ctx.Done():
		case <-time.After(feedPollInterval):
		}
	}
	return map[string]any{
		"events": display.NewEvents(g.client.Manifest(), feed.Events), "next_cursor": encodeCursor(feed.Next),
		"has_more": feed.HasMore, "unavailable_ledgers": feed.Unavailable,
	}, err
}
