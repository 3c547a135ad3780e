package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// maxRememberedReceipts take about 100 MB.
	maxRememberedReceipts = 1 << 19
	// Beyond maxSeparateSearches concurrent searches, those that start within searchRoundInterval share their reads.
	maxSeparateSearches = 8
	searchRoundInterval = 20 * time.Millisecond
	searchRoundTimeout  = 30 * time.Second
)

// Locator is LocateReceipts for a service that builds thousands of orders per second.
// It is safe for concurrent use.
type Locator struct {
	client      *Client
	remembered  *lru.Cache[receipt.ID, location]
	searchCount atomic.Int64
	mutex       sync.Mutex
	nextRound   *searchRound
}

type location struct {
	controller label.LedgerID
	digest     receipt.Digest
}

// searchRound reads ids at every ledger. Its results are set once done is closed.
type searchRound struct {
	ids      []receipt.ID
	done     chan struct{}
	records  [][]Receipt
	answered label.Set
}

// NewLocator returns a Locator that reads through c.
func NewLocator(c *Client) *Locator {
	remembered, _ := lru.New[receipt.ID, location](maxRememberedReceipts) // It fails only for a size below 1.
	return &Locator{client: c, remembered: remembered}
}

// RememberOutputs records where the receipts of a verified outcome are.
func (l *Locator) RememberOutputs(outcome *Outcome) {
	for index := range outcome.Receipts {
		state := &outcome.Receipts[index].State
		if outcome.Receipts[index].Status == message.StatusActive {
			l.remembered.Add(state.ID, location{state.Controller, state.Digest()})
		}
	}
}

// LocateReceipts is Client.LocateReceipts. It asks only the controllers if they
// still hold exactly the remembered states.
func (l *Locator) LocateReceipts(ctx context.Context, ids ...receipt.ID) ([]Receipt, error) {
	found := l.readRemembered(ctx, ids)
	if found != nil {
		return found, nil
	}
	if l.client.Network().HasOnlyHomeIDs() {
		return l.client.LocateReceipts(ctx, ids...) // Its reads are batched with those of other calls.
	}
	searchCount := l.searchCount.Add(1)
	defer l.searchCount.Add(-1)
	if searchCount <= maxSeparateSearches {
		return l.client.LocateReceipts(ctx, ids...)
	}
	records, answered := l.joinRound(ctx, ids)
	// A round waits only briefly for a ledger that seems down, which is right only for ACTIVE receipts.
	if records == nil || lacksActiveRecord(records) {
		return l.client.LocateReceipts(ctx, ids...)
	}
	return l.client.selectVerifiedRecords(ctx, ids, records, answered)
}

// readRemembered returns nil unless every one of ids is still ACTIVE in its remembered state.
func (l *Locator) readRemembered(ctx context.Context, ids []receipt.ID) []Receipt {
	locations := make([]location, len(ids))
	for index, id := range ids {
		remembered, isRemembered := l.remembered.Peek(id)
		if !isRemembered {
			return nil
		}
		locations[index] = remembered
	}
	found := make([]Receipt, len(ids))
	var reads sync.WaitGroup
	reads.Add(len(ids))
	for index, remembered := range locations {
		// The receipt may have left a ledger that is down now.
		l.client.startRead(remembered.controller, ids[index:index+1], &readCall{ctx: ctx, addsTaint: true, endsOnOutage: true, doneOne: func(view message.ReceiptView, err error) {
			if err == nil {
				found[index] = Receipt{ReceiptView: view, Ledger: remembered.controller}
			}
			reads.Done()
		}})
	}
	reads.Wait()
	for index, record := range found {
		isUnchanged := isActive(record) && record.Slot == receipt.NoSlot && record.State.Digest() == locations[index].digest
		if !isUnchanged || !record.TaintedBy.IsEmpty() {
			l.remembered.Remove(ids[index])
			return nil
		}
	}
	return found
}

// joinRound returns the records of ids from a round that starts after the call, or nil if ctx ends first.
func (l *Locator) joinRound(ctx context.Context, ids []receipt.ID) (records [][]Receipt, answered label.Set) {
	l.mutex.Lock()
	if l.nextRound == nil {
		l.nextRound = &searchRound{done: make(chan struct{})}
		time.AfterFunc(searchRoundInterval, l.runNextRound)
	}
	round := l.nextRound
	offset := len(round.ids)
	round.ids = append(round.ids, ids...)
	l.mutex.Unlock()
	select {
	case <-round.done:
		return round.records[offset : offset+len(ids)], round.answered
	case <-ctx.Done():
		return nil, label.Set{}
	}
}

func (l *Locator) runNextRound() {
	l.mutex.Lock()
	round := l.nextRound
	l.nextRound = nil
	l.mutex.Unlock()
	defer close(round.done)
	ctx, cancel := context.WithTimeout(l.client.ctx, searchRoundTimeout)
	defer cancel()
	round.records = make([][]Receipt, len(round.ids))
	responses := callAllLedgers(l.client, func(ledger label.LedgerID) ([][]Receipt, error) {
		return l.client.readAllSlots(&readCall{ctx: ctx, addsTaint: true}, ledger, round.ids...)
	})
	var gracePeriod <-chan time.Time
	for range cap(responses) {
		select {
		case <-gracePeriod:
			return
		case response := <-responses:
			if response.err != nil {
				continue
			}
			round.answered.Add(response.ledger)
			for index, records := range response.value {
				round.records[index] = append(round.records[index], records...)
			}
			gracePeriod = time.After(l.client.selectGracePeriod(round.answered))
		}
	}
}
