package gateway

import (
	"cmp"
	"net/http"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/label"
)

const (
	feedPath = "/v1/owners/{owner}/events"
	// maxPageDuration ends a page of a sparse feed before it is full.
	maxPageDuration = 5 * time.Second
	// feedManifestAge is how late a feed may learn of a new ledger. Its cursor then starts at that ledger's first block.
	feedManifestAge = 5 * time.Second
)

func (g *gateway) readFeed(request *http.Request) (any, error) {
	ctx, startedAt := request.Context(), time.Now()
	owner, ledgers, err := parseScope(request.WithContext(client.WithMaxManifestAge(ctx, feedManifestAge)))
	if err != nil {
		return nil, err
	}
	wait, waitError := parseDuration(request, "wait", 0)
	limit, limitError := parseLimit(request, maxPageSize)
	if err := cmp.Or(waitError, limitError); err != nil {
		return nil, err
	}
	position, err := g.parseFeedPosition(request, ledgers)
	var feed client.FeedPage
	for err == nil && ctx.Err() == nil {
		feed, err = g.client.WaitForFeed(ctx, owner, ledgers, &position, limit, wait-time.Since(startedAt))
		if len(feed.Events) > 0 || !feed.HasMore || time.Since(startedAt) >= max(wait, maxPageDuration) {
			break
		}
	}
	return map[string]any{
		"events": display.NewEvents(g.client.Manifest(), feed.Events), "next_cursor": encodeCursor(position),
		"has_more": feed.HasMore, "unavailable_ledgers": feed.Unavailable,
	}, err
}

func (g *gateway) parseFeedPosition(request *http.Request, ledgers label.Set) (position client.FeedPosition, err error) {
	text := request.URL.Query().Get("cursor")
	if text == "now" {
		position.Heights, err = g.client.GetFeedEnd(request.Context(), ledgers)
		return position, err
	}
	// Clients store cursors, and those of format version 1 hold only the heights.
	if decodeCursor(text, &position.Heights) == nil {
		return position, nil
	}
	err = decodeCursor(text, &position)
	return position, err
}
