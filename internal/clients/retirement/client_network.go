package retirement

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/boundedjson"
	"github.com/tevora-clearing/tessera/internal/common/reclaim"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	pollInterval = 250 * time.Millisecond
	// callTimeout is how long a ledger may leave one call unanswered before the run fails.
	callTimeout = time.Minute
	// optionalCallTimeout bounds a call whose answer the run can do without.
	optionalCallTimeout = 2 * time.Second
)

// ClientNetwork is the Network of a client with an auditor's certificate.
type ClientNetwork struct {
	Client *client.Client
	// Authority may be nil for EstimateReclaims.
	Authority client.Signer
}

// QueryMatching implements Network.
func (n ClientNetwork) QueryMatching(ctx context.Context, ledger label.LedgerID, kind string, body []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return n.Client.QueryMatching(ctx, ledger, kind, body)
}

// GetArchivedHeights starts at the second highest of the replicas' first heights. Two
// replicas then have every block, and one liar cannot make the run skip any.
func (n ClientNetwork) GetArchivedHeights(ctx context.Context, ledger label.LedgerID) (reclaim.Heights, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	lastHeights, err := n.Client.GetFeedEnd(ctx, label.NewSet(ledger))
	for ; err == nil; err = n.WaitForPoll(ctx) {
		firstHeights := n.listFirstHeights(ctx, ledger)
		if len(firstHeights) >= proof.QuorumSize {
			return reclaim.Heights{After: max(firstHeights[len(firstHeights)-2], 1) - 1, Through: lastHeights[ledger]}, nil
		}
	}
	return reclaim.Heights{}, fmt.Errorf("query the archived heights: %w", err)
}

// listFirstHeights returns the sorted answers of the replicas that answer.
func (n ClientNetwork) listFirstHeights(ctx context.Context, ledger label.LedgerID) (heights []uint64) {
	for index := range uint8(proof.ReplicaCount) {
		queryContext, cancel := context.WithTimeout(ctx, optionalCallTimeout)
		answer, err := n.Client.QueryReplica(queryContext, proof.ReplicaID{Ledger: ledger, Index: index}, reclaim.QueryFirstHeight, nil)
		cancel()
		var height uint64
		err = cmp.Or(err, boundedjson.Unmarshal(answer, &height))
		if err == nil {
			heights = append(heights, height)
		}
	}
	slices.Sort(heights)
	return heights
}

// VerifyRecord implements Network.
func (n ClientNetwork) VerifyRecord(ctx context.Context, ledger label.LedgerID, record *reclaim.Record) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	err := n.Client.Query(ctx, ledger, reclaim.QueryProof, record.EncodeProofQuery(), func(answer []byte) error {
		return record.VerifyProof(n.Client.Keyring(), answer)
	})
	if errors.Is(err, proof.ErrInvalidProof) {
		return false, nil
	}
	return err == nil, err
}

// SubmitRequest implements Network.
func (n ClientNetwork) SubmitRequest(ctx context.Context, ledger label.LedgerID, kind message.RequestKind, payload []byte) (message.Event, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	deadline := receipt.NewTimestamp(time.Now().Add(callTimeout))
	request := client.NewRequest(n.Client.Network(), message.Request{Kind: kind, Ledger: ledger, Deadline: deadline, Payload: payload})
	request.SignAsOperator(n.Authority)
	outcome, err := n.Client.Submit(ctx, request)
	for errors.Is(err, client.ErrOverloaded) && n.WaitForPoll(ctx) == nil {
		outcome, err = n.Client.Submit(ctx, request)
	}
	if err == nil && outcome.Status != client.Saved {
		err = errors.Join(fmt.Errorf("%w: the %v request is %v", client.ErrUnavailable, kind, outcome.Status), outcome.Cause)
	}
	return outcome.Event(), err
}

// NotifyRetiredLedger makes a ledger that is honest and still running refuse further orders, which would be void.
// It must precede RetireLedger, after which the client no longer calls that ledger.
func (n ClientNetwork) NotifyRetiredLedger(ctx context.Context, retirement *proof.Retirement) {
	ctx, cancel := context.WithTimeout(ctx, optionalCallTimeout)
	defer cancel()
	_, _ = n.SubmitRequest(ctx, retirement.Declaration.Ledger, message.RequestRetire, retirement.AppendTo(nil)) // It is usually gone.
}

// WaitForPoll implements Network.
func (ClientNetwork) WaitForPoll(ctx context.Context) error {
	timing.Sleep(ctx, pollInterval)
	return ctx.Err()
}
