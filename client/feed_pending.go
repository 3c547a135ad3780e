package client

import (
	"context"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// pendingReadLifetime bounds a feed read that outlives its call, and how long its result is kept.
	pendingReadLifetime = 10 * time.Minute
	// abandonedReadTimeout is how long such a read continues unless a call takes it over.
	abandonedReadTimeout = 2 * time.Minute
	// maxPendingReads bounds those reads for one ledger. A further one ends with its call.
	maxPendingReads = 1024
)

// feedReadKey identifies the calls that may continue each other's read.
type feedReadKey struct {
	owner      receipt.PublicKey
	seenHeight uint64
	hasAccess  bool
	asHolder   bool
}

// feedRead is a running or finished call of readLedgerFeed. page and err are valid once done is closed.
type feedRead struct {
	ctx    context.Context
	cancel context.CancelFunc
	done   chan struct{}
	page   FeedPage
	err    error
	// abandonTimer runs while pendingReads holds the read.
	abandonTimer *time.Timer
}

// pendingReads holds the feed reads that no call waits for. It is safe for concurrent use.
type pendingReads struct {
	mutex sync.Mutex
	reads map[feedReadKey]*feedRead
}

// takeRead removes and returns the read of key, or nil.
func (p *pendingReads) takeRead(key feedReadKey) *feedRead {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	read := p.reads[key]
	if read != nil {
		read.abandonTimer.Stop()
		delete(p.reads, key)
	}
	return read
}

// keepRead stores read for the next call, or cancels it.
func (p *pendingReads) keepRead(key feedReadKey, read *feedRead) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if read.ctx.Err() != nil || p.reads[key] != nil || len(p.reads) == maxPendingReads {
		read.cancel()
		return
	}
	if p.reads == nil {
		p.reads = map[feedReadKey]*feedRead{}
	}
	p.reads[key] = read
	read.abandonTimer = time.AfterFunc(abandonedReadTimeout, func() {
		if !isClosed(read.done) {
			read.cancel()
		}
	})
}

// startRead runs readPage independently of the end of ctx. A read that fails or expires is forgotten.
func (p *pendingReads) startRead(ctx context.Context, key feedReadKey, readPage func(context.Context) (FeedPage, error)) *feedRead {
	read := &feedRead{done: make(chan struct{})}
	read.ctx, read.cancel = context.WithTimeout(context.WithoutCancel(ctx), pendingReadLifetime)
	context.AfterFunc(read.ctx, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if p.reads[key] == read {
			delete(p.reads, key)
		}
	})
	go func() {
		defer close(read.done)
		read.page, read.err = readPage(read.ctx)
		if read.err != nil {
			read.cancel()
		}
	}()
	return read
}

// waitForLedgerFeed is readLedgerFeed, except that the read continues after ctx ends. The
// next call with the same cursor takes it over, so a slow page is neither lost nor requested again.
func (c *Client) waitForLedgerFeed(ctx context.Context, owner Owner, ledger label.LedgerID, seenHeight uint64) (FeedPage, error) {
	if err := c.checkLedger(ledger); err != nil {
		return FeedPage{}, err
	}
	pending, key := &c.getSession(ledger).pendingReads, feedReadKey{owner.PublicKey, seenHeight, c.canFollow(owner, label.NewSet(ledger)), owner.AsHolder}
	read := pending.takeRead(key)
	isContinued := read != nil
	if !isContinued {
		read = pending.startRead(ctx, key, func(ctx context.Context) (FeedPage, error) { return c.readLedgerFeed(ctx, owner, ledger, seenHeight) })
	}
	select {
	case <-read.done:
		read.cancel()
		read.page.HasMore = read.page.HasMore || isContinued // Its last height precedes this call.
		return read.page, read.err
	case <-ctx.Done():
		pending.keepRead(key, read)
		return FeedPage{}, c.newTimeoutError(ctx, ledger, nil)
	}
}
