package sim

import (
	"io"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

// policyChangeCount is the number of policy requests in one run of RunPolicySeed.
const policyChangeCount = 8

// RunPolicySeed is RunSeed with the default policy, which the operators change during the faults.
func RunPolicySeed(seed uint64, trace io.Writer) (Coverage, error) {
	options := drawOptions(seed)
	for index := range options.Policies {
		options.Policies[index] = proof.DefaultPolicies()
	}
	return runFaults(options, trace, func(s *Simulation) {
		for range policyChangeCount {
			s.Schedule(s.DrawDuration(0, faultPhase), s.submitRandomPolicy)
		}
	})
}

// submitRandomPolicy can repeat the version of a request that is still open, so that one of them is stale.
func (s *Simulation) submitRandomPolicy() {
	ledgers := s.Ledgers().Members()
	request := message.Request{Kind: message.RequestSetPolicy, Ledger: drawElement(s.Random, ledgers...), Policy: message.Policy{
		Version: 1, ManualEndorsement: s.Random.IntN(4) == 0, RequireConfirmed: s.Random.IntN(3) > 0,
		AcceptedSources: label.NewSet(drawElement(s.Random, ledgers...)),
	}}
	for _, event := range s.Events(request.Ledger) {
		if event.Kind == message.EventPolicyChanged {
			request.Policy.Version++
		}
	}
	s.Client.Submit(request, nil)
}

// checkPolicies requires that each honest ledger has used every policy version once and in
// order, and has saved no unconfirmed input that its policy at that time had to wait for.
func (s *Simulation) checkPolicies() {
	for ledger := range s.Ledgers().Subtract(s.Dishonest).All() {
		policy := s.Manifest.Ledgers[ledger].GenesisPolicy()
		for _, event := range s.Events(ledger) {
			if event.Kind == message.EventPolicyChanged {
				if event.Policy.Version != policy.Version+1 {
					s.Failf("ledger %d changed policy version %d to %d", ledger, policy.Version, event.Policy.Version)
				}
				policy = event.Policy
			}
			for _, input := range event.Inputs {
				isExempt := !policy.RequireConfirmed || input.Source == ledger || policy.AcceptedSources.Contains(input.Source)
				if !isExempt && !event.Receipts[input.FirstOutput].Confirmed {
					s.Failf("ledger %d saved the unconfirmed input %s of ledger %d under policy %+v", ledger, input.ID, input.Source, policy)
				}
			}
		}
	}
}
