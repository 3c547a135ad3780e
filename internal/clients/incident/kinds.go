package incident

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"strings"
	"sync"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// ListIssuersOfKind returns the ledgers that have ever issued kind, in any letter case. One lying replica in each cannot change the result.
func ListIssuersOfKind(ctx context.Context, c *client.Client, kind string) (label.Set, error) {
	return listIssuers(ctx, c, func(issued string, _ *big.Int) bool { return strings.EqualFold(issued, kind) })
}

// ListIssuersWithStock is ListIssuersOfKind for the ledgers that have an outstanding quantity of exactly that spelling.
func ListIssuersWithStock(ctx context.Context, c networkClient, kind string) (label.Set, error) {
	return listIssuers(ctx, c, func(issued string, outstanding *big.Int) bool {
		return issued == kind && outstanding != nil && outstanding.Sign() != 0
	})
}

type totalFilter func(kind string, outstanding *big.Int) bool

func listIssuers(ctx context.Context, c networkClient, isSelected totalFilter) (issuers label.Set, _ error) {
	ledgers := c.ListLedgers(ctx).Members()
	hasIssued, errs := make([]bool, len(ledgers)), make([]error, len(ledgers))
	var group sync.WaitGroup
	for index, ledger := range ledgers {
		group.Go(func() { hasIssued[index], errs[index] = hasIssuedKind(ctx, c, ledger, isSelected) })
	}
	group.Wait()
	for index, ledger := range ledgers {
		if hasIssued[index] {
			issuers.Add(ledger)
		}
	}
	return issuers, errors.Join(errs...)
}

func hasIssuedKind(ctx context.Context, c ledgerClient, ledger label.LedgerID, isSelected totalFilter) (bool, error) {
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
			for kind, outstanding := range totals.Outstanding {
				result.hasIssued = result.hasIssued || isSelected(kind, outstanding)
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
