package gateway

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"sync"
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
	// maxAlertDeferrals bounds the pages for which alerts wait, because a dishonest ledger can invent events without end.
	maxAlertDeferrals = 16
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
	feed := feedCall{gateway: g, owner: owner, ledgers: ledgers, limit: limit}
	feed.position, err = g.parseFeedPosition(request, ledgers)
	retiredAtStart := g.client.Keyring().RetiredLedgers()
	for err == nil && ctx.Err() == nil {
		err = feed.readPage(ctx, wait-time.Since(startedAt))
		// A retirement during the call does not end the feed of the other ledgers.
		remaining := feed.ledgers.Subtract(g.client.Keyring().RetiredLedgers().Subtract(retiredAtStart))
		if errors.Is(err, client.ErrLedgerRetired) && remaining != feed.ledgers && !remaining.IsEmpty() {
			feed.ledgers, err = remaining, nil
			continue
		}
		elapsed := time.Since(startedAt)
		if len(feed.page.Events)+len(feed.alerts) > 0 || elapsed >= wait && (!feed.page.HasMore || elapsed >= maxPageDuration) {
			break
		}
	}
	g.client.AddReferences(ctx, feed.page.Events)
	events := display.NewEvents(g.getManifestForEvents(ctx, feed.page.Events), feed.page.Events)
	for index := range feed.alerts {
		events = append(events, display.NewAlertEvent(g.client.Manifest(), &feed.alerts[index], time.Now()))
	}
	result := map[string]any{
		"events": events, "next_cursor": encodeCursor(feed.position), "has_more": feed.page.HasMore, "unavailable_ledgers": feed.page.Unavailable,
	}
	if !feed.page.Pruned.IsEmpty() {
		result["pruned_ledgers"] = feed.page.Pruned
	}
	if getLedgerParameter(request) == "" {
		g.addRetiredLedgers(result)
	}
	return result, err
}

// addRetiredLedgers names the ledgers whose events or receipts result lacks, if there are any.
func (g *gateway) addRetiredLedgers(result map[string]any) {
	if retired := g.client.Keyring().RetiredLedgers(); !retired.IsEmpty() {
		result["retired_ledgers"] = retired
	}
}

// feedPosition is the content of a cursor.
type feedPosition struct {
	client.FeedPosition
	Alerts client.AlertPosition `json:"alerts,omitempty"`
	// DeferralCount counts the pages since alerts were last read.
	DeferralCount int `json:"deferral_count,omitempty"`
}

// feedCall reads an owner's events and, once it has reached their end, its alerts.
type feedCall struct {
	gateway  *gateway
	owner    client.Owner
	ledgers  label.Set
	limit    int
	position feedPosition
	page     client.FeedPage
	alerts   []client.Alert
}

func (f *feedCall) readPage(ctx context.Context, wait time.Duration) error {
	if f.position.DeferralCount >= maxAlertDeferrals && f.readAlertPage(ctx) {
		return nil
	}
	isInterrupted, err := f.waitForEvents(ctx, wait)
	if isInterrupted {
		_, err = f.waitForEvents(ctx, 0)
	}
	if errors.Is(err, client.ErrPruned) && f.readAlertPage(ctx) {
		return nil
	}
	if err != nil || f.page.HasMore {
		f.position.DeferralCount++
		return err
	}
	f.position.DeferralCount = 0
	f.alerts = f.gateway.alerts.ReadAlerts(ctx, f.owner, f.ledgers, f.position.Alerts, f.limit-len(f.page.Events))
	f.page.HasMore = f.position.Alerts.HasMore() && len(f.page.Events)+len(f.alerts) == f.limit
	return nil
}

// readAlertPage makes the page one of alerts only, and reports whether there are any.
func (f *feedCall) readAlertPage(ctx context.Context) bool {
	f.page, f.position.DeferralCount = client.FeedPage{HasMore: true}, 0
	f.alerts = f.gateway.alerts.ReadAlerts(ctx, f.owner, f.ledgers, f.position.Alerts, f.limit)
	return len(f.alerts) > 0
}

// waitForEvents keeps its cursor also if a new suspect interrupts it, because pruning may have overtaken the earlier one.
func (f *feedCall) waitForEvents(ctx context.Context, wait time.Duration) (isInterrupted bool, err error) {
	var watcher sync.WaitGroup
	defer watcher.Wait()
	waitContext, cancel := context.WithCancel(ctx)
	defer cancel()
	if wait > 0 {
		watcher.Go(func() {
			f.gateway.alerts.WaitForSuspects(waitContext, f.ledgers, f.position.Alerts)
			cancel()
		})
	}
	position := f.position.FeedPosition
	page, err := f.gateway.client.WaitForFeed(waitContext, f.owner, f.ledgers, &position, f.limit, wait)
	f.page, f.position.FeedPosition = page, position
	return waitContext.Err() != nil && ctx.Err() == nil && len(page.Events) == 0, err
}

func (g *gateway) parseFeedPosition(request *http.Request, ledgers label.Set) (position feedPosition, err error) {
	position.Alerts = client.AlertPosition{}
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
