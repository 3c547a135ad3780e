package incident

import (
	"context"
	"fmt"
	"maps"
	"math/big"
	"slices"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/proof"
)

// readTotals collects the totals of a quorum, which includes two honest replicas, and advances the cut past their heights.
func (l *ledgerCut) readTotals(ctx context.Context) error {
	minHeight, err := l.source.GetHeight(ctx, l.ledger)
	if err != nil {
		return err
	}
	queryContext, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	claims := make(chan *auditquery.Totals, proof.ReplicaCount)
	for index := range uint8(proof.ReplicaCount) {
		go func() {
			claims <- queryTotals(queryContext, l.source, proof.ReplicaID{Ledger: l.ledger, Index: index}, minHeight)
		}()
	}
	for answerCount := 0; answerCount < proof.ReplicaCount && len(l.totals) < proof.QuorumSize; answerCount++ {
		if claim := <-claims; claim != nil {
			l.totals = append(l.totals, *claim)
		}
	}
	height, err := l.source.GetHeight(ctx, l.ledger)
	if err != nil {
		return err
	}
	return l.advanceTo(ctx, height)
}

// queryTotals returns the totals of replica at minHeight or later, or nil if it gives none.
func queryTotals(ctx context.Context, c ledgerClient, replica proof.ReplicaID, minHeight uint64) *auditquery.Totals {
	for ; ctx.Err() == nil; timing.Sleep(ctx, overloadDelay) {
		claim, err := queryJSON[auditquery.Totals](ctx, c, replica, auditquery.QueryTotals, nil)
		if err != nil || claim.Outstanding == nil || slices.Contains(slices.Collect(maps.Values(claim.Outstanding)), nil) {
			return nil
		}
		if claim.Height >= minHeight {
			return &claim
		}
	}
	return nil
}

// addOutstanding applies a change at height to the claims that precede it.
func (l *ledgerCut) addOutstanding(height uint64, kind string, quantity *big.Int) {
	for _, claim := range l.totals {
		if height <= claim.Height {
			continue
		}
		if claim.Outstanding[kind] == nil {
			claim.Outstanding[kind] = new(big.Int)
		}
		claim.Outstanding[kind].Add(claim.Outstanding[kind], quantity)
	}
}

// selectOutstanding returns the quantities on which two replicas agree, after all calls of addOutstanding.
func (l *ledgerCut) selectOutstanding() (map[string]*big.Int, error) {
	for index, claim := range l.totals {
		for _, other := range l.totals[:index] {
			if maps.EqualFunc(claim.Outstanding, other.Outstanding, func(a, b *big.Int) bool { return a.Cmp(b) == 0 }) {
				return claim.Outstanding, nil
			}
		}
	}
	return nil, fmt.Errorf("%w: %d replicas of ledger %d reported totals, and no two agree", client.ErrUnavailable, len(l.totals), l.ledger)
}
