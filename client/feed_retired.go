package client

import (
	"math"
	"time"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// A retired ledger's unread events are lost, with the owner's last sales there. So a feed ends every receipt that it has
// left at that ledger or on the way to it, by an EventRetired. Those that the owner still had return in an EventReclaimed.

// retiredHeight is a cursor's height for a ledger whose retirement the feed has reported.
const retiredHeight = math.MaxInt64

// listReportedRetirements can exceed what the client knows, because another client may have written the cursor.
func (c FeedCursor) listReportedRetirements() (retired label.Set) {
	for ledger, height := range c {
		if height == retiredHeight {
			retired.Add(ledger)
		}
	}
	return retired
}

// endExportsTo adds an EventRetired for each export to one of retired. It follows
// the block's own events, so that the offsets of an earlier page stay valid.
func (p *FeedPage) endExportsTo(retired label.Set) {
	for _, event := range p.Events {
		if details := &event.Details; details.Kind == message.EventExported && retired.Contains(details.Ledger) {
			event.Details = message.Event{Kind: message.EventRetired, ID: details.ID, Ledger: details.Ledger, Versions: details.Versions}
			p.Events = append(p.Events, event)
		}
	}
}

// reportRetirements adds one EventRetired for each of retired that p.Next lacks, up to limit events in all.
func (p *FeedPage) reportRetirements(retired label.Set, limit int) {
	for ledger := range retired.Subtract(p.Next.listReportedRetirements()).All() {
		if len(p.Events) == limit {
			p.HasMore = true
			return
		}
		p.Next[ledger] = retiredHeight
		p.Events = append(p.Events, Event{
			Ledger: ledger, Time: receipt.NewTimestamp(time.Now()), Details: message.Event{Kind: message.EventRetired, Ledger: ledger},
		})
	}
}
