package client

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/label"
)

// failFastDelay is how long a read waits before it checks whether its ledger is down.
const failFastDelay = 200 * time.Millisecond

type failFastKey struct{}

// skippedLedgers holds the ledgers that the reads of one context found down.
type skippedLedgers struct {
	mutex   sync.Mutex
	ledgers label.Set
}

func (s *skippedLedgers) addLedger(ledger label.LedgerID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.ledgers.Add(ledger)
}

func (s *skippedLedgers) listLedgers() label.Set {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.ledgers
}

// WithFailFast returns a context for reads that a person waits for. Blocking reads, lists and
// queries treat a ledger that is down as if its timeout had passed, instead of waiting for it
// to return. listSkipped returns those ledgers. Orders are not affected, but a settled order that
// waits for a ledger that is down is Pending at once.
func WithFailFast(parent context.Context) (ctx context.Context, listSkipped func() label.Set) {
	skipped := new(skippedLedgers)
	return context.WithValue(parent, failFastKey{}, skipped), skipped.listLedgers
}

// getSkippedLedgers returns nil unless ctx is under WithFailFast.
func getSkippedLedgers(ctx context.Context) *skippedLedgers {
	skipped, _ := ctx.Value(failFastKey{}).(*skippedLedgers)
	return skipped
}

// isSkipped reports whether a read under WithFailFast has found ledger down.
func isSkipped(ctx context.Context, ledger label.LedgerID) bool {
	skipped := getSkippedLedgers(ctx)
	return skipped != nil && skipped.listLedgers().Contains(ledger)
}

// newLedgerContext returns the context of one call to ledger. Under WithFailFast it ends if ledger is down.
func (c *Client) newLedgerContext(ctx context.Context, ledger label.LedgerID) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	skipped := getSkippedLedgers(ctx)
	switch {
	case skipped == nil || c.checkLedger(ledger) != nil:
	case skipped.listLedgers().Contains(ledger):
		cancel()
	default:
		time.AfterFunc(failFastDelay, func() {
			if ctx.Err() == nil && c.getSession(ledger).isDown(ctx) {
				skipped.addLedger(ledger)
				cancel()
			}
		})
	}
	return ctx, cancel
}

// isDown answers at once if the ledger seemsDown, and otherwise within readinessTimeout. It takes the lock.
func (s *session) isDown(ctx context.Context) bool {
	return s.seemsDown() || errors.Is(s.waitUntilReady(ctx), ErrUnavailable) && ctx.Err() == nil
}
