package client

import (
	"context"
	"errors"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/clients/tracking"
	"github.com/tevora-clearing/tessera/internal/common/boundedjson"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

// BuildSetPolicy returns the request that makes policy the policy of ledger. The operator
// signs it. Pass an edited result of GetPolicy with its Version unchanged: the ledger refuses
// the request with message.ReasonStaleVersion if its policy has changed since.
func (c *Client) BuildSetPolicy(ledger label.LedgerID, policy message.Policy, options Options) *Request {
	policy.Version++
	return c.buildRequest(message.Request{Kind: message.RequestSetPolicy, Ledger: ledger, Policy: policy}, options)
}

type policyAnswer struct {
	replicaIndex uint8
	policy       message.Policy
	err          error
}

// GetPolicy returns the policy that a quorum of the replicas of ledger reports, which
// includes every change that was saved before the call. It retries until ctx ends.
func (c *Client) GetPolicy(ctx context.Context, ledger label.LedgerID) (message.Policy, error) {
	if err := c.checkLedger(ledger); err != nil {
		return message.Policy{}, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan policyAnswer)
	for index := range uint8(proof.ReplicaCount) {
		go c.pollPolicy(ctx, proof.ReplicaID{Ledger: ledger, Index: index}, answers)
	}
	agreeing, lastError := map[message.Policy]tracking.ReplicaSet{}, errTooFewAnswers
	for {
		var answer policyAnswer
		select {
		case <-ctx.Done():
			return message.Policy{}, c.newTimeoutError(ctx, ledger, lastError)
		case answer = <-answers:
		}
		if errors.Is(answer.err, ErrClosed) || errors.Is(answer.err, ErrLedgerRetired) {
			return message.Policy{}, answer.err
		}
		if answer.err != nil {
			lastError = answer.err
			continue
		}
		agreeing[answer.policy] |= 1 << answer.replicaIndex
		if agreeing[answer.policy].Len() >= proof.QuorumSize {
			return answer.policy, nil
		}
	}
}

// pollPolicy sends the answers of replica to answers, with backoff, until ctx ends.
func (c *Client) pollPolicy(ctx context.Context, replica proof.ReplicaID, answers chan<- policyAnswer) {
	for attempt := 0; ; attempt++ {
		policy, err := c.queryPolicy(ctx, replica)
		select {
		case <-ctx.Done():
			return
		case answers <- policyAnswer{replica.Index, policy, err}:
		}
		isActive := timing.Sleep(ctx, computeBackoff(attempt))
		if !isActive {
			return
		}
	}
}

func (c *Client) queryPolicy(ctx context.Context, replica proof.ReplicaID) (policy message.Policy, err error) {
	body, err := c.QueryReplica(ctx, replica, api.QueryPolicy, nil)
	if err == nil {
		err = boundedjson.Unmarshal(body, &policy)
	}
	return policy, err
}
