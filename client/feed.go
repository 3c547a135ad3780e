package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/boundedjson"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// feedTimeout is how long one page of a feed waits for a ledger. A slower read continues for the next call.
const feedTimeout = 3 * time.Second

// maxLedgerFeedReads bounds a client's concurrent feed reads of one ledger. A replica would queue further ones.
const maxLedgerFeedReads = 64

// rotationPeriod is the number of successive full pages in which one prefers a ledger, in turn, to older events.
// A dishonest ledger can invent old events without end.
const rotationPeriod = 16

var errCursorAhead = fmt.Errorf("%w", ErrInvalidRequest)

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
	// Unavailable holds the ledgers that gave no usable answer. A later page has their events.
	Unavailable label.Set
	// Pruned holds those of Unavailable that claim to have pruned blocks after the cursor.
	// A page without events is ErrPruned instead, unless they are proven faulty.
	Pruned label.Set

	errs ledgerErrors
}

// FeedPosition is a cursor that can be stored: it names the feed that it belongs to,
// so that it cannot skip the events of another one. The zero value is the start of any feed.
type FeedPosition struct {
	Network receipt.NetworkID `json:"network"`
	Owner   receipt.PublicKey `json:"owner"`
	Heights FeedCursor        `json:"heights,omitzero"`
	// AsHolder is that of the Owner.
	AsHolder bool `json:"as_holder,omitempty"`
	// Offsets counts the events already returned from the block after each height.
	Offsets map[label.LedgerID]int `json:"offsets,omitempty"`
	// FullPageCount counts the successive pages with HasMore.
	FullPageCount uint32 `json:"full_page_count,omitempty"`
}

func (p *FeedPosition) isRotationDue() bool {
	return p.FullPageCount%rotationPeriod == rotationPeriod-1
}

// ReadFeed returns the next events after cursor in which owner gains or gives
// up a receipt on ledgers, or a source rejects one of its requests. A page is in
// causal order. Across pages only each ledger's order holds: compare versions.
// A message.EventRetired ends the receipts whose later events a retirement has lost.
func (c *Client) ReadFeed(ctx context.Context, owner Owner, ledgers label.Set, cursor FeedCursor) (FeedPage, error) {
	// A cursor counts no pages, so the rotation is random.
	return c.ResumeFeed(ctx, owner, ledgers, &FeedPosition{Heights: cursor, FullPageCount: rand.Uint32()}, math.MaxInt)
}

// ResumeFeed is ReadFeed for at most limit events. Unless it fails, it advances position past them.
func (c *Client) ResumeFeed(ctx context.Context, owner Owner, ledgers label.Set, position *FeedPosition, limit int) (FeedPage, error) {
	isBound := position.Network != receipt.NetworkID{}
	switch {
	case limit < 1:
		return FeedPage{}, fmt.Errorf("%w: limit is %d, expected at least 1", ErrInvalidRequest, limit)
	case isBound && position.Network != c.Network():
		return FeedPage{}, fmt.Errorf("%w: the cursor belongs to network %v, expected %v", ErrInvalidRequest, position.Network, c.Network())
	case isBound && position.Owner != owner.PublicKey:
		return FeedPage{}, fmt.Errorf("%w: the cursor belongs to the feed of another owner", ErrInvalidRequest)
	case isBound && position.AsHolder != owner.AsHolder:
		return FeedPage{}, fmt.Errorf("%w: the cursor has as_holder %v, expected %v", ErrInvalidRequest, position.AsHolder, owner.AsHolder)
	}
	c.startFaultMonitor()
	skippedCount := 0
	for _, offset := range position.Offsets {
		skippedCount += offset
	}
	isFull := func(page *FeedPage) bool {
		return !position.isRotationDue() && (page.HasMore || page.countOwnEvents()-skippedCount > limit)
	}
	return c.advanceFeed(owner, ledgers, position, limit, func(page *FeedPage) error { return c.readChangedFeeds(ctx, owner, ledgers, page, isFull) })
}

// advanceFeed lets readEvents fill a page that starts at position, and advances position past limit of its events.
func (c *Client) advanceFeed(owner Owner, ledgers label.Set, position *FeedPosition, limit int, readEvents func(*FeedPage) error) (FeedPage, error) {
	page := FeedPage{Next: maps.Clone(position.Heights), errs: ledgerErrors{}}
	if page.Next == nil {
		page.Next = FeedCursor{}
	}
	err := readEvents(&page)
	if position.Network == c.Network() { // A ledger that is behind such a cursor has forked.
		maps.DeleteFunc(page.errs, func(_ label.LedgerID, err error) bool { return errors.Is(err, errCursorAhead) })
	}
	offsets := map[label.LedgerID]int{}
	for ledger, offset := range position.Offsets {
		if page.Next[ledger] == position.Heights[ledger] {
			offsets[ledger] = offset
		}
	}
	retired := c.keyring.RetiredLedgers().Union(position.Heights.listReportedRetirements())
	page.endExportsTo(retired)
	page.sortByPriority(position)
	page.selectEvents(position, limit, offsets)
	fatalKinds := []error{errCursorAhead}
	if len(page.Events) == 0 && !page.HasMore { // The claim of pruning may be a lie, so the other ledgers' events come first.
		fatalKinds = append(fatalKinds, ErrPruned)
	}
	err, page.errs = cmp.Or(err, c.selectFatalError(owner, page.errs, page.Unavailable == ledgers, fatalKinds...)), nil
	if err != nil {
		return FeedPage{}, err
	}
	page.Events = sortCausally(page.Events)
	page.reportRetirements(retired, limit)
	next := FeedPosition{Network: c.Network(), Owner: owner.PublicKey, AsHolder: owner.AsHolder, Heights: page.Next, Offsets: offsets}
	if page.HasMore {
		next.FullPageCount = position.FullPageCount + 1
	}
	*position = next
	return page, nil
}

