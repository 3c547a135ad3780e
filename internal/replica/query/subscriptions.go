package query

import (
	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/indexkey"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/receipt"
)

// maxFollowers bounds the followed owners of all clients, which take about 300 bytes each.
const maxFollowers = 4 * api.MaxFollowedOwners

const activityBucketCount = 1 << 14

// activityBucket has the last active owner of those that share it, and the last block of any earlier one.
type activityBucket struct{ ownerKey, height, evictedHeight uint64 }

func (b *activityBucket) recordOwner(ownerKey, height uint64) {
	if b.ownerKey != ownerKey {
		b.ownerKey, b.evictedHeight = ownerKey, b.height
	}
	b.height = height
}

// getMaxHeight returns an upper bound of the last recorded block of an owner.
func (b *activityBucket) getMaxHeight(ownerKey uint64) uint64 {
	if b.ownerKey == ownerKey {
		return b.height
	}
	return b.evictedHeight
}

// follower is one owner in one subscription.
type follower struct {
	subscription *subscription
	access       api.FollowedOwner
	isAuthorized bool
	// activeHeight is the latest unreported block that may concern the owner, or 0.
	activeHeight uint64
	// previous and next have the same owner key. A client can choose many such owners, so a removal must not search.
	previous, next *follower
}

func (f *follower) markActive(height uint64) {
	if f.activeHeight == 0 {
		f.subscription.active = append(f.subscription.active, f)
	}
	f.activeHeight = height
}

// subscription is the set of owners that one stream follows.
type subscription struct {
	client session.Client
	// nextSequence is 0 while a query is in progress.
	nextSequence uint64
	followers    map[receipt.PublicKey]*follower
	active       []*follower
	// minExpiry is a lower bound of the expiries of followers.
	minExpiry receipt.Timestamp
}

// ownerReport is the activity of a follower that may not be authorized.
type ownerReport struct {
	*follower
	height uint64
}

func (s *subscription) takeReports() []ownerReport {
	reports := make([]ownerReport, len(s.active))
	for index, f := range s.active {
		reports[index], f.activeHeight = ownerReport{f, f.activeHeight}, 0
	}
	s.active = nil
	return reports
}

// subscriptionTable finds the followers of a block's owners, so that an idle owner costs no time.
type subscriptionTable struct {
	// height is that of the last recorded block.
	height         uint64
	byClient       map[session.ClientID]*subscription
	byOwnerKey     map[uint64]*follower
	followerCounts map[receipt.PublicKey]int // by certificate
	followerCount  int
	// buckets cover the blocks above startHeight. They save the index search for an idle owner with a recent cursor.
	buckets     [activityBucketCount]activityBucket
	startHeight uint64
}

// skipTo ends all subscriptions unless the last recorded block is at height: a snapshot has replaced blocks that they missed.
func (t *subscriptionTable) skipTo(height uint64) {
	if t.height != height || t.byClient == nil {
		*t = subscriptionTable{
			height: height, startHeight: height, byClient: map[session.ClientID]*subscription{},
			byOwnerKey: map[uint64]*follower{}, followerCounts: map[receipt.PublicKey]int{},
		}
	}
}

// RecordActivity takes the owner keys of each committed block, before any query sees that block.
func (t *subscriptionTable) RecordActivity(height uint64, ownerKeys []uint64) {
	t.skipTo(height - 1)
	t.height = height
	for _, key := range ownerKeys {
		t.buckets[key%activityBucketCount].recordOwner(key, height)
		for f := t.byOwnerKey[key]; f != nil; f = f.next {
			f.markActive(height)
		}
	}
}

// isKnownQuiet reports whether the recorded blocks prove that an owner has no event above its AfterHeight.
func (t *subscriptionTable) isKnownQuiet(access *api.FollowedOwner) bool {
	key := indexkey.ForOwner(access.Owner[:])
	return access.AfterHeight >= max(t.startHeight, t.buckets[key%activityBucketCount].getMaxHeight(key))
}

func (t *subscriptionTable) startSubscription(client session.Client) *subscription {
	t.EndSubscription(client.ID)
	t.byClient[client.ID] = &subscription{client: client, followers: map[receipt.PublicKey]*follower{}}
	return t.byClient[client.ID]
}

// EndSubscription forgets the owners that a stream follows, if any.
func (t *subscriptionTable) EndSubscription(client session.ClientID) {
	ended := t.byClient[client]
	if ended == nil {
		return
	}
	for owner := range ended.followers {
		t.removeFollower(ended, owner)
	}
	delete(t.byClient, client)
}

// addFollower replaces an earlier follower of the same owner. It returns nil if a limit is reached.
func (t *subscriptionTable) addFollower(s *subscription, access api.FollowedOwner) *follower {
	owner := access.Owner
	t.removeFollower(s, owner)
	if t.followerCount >= maxFollowers || t.followerCounts[s.client.Key] >= api.MaxFollowedOwners {
		return nil
	}
	key := indexkey.ForOwner(owner[:])
	added := &follower{subscription: s, access: access, next: t.byOwnerKey[key]}
	if added.next != nil {
		added.next.previous = added
	}
	s.followers[owner], t.byOwnerKey[key] = added, added
	t.followerCounts[s.client.Key]++
	t.followerCount++
	return added
}

func (t *subscriptionTable) removeFollower(s *subscription, owner receipt.PublicKey) {
	removed, key := s.followers[owner], indexkey.ForOwner(owner[:])
	if removed == nil {
		return
	}
	delete(s.followers, owner)
	if removed.next != nil {
		removed.next.previous = removed.previous
	}
	switch {
	case removed.previous != nil:
		removed.previous.next = removed.next
	case removed.next != nil:
		t.byOwnerKey[key] = removed.next
	default:
		delete(t.byOwnerKey, key)
	}
	t.followerCount--
	t.followerCounts[s.client.Key]--
	if t.followerCounts[s.client.Key] == 0 {
		delete(t.followerCounts, s.client.Key)
	}
}
