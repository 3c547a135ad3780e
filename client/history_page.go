package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/clients/tracking"
	"github.com/tevora-clearing/tessera/internal/common/boundedjson"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// How long a page that lacks its oldest events waits for replicas with a longer archive.
const (
	// completePageTimeout applies while two replicas may still have all events.
	completePageTimeout = 5 * time.Second
	// longerPageTimeout applies once a quorum has reported a pruned archive.
	longerPageTimeout = 300 * time.Millisecond
)

// selectHistoryPageTimeout is for a ledger that has just answered. A page can then wait for the query budget that
// earlier ones have used. A ledger that stops answering must still leave time for the others.
func selectHistoryPageTimeout(ctx context.Context) time.Duration {
	const maxTimeout = time.Minute
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		return maxTimeout
	}
	return min(max(time.Until(deadline)/2, pageTimeout), maxTimeout)
}

// historyPage holds a ledger's events up to lastHeight, without a gap. If isPruned
// is set, events before the first one may be missing.
type historyPage struct {
	events     []api.ArchivedEvent
	lastHeight uint64
	isPruned   bool
}

// getStartHeight returns the height below which p has no event.
func (p *historyPage) getStartHeight() uint64 {
	if len(p.events) == 0 {
		return p.lastHeight + 1
	}
	return p.events[0].Height
}

func selectEventsUpTo(events []api.ArchivedEvent, lastHeight uint64) []api.ArchivedEvent {
	for len(events) > 0 && events[len(events)-1].Height > lastHeight {
		events = events[:len(events)-1]
	}
	return events
}

// parseHistoryPage decodes one replica's answer. It drops the events above
// query.MinHeight, which the other replicas may not have committed.
func parseHistoryPage(query *api.HistoryQuery, answer []byte) (*historyPage, error) {
	var result api.EventsResult
	if err := boundedjson.Unmarshal(answer, &result); err != nil {
		return nil, err
	}
	if count := len(result.Events); result.NextHeight != 0 &&
		(result.NextHeight <= query.FromHeight || count == 0 || result.Events[count-1].Height != result.NextHeight-1) {
		return nil, fmt.Errorf("next_height is %d, expected the height after the last event, above from_height %d", result.NextHeight, query.FromHeight)
	}
	lastHeight := min(cmp.Or(result.NextHeight, math.MaxUint64)-1, query.MinHeight)
	return &historyPage{events: selectEventsUpTo(result.Events, lastHeight), lastHeight: lastHeight, isPruned: result.Pruned}, nil
}

// intersectPages returns what two replicas both report, or nil if they contradict
// each other. One of them is honest, so the result is a suffix of the true events.
func intersectPages(shorter, longer *historyPage) *historyPage {
	if shorter.getStartHeight() < longer.getStartHeight() {
		shorter, longer = longer, shorter
	}
	common := &historyPage{lastHeight: min(shorter.lastHeight, longer.lastHeight), isPruned: shorter.isPruned || longer.isPruned}
	common.events = selectEventsUpTo(shorter.events, common.lastHeight)
	otherEvents := selectEventsUpTo(longer.events, common.lastHeight)
	if shorter.isPruned {
		otherEvents = otherEvents[max(len(otherEvents)-len(common.events), 0):]
	}
	isEqual := slices.EqualFunc(common.events, otherEvents, func(a, b api.ArchivedEvent) bool {
		return a.Height == b.Height && a.Time == b.Time && bytes.Equal(a.Event, b.Event)
	})
	if !isEqual || !common.isPruned && shorter.lastHeight != longer.lastHeight {
		return nil
	}
	if len(common.events) == 0 { // Otherwise a liar could limit each page to one block.
		common.lastHeight = shorter.getStartHeight() - 1
	}
	return common
}

// selectLongestPage returns the intersection of two of pages that is complete or
// else starts earliest. It returns nil if no two agree.
func selectLongestPage(pages []*historyPage) (longest *historyPage) {
	for index, first := range pages {
		for _, second := range pages[:index] {
			switch common := intersectPages(first, second); {
			case common == nil:
			case !common.isPruned:
				return common
			case longest == nil || common.getStartHeight() < longest.getStartHeight():
				longest = common
			}
		}
	}
	return longest
}

// queryHistoryPage returns the longest page of events that two replicas share. Each
// replica's archive can start at a height of its own, so all four answers can differ.
func (c *Client) queryHistoryPage(ctx context.Context, ledger label.LedgerID, query api.HistoryQuery, maxDuration time.Duration) (longest *historyPage, err error) {
	ctx, cancel := context.WithTimeout(ctx, maxDuration)
	defer cancel()
	pages, timeout := map[uint8]*historyPage{}, time.Duration(math.MaxInt64)
	timer := time.AfterFunc(timeout, cancel)
	defer timer.Stop()
	var pruned tracking.ReplicaSet
	// A long page is slow at every replica, so asking the other two early would only double its cost.
	nextDelay := maxDuration / (pageTimeout / nextReplicaDelay)
	err = c.collectAnswers(ctx, ledger, api.QueryHistory, encodeQuery(query), proof.MaxFaultyReplicas+1, nextDelay, func(replicaIndex uint8, answer []byte) error {
		page, err := parseHistoryPage(&query, answer)
		if err != nil {
			return err
		}
		pages[replicaIndex] = page
		if page.isPruned {
			pruned |= 1 << replicaIndex
		}
		longest = cmp.Or(selectLongestPage(slices.Collect(maps.Values(pages))), longest)
		if longest == nil {
			return errTooFewAnswers
		}
		if !longest.isPruned || len(pages) == proof.ReplicaCount {
			return nil
		}
		newTimeout := completePageTimeout
		if pruned.Len() >= proof.QuorumSize {
			newTimeout = longerPageTimeout
		}
		if newTimeout < timeout {
			timeout = newTimeout
			timer.Reset(timeout)
		}
		return errTooFewAnswers
	})
	if longest != nil && errors.Is(err, ErrUnavailable) {
		err = nil
	}
	return longest, err
}
