package retirement

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/label"
)

// answersPerRetry is the number of answered queries that earn each later query one more attempt.
const answersPerRetry = 1024

// retryingNetwork repeats unanswered queries in proportion to the search that a failure would discard.
type retryingNetwork struct {
	Network
	reportProgress func(format string, arguments ...any)
	answerCount    atomic.Int64
}

func (n *retryingNetwork) QueryMatching(ctx context.Context, ledger label.LedgerID, kind string, body []byte) ([]byte, error) {
	for retryCount := n.answerCount.Load() / answersPerRetry; ; retryCount-- {
		answer, err := n.Network.QueryMatching(ctx, ledger, kind, body)
		if err == nil {
			n.answerCount.Add(1)
		}
		if retryCount == 0 || !errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrPruned) || ctx.Err() != nil {
			return answer, err
		}
		n.reportProgress("Ledger %d does not answer. The query is repeated up to %d more times.", ledger, retryCount)
	}
}
