package main

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
)

const maxPolicyLifetime = 8 * time.Second

// startPolicyChanges changes the policy of each ledger every few seconds, and reads it meanwhile.
func (r *recorder) startPolicyChanges(loops *loopGroup, seed uint64) {
	for ledger := range label.NewRangeSet(r.ledgerCount).All() {
		random := rand.New(rand.NewPCG(seed, uint64(ledger)))
		loops.startLoop(maxPolicyLifetime, func() error {
			policy := message.Policy{RequireConfirmed: random.IntN(2) == 0, ManualEndorsement: random.IntN(8) == 0}
			if policy.RequireConfirmed && random.IntN(2) == 0 {
				policy.AcceptedSources = label.NewSet(label.LedgerID(random.IntN(r.ledgerCount))).Subtract(label.NewSet(ledger))
			}
			r.setPolicy(ledger, policy)
			return nil
		})
		loops.startLoop(maxPolicyLifetime/2, func() error { r.readPolicy(ledger); return nil })
	}
}

func (r *recorder) readPolicy(ledger label.LedgerID) call {
	return r.recordCall(call{Kind: callGetPolicy, Ledger: ledger}, callTimeout, func(ctx context.Context, recorded *call) (err error) {
		recorded.Policy, err = r.reader.GetPolicy(ctx, ledger)
		return err
	})
}

// setPolicy records one call that lasts until the change is saved or refused.
func (r *recorder) setPolicy(ledger label.LedgerID, policy message.Policy) {
	current := r.readPolicy(ledger)
	if current.Error != "" {
		return
	}
	policy.Version = current.Policy.Version
	request := r.writer.BuildSetPolicy(ledger, policy, client.Options{Lifetime: maxLifetime})
	request.SignAsOperator(r.operators[ledger])
	policy.Version++
	r.recordCall(call{Kind: callSetPolicy, Ledger: ledger, Policy: policy}, finalPhaseTimeout, func(ctx context.Context, recorded *call) error {
		for {
			err := recorded.setOutcome(r.writer.Submit(ctx, request))
			if recorded.Status != client.Pending || ctx.Err() != nil {
				return err
			}
			time.Sleep(retryDelay)
		}
	})
}
