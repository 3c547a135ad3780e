package auditor

import (
	"context"
	"sync"

	"github.com/tevora-clearing/tessera/internal/clients/incident"
	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// replicaPair selects two replicas of a ledger from firstReplica on. It omits the leader, which has the least spare time, unless
// isRetry is set. So retries with successive values of firstReplica reach all replicas, and each replica is in only two of four pairs.
type replicaPair struct {
	ledger       label.LedgerID
	firstReplica uint8
	isRetry      bool
	// isOpposite selects firstReplica and the second after it instead, which no other setting does for every leader.
	isOpposite bool
}

// archivePairCount successive values of firstReplica make the retries of selectArchivePair reach every pair.
const archivePairCount = 2 * proof.ReplicaCount

// selectArchivePair is for blocks that any two replicas can lack, because of pruning, a lost disk or a lie.
func selectArchivePair(ledger label.LedgerID, firstReplica uint8, isRetry bool) replicaPair {
	return replicaPair{ledger, firstReplica, isRetry, firstReplica%archivePairCount >= proof.ReplicaCount}
}

func (p replicaPair) listReplicas(leader uint8) (replicas []proof.ReplicaID) {
	if p.isOpposite {
		return []proof.ReplicaID{{Ledger: p.ledger, Index: p.firstReplica % proof.ReplicaCount}, {Ledger: p.ledger, Index: (p.firstReplica + 2) % proof.ReplicaCount}}
	}
	for index := p.firstReplica; len(replicas) < 2; index++ {
		if p.isRetry || index%proof.ReplicaCount != leader {
			replicas = append(replicas, proof.ReplicaID{Ledger: p.ledger, Index: index % proof.ReplicaCount})
		}
	}
	return replicas
}

func (a *auditor) queryPair(ctx context.Context, pair replicaPair, kind string, parameters any) (pages [2]auditquery.Page, errs [2]error) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	var group sync.WaitGroup
	for index, replica := range pair.listReplicas(a.feeds.GetLeaderIndex(pair.ledger)) {
		group.Go(func() { pages[index], errs[index] = incident.QueryPage(ctx, a.feeds, replica, kind, parameters) })
	}
	group.Wait()
	return pages, errs
}

// feedClient is the part of client.Client that reads observations, events and live receipts.
type feedClient interface {
	incident.ReplicaClient
	GetLeaderIndex(label.LedgerID) uint8
}
