// Package following tells the feed readers of one client which ledgers have events for
// their owners. All readers share one api.ActivityQuery per replica and round, so the
// cost depends on the number of ledgers and of events, but not on that of idle owners.
package following

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/clients/tracking"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// maxWait bounds one call of WaitForChange, so that a waiting reader keeps its owner and its signature current.
	maxWait = time.Minute
	// ownerLifetime is how long an owner stays followed after a call of FollowOwner.
	ownerLifetime     = 2 * maxWait
	signatureLifetime = 5 * ownerLifetime
)

// ErrTooManyOwners is an error of FollowOwner.
var ErrTooManyOwners = fmt.Errorf("the feeds of %d owners were read within %s, which is the limit", api.MaxFollowedOwners, ownerLifetime)

// Source reaches the replicas. It is safe for concurrent use.
type Source interface {
	// QueryActivity asks one replica once. isLost reports that the replica has no subscription at the query's sequence.
	QueryActivity(ctx context.Context, replica proof.ReplicaID, query *api.ActivityQuery) (result api.ActivityResult, isLost bool, err error)
	// GetHeight returns a committed height that covers every block certified before the call.
	GetHeight(ctx context.Context, ledger label.LedgerID) (uint64, error)
	// IsUnavailable reports whether an error of GetHeight means that the ledger did not answer.
	IsUnavailable(err error) bool
}

// Cursor holds the last height that a reader has seen of each ledger.
type Cursor = map[label.LedgerID]uint64

// Watcher follows owners on all ledgers. It sends queries only while a reader waits. It is safe for concurrent use.
type Watcher struct {
	ctx    context.Context
	source Source

	mutex     sync.Mutex // also guards every Follower and ledgerWatch
	followers map[receipt.PublicKey]*Follower
	ledgers   [label.MaxLedgers]*ledgerWatch
	sweptAt   time.Time
}

// NewWatcher returns a Watcher that works until ctx ends.
func NewWatcher(ctx context.Context, source Source) *Watcher {
	return &Watcher{ctx: ctx, source: source, followers: map[receipt.PublicKey]*Follower{}}
}

// Follower is one owner, for any number of readers.
type Follower struct {
	access api.FollowedOwner
	usedAt time.Time
	// ledgers is empty once the owner has expired. positions is indexed by its members.
	ledgers   label.Set
	positions []position
	// changed, unless nil, is closed at the next report of activity.
	changed chan struct{}
}

// position is what the replicas of one ledger claim about one owner.
type position struct {
	// cursor is that of the latest reader. A replica starts to follow the owner there.
	cursor uint64
	// Each replica in following claims that the owner has no event from above quietAfter up to that replica's height.
	following  tracking.ReplicaSet
	quietAfter [proof.ReplicaCount]uint64
}

func (p *position) listQuietReplicas(cursor uint64) (quiet tracking.ReplicaSet) {
	for index, height := range p.quietAfter {
		if height <= cursor {
			quiet.Add(uint8(index))
		}
	}
	return quiet & p.following
}

func (f *Follower) wakeReaders() {
	if f.changed != nil {
		close(f.changed)
		f.changed = nil
	}
}

// Owner is whose feed a reader follows.
type Owner struct {
	PublicKey, CertificateKey receipt.PublicKey
	// Sign returns a valid Signature for its argument, whose Membership it may set. It is nil if the client's certificate suffices.
	Sign func(*api.FollowedOwner) (receipt.Signature, error)
}

