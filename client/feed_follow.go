package client

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/clients/following"
	"github.com/tevora-clearing/tessera/internal/common/boundedjson"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// emptyReadPause paces a waiting reader whose ledgers are reported as changed without an event.
const emptyReadPause = 300 * time.Millisecond

// cursorAdvanceInterval is how often a waiting reader moves its cursor past the blocks without its events.
const cursorAdvanceInterval = 2 * time.Second

// WaitForFeed is ResumeFeed, but waits up to wait for an event. All waiting calls of a
// Client share one query per replica, so it can follow thousands of owners.
func (c *Client) WaitForFeed(ctx context.Context, owner Owner, ledgers label.Set, position *FeedPosition, limit int, wait time.Duration) (FeedPage, error) {
	waitContext, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	page, err := c.ResumeFeed(ctx, owner, ledgers, position, limit)
	for err == nil && len(page.Events) == 0 && !page.HasMore && waitContext.Err() == nil {
		var follower *following.Follower
		follower, err = c.followOwner(ctx, owner, ledgers, position.Heights)
		if err != nil {
			break
		}
		changed, advanced := c.waitForChange(waitContext, follower, ledgers, position.Heights)
		unavailable := page.Unavailable.Subtract(changed)
		page, err = c.advanceFeed(owner, ledgers, position, limit, func(page *FeedPage) error {
			maps.Copy(page.Next, advanced)
			c.readLedgerFeeds(ctx, owner, changed, page)
			// A retirement during the wait does not end the feed of the other ledgers.
			if remaining := ledgers.Subtract(c.keyring.RetiredLedgers()); !remaining.IsEmpty() {
				ledgers, page.Unavailable = remaining, page.Unavailable.Intersect(remaining)
				maps.DeleteFunc(page.errs, func(ledger label.LedgerID, _ error) bool { return !remaining.Contains(ledger) })
			}
			return nil
		})
		page.Unavailable = page.Unavailable.Union(unavailable)
		if err == nil && len(page.Events) == 0 && !page.HasMore {
			timing.Sleep(waitContext, emptyReadPause)
		}
	}
	return page, err
}

// waitForChange also returns a copy of cursor that has followed the quiet ledgers, so that their pruning does not overtake it.
func (c *Client) waitForChange(ctx context.Context, follower *following.Follower, ledgers label.Set, cursor FeedCursor) (changed label.Set, advanced FeedCursor) {
	advanced = maps.Clone(cursor)
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	var stalled label.Set
	group.Go(func() {
		defer cancel()
		// One replica's report of activity wakes no reader, but stops the cursor while another replica is down.
		for ctx.Err() == nil && stalled.IsEmpty() {
			// All readers wake at the same time, and so share a round.
			timing.Sleep(ctx, cursorAdvanceInterval-time.Since(clockOrigin)%cursorAdvanceInterval)
			roundContext, cancelRound := context.WithTimeout(ctx, feedTimeout)
			stalled, _ = c.feedWatcher.AdvanceCursor(roundContext, follower, ledgers, advanced)
			cancelRound()
		}
	})
	changed = c.feedWatcher.WaitForChange(ctx, follower, ledgers, cursor)
	cancel()
	group.Wait()
	return changed.Union(stalled), advanced
}

// readChangedFeeds reads only those of ledgers that may have an event after page.Next, and advances that cursor on the others.
func (c *Client) readChangedFeeds(ctx context.Context, owner Owner, ledgers label.Set, page *FeedPage, isFull func(*FeedPage) bool) error {
	if !c.canFollow(owner, ledgers) || ctx.Value(failFastKey{}) != nil {
		c.readLedgerFeeds(ctx, owner, ledgers, page)
		return nil
	}
	follower, err := c.followOwner(ctx, owner, ledgers, page.Next)
	if err != nil {
		return err
	}
	// A reader that pages through old events does not wait for a round each time.
	known, _ := c.feedWatcher.ListChangedLedgers(follower, ledgers, page.Next)
	c.readLedgerFeeds(ctx, owner, known, page)
	if isFull(page) {
		return nil
	}
	roundContext, cancel := context.WithTimeout(ctx, feedTimeout)
	defer cancel()
	changed, unavailable := c.feedWatcher.AdvanceCursor(roundContext, follower, ledgers.Subtract(known), page.Next)
	page.Unavailable = page.Unavailable.Union(unavailable)
	c.readLedgerFeeds(ctx, owner, changed, page)
	return nil
}

// canFollow is false for a reader that the replicas would deny, or that names an unknown ledger. It must get
// that error even if another reader of the same owner has a subscription.
func (c *Client) canFollow(owner Owner, ledgers label.Set) bool {
	subject := c.identity.Load().subject
	switch {
	case !ledgers.Subtract(label.NewRangeSet(c.keyring.LedgerCount())).IsEmpty():
		return false
	case owner.Signer != nil:
		return owner.Signer.PublicKey() == owner.PublicKey
	default:
		return subject.Role == identity.RoleAuditor || (subject.Role == identity.RoleOperator && ledgers == label.NewSet(subject.Ledger))
	}
}

func (c *Client) followOwner(ctx context.Context, owner Owner, ledgers label.Set, cursor FeedCursor) (*following.Follower, error) {
	followed := following.Owner{PublicKey: owner.PublicKey, CertificateKey: c.identity.Load().subject.PublicKey}
	if c.needsOwnerSignature(owner, ledgers) {
		followed.Sign = func(access *api.FollowedOwner) (receipt.Signature, error) {
			computeDigest := func() [32]byte { return access.Digest(c.Network()) }
			signature, err := signAccess(ctx, owner.Signer, &access.Membership, computeDigest)
			if signer, digest := access.GetSigner(owner.PublicKey), computeDigest(); err == nil && !ed25519.Verify(signer[:], digest[:], signature[:]) {
				return signature, fmt.Errorf("%w: the Signer of owner %v returned an invalid signature", ErrPermissionDenied, owner.PublicKey)
			}
			return signature, err
		}
	}
	follower, err := c.feedWatcher.FollowOwner(followed, ledgers, cursor)
	if errors.Is(err, following.ErrTooManyOwners) {
		err = fmt.Errorf("%w: %w", ErrOverloaded, err)
	}
	return follower, err
}

// activitySource implements following.Source.
type activitySource struct{ *Client }

func (s activitySource) QueryActivity(ctx context.Context, replica proof.ReplicaID, query *api.ActivityQuery) (result api.ActivityResult, isLost bool, err error) {
	answer, err := s.QueryReplica(ctx, replica, api.QueryActivity, query.Encode())
	if err == nil {
		err = boundedjson.Unmarshal(answer, &result)
	}
	return result, errors.Is(err, ErrNotFound), err
}

func (s activitySource) GetHeight(ctx context.Context, ledger label.LedgerID) (uint64, error) {
	return s.getHeight(ctx, ledger)
}

func (activitySource) IsUnavailable(err error) bool { return errors.Is(err, ErrUnavailable) }
