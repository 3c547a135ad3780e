package health

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// collectBacklog asks all reachable replicas, because one may lie, and a starting or recovering one does not answer.
func (l *Ledger) collectBacklog(ctx context.Context, connection *client.Client, minAge time.Duration) error {
	var (
		mutex      sync.Mutex
		group      sync.WaitGroup
		claims     []api.BacklogResult
		firstError error
	)
	for _, replica := range l.listReachableReplicas() {
		group.Go(func() {
			claim, err := queryBacklog(ctx, connection, proof.ReplicaID{Ledger: l.Ledger, Index: replica.Index}, minAge)
			mutex.Lock()
			defer mutex.Unlock()
			firstError = cmp.Or(firstError, err)
			if err == nil {
				claims = append(claims, claim)
			}
		})
	}
	group.Wait()
	if len(claims) == 0 {
		return cmp.Or(firstError, fmt.Errorf("no replica of ledger %d is reachable: %w", l.Ledger, l.Replicas[0].err))
	}
	if len(claims) <= proof.MaxFaultyReplicas {
		return cmp.Or(firstError, fmt.Errorf("%w: only one replica of ledger %d is reachable", client.ErrUnavailable, l.Ledger))
	}
	l.mergeBacklogs(claims)
	return nil
}

// queryBacklog returns a result whose OpenOrders are those in two samples minAge apart.
func queryBacklog(ctx context.Context, connection *client.Client, source proof.ReplicaID, minAge time.Duration) (api.BacklogResult, error) {
	backlog, err := queryReplica[api.BacklogResult](ctx, connection, source, api.QueryBacklog)
	wasOpen := make(map[api.OpenOrder]bool)
	for _, order := range backlog.OpenOrders {
		wasOpen[order] = true
	}
	if err == nil && len(wasOpen) > 0 && minAge > 0 {
		timing.Sleep(ctx, minAge)
		backlog, err = queryReplica[api.BacklogResult](ctx, connection, source, api.QueryBacklog)
	}
	backlog.OpenOrders = slices.DeleteFunc(backlog.OpenOrders, func(order api.OpenOrder) bool { return !wasOpen[order] })
	return backlog, err
}

// mergeBacklogs keeps what at least two of claims support.
func (l *Ledger) mergeBacklogs(claims []api.BacklogResult) {
	channels, firstClaims, isListed := map[label.LedgerID][]api.ChannelBacklog{}, map[api.OpenOrder]int{}, map[api.OpenOrder]bool{}
	var accused label.Set
	for index, claim := range claims {
		l.FaultyLedgers, accused = l.FaultyLedgers.Union(accused.Intersect(claim.FaultyLedgers)), accused.Union(claim.FaultyLedgers)
		for _, channel := range claim.Channels {
			if channels[channel.Peer] == nil {
				channels[channel.Peer] = make([]api.ChannelBacklog, len(claims))
			}
			channels[channel.Peer][index] = channel
		}
		for _, order := range claim.OpenOrders {
			if firstIndex, isClaimed := firstClaims[order]; !isClaimed {
				firstClaims[order] = index
			} else if firstIndex != index && !isListed[order] {
				l.StuckOrders, isListed[order] = append(l.StuckOrders, order), true
			}
		}
	}
	for _, peer := range slices.Sorted(maps.Keys(channels)) {
		merged := api.ChannelBacklog{
			Peer:           peer,
			BatchCount:     selectSecondHighest(channels[peer], func(c api.ChannelBacklog) uint64 { return c.BatchCount }),
			Bytes:          selectSecondHighest(channels[peer], func(c api.ChannelBacklog) uint64 { return c.Bytes }),
			StalledSeconds: selectSecondHighest(channels[peer], func(c api.ChannelBacklog) float64 { return c.StalledSeconds }),
		}
		if merged != (api.ChannelBacklog{Peer: peer}) {
			l.Channels = append(l.Channels, merged)
		}
	}
	l.OpenOrderCount = selectSecondHighest(claims, func(claim api.BacklogResult) int { return claim.OpenOrderCount })
	l.ParkedStepCount = selectSecondHighest(claims, func(claim api.BacklogResult) int { return claim.ParkedStepCount })
}

// selectSecondHighest returns a value that an honest replica's claim reaches.
func selectSecondHighest[Claim any, Value cmp.Ordered](claims []Claim, getValue func(Claim) Value) Value {
	sorted := slices.SortedFunc(slices.Values(claims), func(a, b Claim) int { return cmp.Compare(getValue(b), getValue(a)) })
	return getValue(sorted[proof.MaxFaultyReplicas])
}
