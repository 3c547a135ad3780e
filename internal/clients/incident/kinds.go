package incident

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// ListIssuersOfKind returns the ledgers that have ever issued kind, in any letter case. One lying replica in each cannot change the result.
func ListIssuersOfKind(ctx context.Context, c *client.Client, kind string) (issuers label.Set, _ error) {
	ledgers := c.ListLedgers(ctx).Members()
	hasIssued, errs := make([]bool, len(ledgers)), make([]error, len(ledgers))
	var group sync.WaitGroup
	for index, ledger := range ledgers {
		group.Go(func() { hasIssued[index], errs[index] = hasIssuedKind(ctx, c, ledger, kind) })
	}
	group.Wait()
	for index, ledger := range ledgers {
		if hasIssued[index] {
			issuers.Add(ledger)
		}
	}
	return issuers, errors.Join(errs...)
}

func hasIssuedKind(ctx context.Context, c *client.Client, ledger label.LedgerID, kind string) (bool, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		hasIssued bool
		err       error
	}
	answers := make(chan answer, proof.ReplicaCount)
	for index := range uint8(proof.ReplicaCount) {
		go func() {
			totals, err := queryJSON[auditquery.Totals](ctx, c, proof.ReplicaID{Ledger: ledger, Index: index}, auditquery.QueryTotals, nil)
			result := answer{err: err}
			for issued := range totals.Outstanding {
				result.hasIssued = result.hasIssued || strings.EqualFold(issued, kind)
			}
			answers <- result
		}()
	}
	counts, cause := map[bool]int{}, errors.New("the replicas disagree")
	for range proof.ReplicaCount {
		if result := <-answers; result.err != nil {
			cause = result.err
		} else {
			counts[result.hasIssued]++
		}
		// A replica that is behind may lack an issuance, so its absence needs a quorum.
		if counts[true] > proof.MaxFaultyReplicas || counts[false] >= proof.QuorumSize {
			return counts[true] > proof.MaxFaultyReplicas, nil
		}
	}
	return false, fmt.Errorf("ledger %d: %w", ledger, cause)
}
