package following

import (
	"context"
	"slices"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/clients/tracking"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// subscription mirrors the set of owners that one replica follows for this client.
type subscription struct {
	// slot is held during a query: each result lists the activity since the previous one.
	slot     chan struct{}
	sequence uint64
	height   uint64
	// added and removed wait for a query. After a failure, one without them goes first.
	added     []*Follower
	removed   []receipt.PublicKey
	hasFailed bool
}

// followOwner asks the replicas that have refused f again if it hasNewSignature.
func (l *ledgerWatch) followOwner(f *Follower, cursor uint64, hasNewSignature bool) {
	isNew := !f.ledgers.Contains(l.id)
	f.ledgers.Add(l.id)
	f.positions = append(f.positions, make([]position, max(0, int(l.id)+1-len(f.positions)))...)
	claims := &f.positions[l.id]
	claims.cursor = cursor
	for index := range l.subscriptions {
		isRefused := claims.following.Contains(uint8(index)) && claims.quietAfter[index] == api.ActivityUnknown
		if isNew || (isRefused && hasNewSignature) {
			claims.following.Remove(uint8(index))
			l.subscriptions[index].added = append(l.subscriptions[index].added, f)
		}
	}
}

func (l *ledgerWatch) unfollowOwner(f *Follower) {
	for index := range l.subscriptions {
		if f.positions[l.id].following.Contains(uint8(index)) {
			l.subscriptions[index].removed = append(l.subscriptions[index].removed, f.access.Owner)
		}
	}
}

func (l *ledgerWatch) dropExpiredAdditions() {
	for index := range l.subscriptions {
		l.subscriptions[index].added = slices.DeleteFunc(l.subscriptions[index].added, func(f *Follower) bool { return f.ledgers.IsEmpty() })
	}
}

// queryReplica takes the mutex. It returns the set with index if the replica has answered, and otherwise the empty one.
func (l *ledgerWatch) queryReplica(roundContext context.Context, index uint8) tracking.ReplicaSet {
	slot := l.subscriptions[index].slot
	select {
	case slot <- struct{}{}:
		defer func() { <-slot }()
	case <-roundContext.Done():
		return 0
	}
	ctx, cancel := context.WithTimeout(l.ctx, 2*queryTimeout)
	defer cancel()
	query, added := l.buildQuery(index)
	result, isLost, err := l.source.QueryActivity(ctx, proof.ReplicaID{Ledger: l.id, Index: index}, query)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	s := &l.subscriptions[index]
	s.hasFailed = err != nil && !isLost
	switch {
	case isLost:
		l.restartSubscription(index)
	case err != nil:
		// If the replica has handled the query, it answers the repeated sequence as lost.
		s.added, s.removed = append(s.added, added...), append(s.removed, query.Removed...)
		return 0
	default:
		l.applyResult(index, query, added, &result)
	}
	return 1 << index
}

// buildQuery takes the mutex.
func (l *ledgerWatch) buildQuery(index uint8) (query *api.ActivityQuery, added []*Follower) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	s := &l.subscriptions[index]
	query = &api.ActivityQuery{Sequence: s.sequence}
	if s.hasFailed {
		return query, nil
	}
	query.Removed = takeBatch(&s.removed)
	if len(s.removed) == 0 { // Otherwise a later removal could undo the addition of an owner that has returned.
		added = takeBatch(&s.added)
	}
	query.Added = make([]api.FollowedOwner, len(added))
	for addedIndex, f := range added {
		query.Added[addedIndex] = f.access
		query.Added[addedIndex].AfterHeight = f.positions[l.id].cursor
	}
	return query, added
}

func takeBatch[T any](queue *[]T) []T {
	batch := slices.Clone((*queue)[:min(len(*queue), api.MaxActivityOwners)])
	*queue = slices.Delete(*queue, 0, len(batch))
	return batch
}

func (l *ledgerWatch) restartSubscription(index uint8) {
	s := &l.subscriptions[index]
	s.sequence, s.added, s.removed = 0, nil, nil
	for _, f := range l.followers {
		if f.ledgers.Contains(l.id) {
			f.positions[l.id].following.Remove(index)
			s.added = append(s.added, f)
		}
	}
}

func (l *ledgerWatch) applyResult(index uint8, query *api.ActivityQuery, added []*Follower, result *api.ActivityResult) {
	s := &l.subscriptions[index]
	s.sequence, s.height = query.Sequence+1, result.Height
	for addedIndex, f := range added {
		claims := &f.positions[l.id]
		claims.following.Add(index)
		claims.quietAfter[index] = min(query.Added[addedIndex].AfterHeight, result.Height)
	}
	for _, activity := range result.Owners {
		f := l.followers[activity.Owner]
		if f != nil && f.ledgers.Contains(l.id) {
			f.positions[l.id].quietAfter[index] = activity.Height
			f.wakeReaders()
		}
	}
}