// FollowOwner follows owner on ledgers for ownerLifetime.
func (w *Watcher) FollowOwner(owner Owner, ledgers label.Set, cursor Cursor) (_ *Follower, err error) {
	now := time.Now()
	f, access := w.touchFollower(owner.PublicKey, now)
	if f == nil {
		return nil, ErrTooManyOwners
	}
	needsSignature := owner.Sign != nil && (access.Expiry < receipt.NewTimestamp(now.Add(2*ownerLifetime)) || access.CertificateKey != owner.CertificateKey)
	if needsSignature {
		access.Expiry, access.CertificateKey = receipt.NewTimestamp(now.Add(signatureLifetime)), owner.CertificateKey
		access.Signature, err = owner.Sign(&access) // A signer may be slow, so the mutex is not held.
		if err != nil {
			return nil, err
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if needsSignature {
		f.access = access
	}
	for ledger := range ledgers.All() {
		if w.ledgers[ledger] == nil {
			w.ledgers[ledger] = newLedgerWatch(w, ledger)
		}
		w.ledgers[ledger].followOwner(f, cursor[ledger], needsSignature)
	}
	return f, nil
}

// touchFollower returns nil if owner is new and the limit is reached.
func (w *Watcher) touchFollower(owner receipt.PublicKey, now time.Time) (f *Follower, access api.FollowedOwner) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if now.Sub(w.sweptAt) > maxWait {
		w.sweptAt = now
		w.removeExpiredFollowers(now)
	}
	f = w.followers[owner]
	if f == nil && len(w.followers) >= api.MaxFollowedOwners {
		return nil, access
	}
	if f == nil {
		f = &Follower{access: api.FollowedOwner{Owner: owner}}
		w.followers[owner] = f
	}
	f.usedAt = now
	return f, f.access
}

func (w *Watcher) removeExpiredFollowers(now time.Time) {
	for owner, f := range w.followers {
		if now.Sub(f.usedAt) > ownerLifetime {
			for ledger := range f.ledgers.All() {
				w.ledgers[ledger].unfollowOwner(f)
			}
			f.ledgers = label.Set{}
			delete(w.followers, owner)
		}
	}
	for _, watch := range &w.ledgers {
		if watch != nil {
			watch.dropExpiredAdditions()
		}
	}
}

// AdvanceCursor moves cursor past every block certified before the call, on each of ledgers that has no event
// of f in them. It returns the others: those to read, and those that did not answer before ctx ended.
func (w *Watcher) AdvanceCursor(ctx context.Context, f *Follower, ledgers label.Set, cursor Cursor) (changed, unavailable label.Set) {
	for !ledgers.IsEmpty() && ctx.Err() == nil {
		rounds := w.requestRounds(ledgers)
		for _, requested := range rounds {
			select {
			case <-requested.done:
			case <-ctx.Done():
			}
		}
		ledgers = label.Set{}
		w.mutex.Lock()
		for _, requested := range rounds {
			switch w.ledgers[requested.ledger].evaluateRound(requested, f, cursor) {
			case verdictChanged:
				changed.Add(requested.ledger)
			case verdictUnavailable:
				unavailable.Add(requested.ledger)
			case verdictPending:
				ledgers.Add(requested.ledger)
			case verdictQuiet:
			}
		}
		w.mutex.Unlock()
	}
	return changed, unavailable.Union(ledgers)
}

func (w *Watcher) requestRounds(ledgers label.Set) []*round {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	rounds := make([]*round, 0, ledgers.Len())
	for ledger := range ledgers.All() {
		rounds = append(rounds, w.ledgers[ledger].requestRound())
	}
	return rounds
}

// ListChangedLedgers returns those of ledgers that are already known to have activity of f after
// cursor. The channel is closed when that may have changed.
func (w *Watcher) ListChangedLedgers(f *Follower, ledgers label.Set, cursor Cursor) (changed label.Set, next <-chan struct{}) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for ledger := range ledgers.All() {
		claims := &f.positions[ledger]
		active := claims.following &^ claims.listQuietReplicas(cursor[ledger])
		if active.HasHonestReplica() || w.ledgers[ledger].fallbackHeight > cursor[ledger] {
			changed.Add(ledger)
		}
	}
	if f.changed == nil {
		f.changed = make(chan struct{})
	}
	return changed, f.changed
}

// WaitForChange returns the result of ListChangedLedgers once it is not empty, ctx has ended, or maxWait has passed.
func (w *Watcher) WaitForChange(ctx context.Context, f *Follower, ledgers label.Set, cursor Cursor) label.Set {
	ctx, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	w.addWaiters(ledgers, 1)
	defer w.addWaiters(ledgers, -1)
	for {
		changed, next := w.ListChangedLedgers(f, ledgers, cursor)
		if !changed.IsEmpty() {
			return changed
		}
		select {
		case <-next:
		case <-ctx.Done():
			return changed
		case <-w.ctx.Done():
			return ledgers // Reading them reports that the client is closed.
		}
	}
}

func (w *Watcher) addWaiters(ledgers label.Set, count int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for ledger := range ledgers.All() {
		w.ledgers[ledger].waiterCount += count
		w.ledgers[ledger].maybeStartRounds()
	}
}