// sortByPriority puts the oldest events first or, if a rotation is due, those of the next ledger. It keeps each ledger's order.
func (p *FeedPage) sortByPriority(position *FeedPosition) {
	// Block time never decreases.
	slices.SortStableFunc(p.Events, func(a, b Event) int { return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Height, b.Height)) })
	if !position.isRotationDue() || len(p.Events) == 0 {
		return
	}
	var ledgers label.Set
	for _, event := range p.Events {
		ledgers.Add(event.Ledger)
	}
	first := slices.Collect(ledgers.All())[int(position.FullPageCount/rotationPeriod)%ledgers.Len()]
	slices.SortStableFunc(p.Events, func(a, b Event) int { return cmp.Compare(a.Ledger-first, b.Ledger-first) }) // Lower IDs wrap around.
}

func (p *FeedPage) countOwnEvents() (count int) {
	for index := range p.Events {
		if !p.Events[index].isForeign {
			count++
		}
	}
	return count
}

// selectEvents keeps the owner's first limit events after position. It
// moves Next and nextOffsets back to the first event that a ledger has beyond them.
func (p *FeedPage) selectEvents(position *FeedPosition, limit int, nextOffsets map[label.LedgerID]int) {
	type blockID struct {
		ledger label.LedgerID
		height uint64
	}
	selected, blockCounts := p.Events[:0], map[blockID]int{}
	for _, event := range p.Events {
		block := blockID{event.Ledger, event.Height}
		switch {
		case event.isForeign:
		// An offset must not reach into later blocks, because replicas of an earlier release omit a block's last events.
		case event.Height == position.Heights[event.Ledger]+1 && blockCounts[block] < position.Offsets[event.Ledger]:
		case len(selected) < limit:
			selected = append(selected, event)
		case event.Height <= p.Next[event.Ledger]:
			p.Next[event.Ledger], nextOffsets[event.Ledger], p.HasMore = event.Height-1, blockCounts[block], true
		}
		blockCounts[block]++
	}
	p.Events = selected
}

// readLedgerFeeds adds to page the events of ledgers after page.Next.
func (c *Client) readLedgerFeeds(ctx context.Context, owner Owner, ledgers label.Set, page *FeedPage) {
	if ledgers.IsEmpty() {
		return
	}
	cursor := maps.Clone(page.Next)
	readContext, cancel := context.WithTimeout(ctx, feedTimeout)
	defer cancel()
	responses := callLedgers(ledgers, func(ledger label.LedgerID) (FeedPage, error) {
		return c.waitForLedgerFeed(readContext, owner, ledger, cursor[ledger])
	})
	for range cap(responses) {
		response := <-responses
		if response.err != nil {
			page.Unavailable.Add(response.ledger)
			page.errs[response.ledger] = response.err
			if errors.Is(response.err, ErrPruned) {
				page.Pruned.Add(response.ledger)
			}
			continue
		}
		if response.value.HasMore && c.faults.getProvenFaults().Contains(response.ledger) { // It could claim more blocks without end.
			response.value.HasMore = false
			page.Unavailable.Add(response.ledger)
		}
		page.Events, page.HasMore = append(page.Events, response.value.Events...), page.HasMore || response.value.HasMore
		maps.Copy(page.Next, response.value.Next)
	}
	c.addEventTaint(ctx, page.Events)
}

func (c *Client) readLedgerFeed(ctx context.Context, owner Owner, ledger label.LedgerID, seenHeight uint64) (FeedPage, error) {
	slots := c.getSession(ledger).feedSlots
	err := slots.Acquire(ctx, 1)
	if err != nil {
		return FeedPage{}, c.newTimeoutError(ctx, ledger, nil)
	}
	defer slots.Release(1)
	height, err := c.getHeight(ctx, ledger)
	if err != nil {
		return FeedPage{}, err
	}
	if seenHeight > height {
		return FeedPage{}, fmt.Errorf("%w: the cursor is at height %d of ledger %d, which has only %d blocks, so it belongs to another network",
			errCursorAhead, seenHeight, ledger, height)
	}
	// An empty range is queried too, so that a denied reader always gets an error.
	page, err := c.readFeedRange(ctx, owner, ledger, seenHeight, height)
	if err != nil {
		return page, err
	}
	for _, redeemed := range listIncompleteRedemptions(page.Events) {
		redeemed.State.Owner = owner.PublicKey // That much is known if the rest is pruned.
	}
	return page, c.completeRedemptions(ctx, ledger, page.Events)
}

// readFeedRange returns the first page of owner's events after seenHeight, up to and including height.
func (c *Client) readFeedRange(ctx context.Context, owner Owner, ledger label.LedgerID, seenHeight, height uint64) (FeedPage, error) {
	access, err := c.proveAccess(ctx, owner, ledger)
	if err != nil {
		return FeedPage{}, err
	}
	query := api.FeedQuery{OwnerAccess: access, FromHeight: seenHeight + 1, ToHeight: height, AsHolder: owner.AsHolder}
	answer, err := c.QueryMatching(ctx, ledger, api.QueryFeed, encodeQuery(query))
	if err != nil {
		return FeedPage{}, err
	}
	var result api.EventsResult
	if err := boundedjson.Unmarshal(answer, &result); err != nil {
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
