package retirement

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/client"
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
	optionalCallTimeout = 5 * time.Second
	// lastReplicaTimeout bounds the wait for the fourth replica's answer.
	lastReplicaTimeout = time.Second
)

// ClientNetwork is the Network of a client with an auditor's certificate. As a DrainNetwork or ReplicaNetwork it needs client.Config.IgnoreRetirements.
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

// GetArchivedHeights implements Network.
func (n ClientNetwork) GetArchivedHeights(ctx context.Context, ledger label.LedgerID) (reclaim.Heights, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	lastHeights, err := n.Client.GetFeedEnd(ctx, label.NewSet(ledger))
	for ; err == nil; err = n.WaitForPoll(ctx) {
		heights, found := QueryArchivedHeights(ctx, n, ledger, lastHeights[ledger])
		if found {
			return heights, nil
		}
	}
	return reclaim.Heights{}, fmt.Errorf("query the archived heights: %w", err)
}

// QueryArchivedHeights starts at the second highest of the replicas' first heights. Two replicas then
// have every block, and one liar cannot make the run skip any. It reports false unless a quorum answers.
func QueryArchivedHeights(ctx context.Context, network DrainNetwork, ledger label.LedgerID, lastHeight uint64) (reclaim.Heights, bool) {
	firstHeights := queryReplicas[uint64](ctx, network, ledger, reclaim.QueryFirstHeight, nil)
	if len(firstHeights) < proof.QuorumSize {
		return reclaim.Heights{}, false
	}
	slices.Sort(firstHeights)
	return reclaim.Heights{After: max(firstHeights[len(firstHeights)-2], 1) - 1, Through: lastHeight}, true
}

// QueryReplica implements ReplicaNetwork.
func (n ClientNetwork) QueryReplica(ctx context.Context, replica proof.ReplicaID, kind string, body []byte) ([]byte, error) {
	answer, err := n.Client.QueryReplica(ctx, replica, kind, body)
	for errors.Is(err, client.ErrOverloaded) && n.WaitForPoll(ctx) == nil {
		answer, err = n.Client.QueryReplica(ctx, replica, kind, body)
	}
	return answer, err
}

// QueryReplicas implements DrainNetwork.
func (n ClientNetwork) QueryReplicas(ctx context.Context, ledger label.LedgerID, kind string, body []byte) (answers [][]byte) {
	ctx, cancel := context.WithTimeout(ctx, optionalCallTimeout)
	defer cancel()
	responses := make(chan []byte, proof.ReplicaCount)
	for index := range uint8(proof.ReplicaCount) {
		go func() {
			answer, _ := n.QueryReplica(ctx, proof.ReplicaID{Ledger: ledger, Index: index}, kind, body)
			responses <- answer
		}()
	}
	for range proof.ReplicaCount {
		if answer := <-responses; answer != nil {
			answers = append(answers, answer)
		}
		if len(answers) == proof.QuorumSize {
			time.AfterFunc(lastReplicaTimeout, cancel)
		}
	}
	return answers
}

// VerifyRecord implements Network.
func (n ClientNetwork) VerifyRecord(ctx context.Context, ledger label.LedgerID, record *reclaim.Record) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	body := record.EncodeProofQuery()
	return verifyAtReplicas(
		func(answer []byte) error { return record.VerifyProof(n.Client.Keyring(), answer) },
		func(accept func([]byte) error) error {
			return n.Client.Query(ctx, ledger, reclaim.QueryProof, body, accept)
		},
		func() [][]byte { return n.QueryReplicas(ctx, ledger, reclaim.QueryProof, body) })
}

// verifyAtReplicas reports false without an error only if f+1 replicas have sent invalid proofs.
// queryInTurn ends after three failures, so queryAll then looks for a proof at the fourth replica.
func verifyAtReplicas(verifyProof func([]byte) error, queryInTurn func(accept func([]byte) error) error, queryAll func() [][]byte) (bool, error) {
	var invalidCount int
	var revokedErr error
	accept := func(answer []byte) error {
		err := verifyProof(answer)
		if err != nil {
			invalidCount++
		}
		if errors.Is(err, reclaim.ErrRevokedRelay) {
			revokedErr = reclaim.ErrRevokedRelay
		}
		return err
	}
	err := queryInTurn(accept)
	firstCount := invalidCount // A liar answers both queries.
	if err == nil || slices.ContainsFunc(queryAll(), func(answer []byte) bool { return accept(answer) == nil }) {
		return true, nil
	}
	if max(firstCount, invalidCount-firstCount) <= proof.MaxFaultyReplicas {
		return false, fmt.Errorf("%w: too few replicas have sent a proof (last error: %s)", client.ErrUnavailable, err.Error())
	}
	return false, revokedErr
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

// NotifyRetiredLedger implements DrainNetwork.
func (n ClientNetwork) NotifyRetiredLedger(ctx context.Context, ledger label.LedgerID, retirement []byte) bool {
	ctx, cancel := context.WithTimeout(ctx, optionalCallTimeout)
	defer cancel()
	_, err := n.SubmitRequest(ctx, ledger, message.RequestRetire, retirement)
	return err == nil
}

// IsProvenDishonest implements DrainNetwork.
func (n ClientNetwork) IsProvenDishonest(ctx context.Context, witness, ledger label.LedgerID) bool {
	ctx, cancel := context.WithTimeout(ctx, optionalCallTimeout)
	defer cancel()
	accusation, _, err := n.Client.FetchAccusation(ctx, witness, ledger)
	return err == nil && accusation.RequestKind() == message.RequestEvidence
}

// Now implements DrainNetwork.
func (ClientNetwork) Now() receipt.Timestamp { return receipt.NewTimestamp(time.Now()) }

// WaitForPoll implements Network.
func (ClientNetwork) WaitForPoll(ctx context.Context) error {
	timing.Sleep(ctx, pollInterval)
	return ctx.Err()
}
