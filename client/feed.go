package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
)

// feedTimeout is how long one page of a feed waits for a ledger.
const feedTimeout = 3 * time.Second

// FeedCursor holds the last height that a reader has seen of each ledger. A nil
// cursor is the start of all ledgers.
type FeedCursor map[label.LedgerID]uint64

// FeedPage is one result of ReadFeed.
type FeedPage struct {
	Events []Event
	// Next resumes the feed after Events, without a gap or a repeat.
	Next FeedCursor
	// HasMore reports that a ledger has blocks after Next.
	HasMore bool
	// Unavailable holds the ledgers that did not answer. A later page has their events.
	Unavailable label.Set
}

// ReadFeed returns the next events after cursor in which owner gains or gives
// up a receipt on ledgers, or a source rejects one of its requests. A page is in
// causal order. Across pages only each ledger's order holds: compare versions.
func (c *Client) ReadFeed(ctx context.Context, owner Owner, ledgers label.Set, cursor FeedCursor) (FeedPage, error) {
	ctx, cancel := context.WithTimeout(ctx, feedTimeout)
	defer cancel()
	responses := callLedgers(ledgers, func(ledger label.LedgerID) (FeedPage, error) {
		return c.readLedgerFeed(ctx, owner, ledger, cursor[ledger])
	})
	page := FeedPage{Next: FeedCursor{}}
	maps.Copy(page.Next, cursor)
	var err error
	for range cap(responses) {
		switch response := <-responses; {
		case errors.Is(response.err, ErrUnavailable):
			page.Unavailable.Add(response.ledger)
		case response.err != nil:
			err = response.err
		default:
			page.Events, page.HasMore = append(page.Events, response.value.Events...), page.HasMore || response.value.HasMore
			maps.Copy(page.Next, response.value.Next)
		}
	}
	if err != nil {
		return FeedPage{}, err
	}
	page.Events = sortCausally(page.Events)
	return page, nil
}

func (c *Client) readLedgerFeed(ctx context.Context, owner Owner, ledger label.LedgerID, seenHeight uint64) (FeedPage, error) {
	height, err := c.getHeight(ctx, ledger)
	if err != nil {
		return FeedPage{}, err
	}
	// An empty range is queried too, so that a denied reader always gets an error.
	return c.readFeedRange(ctx, owner, ledger, seenHeight, height)
}

// readFeedRange returns the first page of owner's events after seenHeight, up to and including height.
func (c *Client) readFeedRange(ctx context.Context, owner Owner, ledger label.LedgerID, seenHeight, height uint64) (FeedPage, error) {
	query := api.FeedQuery{OwnerAccess: c.proveAccess(owner, ledger), FromHeight: seenHeight + 1, ToHeight: height}
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	answer, err := c.QueryMatching(ctx, ledger, api.QueryFeed, encodeQuery(query))
	if err != nil {
		return FeedPage{}, err
	}
	var result api.EventsResult
	if err := json.Unmarshal(answer, &result); err != nil {
		return FeedPage{}, fmt.Errorf("events of ledger %d: %w", ledger, err)
	}
	events, err := appendEvents(nil, ledger, result.Events)
	if result.NextHeight != 0 {
		height = result.NextHeight - 1
	}
	return FeedPage{Events: events, Next: FeedCursor{ledger: max(height, seenHeight)}, HasMore: result.NextHeight != 0}, err
}

// GetFeedEnd returns the cursor that skips the past events of ledgers.
func (c *Client) GetFeedEnd(ctx context.Context, ledgers label.Set) (FeedCursor, error) {
	responses := callLedgers(ledgers, func(ledger label.LedgerID) (uint64, error) { return c.getHeight(ctx, ledger) })
	cursor := FeedCursor{}
	for range cap(responses) {
		response := <-responses
		if response.err != nil {
			return nil, response.err
		}
		cursor[response.ledger] = response.value
	}
	return cursor, nil
}
