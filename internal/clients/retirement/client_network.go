package retirement

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	pollInterval = 100 * time.Millisecond
	// callTimeout is how long a ledger may leave one call unanswered before the run fails.
	callTimeout = time.Minute
	// optionalCallTimeout bounds a call whose answer the run can do without.
	optionalCallTimeout = 5 * time.Second
	// lastReplicaTimeout bounds the wait for the fourth replica's answer.
	lastReplicaTimeout = time.Second
)

// ClientNetwork is the Network of a client with an auditor's certificate. As a DrainNetwork it needs client.Config.IgnoreRetirements.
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

// GetHeight implements Network.
func (n ClientNetwork) GetHeight(ctx context.Context, ledger label.LedgerID) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	heights, err := n.Client.GetFeedEnd(ctx, label.NewSet(ledger))
	for errors.Is(err, client.ErrUnavailable) && n.WaitForPoll(ctx) == nil {
		heights, err = n.Client.GetFeedEnd(ctx, label.NewSet(ledger))
	}
	return heights[ledger], err
}

func (n ClientNetwork) queryReplica(ctx context.Context, replica proof.ReplicaID, kind string, body []byte) ([]byte, error) {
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
			answer, _ := n.queryReplica(ctx, proof.ReplicaID{Ledger: ledger, Index: index}, kind, body)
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
