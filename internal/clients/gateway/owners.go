package gateway

import (
	"errors"
	"net/http"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
)

const (
	// maxPageDuration ends a page of a sparse feed before it is full.
	maxPageDuration  = 5 * time.Second
	feedPollInterval = 500 * time.Millisecond
)

type holdingsList struct {
	views             []*message.ReceiptView
	unavailable       label.Set
	isTaintUnverified bool
}

func (g *gateway) listHoldings(request *http.Request) (any, error) {
	owner, ledgers, err := g.wallet.ParseScope(request.PathValue("owner"), getLedgerParameter(request))
	if err != nil {
		return nil, err
	}
	holdings, selected, err := g.holdings.getPage(request, func() (holdingsList, int, error) {
		views, unavailable, err := g.client.ListHoldings(request.Context(), owner, ledgers)
		list := holdingsList{views, unavailable, errors.Is(err, client.ErrTaintUnverified)}
		if list.isTaintUnverified {
			err = nil
		}
		return list, len(views), err
	})
	if err != nil {
		return nil, err
	}
	return map[string]any{
		"receipts": display.NewReceipts(holdings.views[selected.start:selected.end]), "next_cursor": selected.NextCursor,
		"unavailable_ledgers": holdings.unavailable, "taint_unverified": holdings.isTaintUnverified,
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
