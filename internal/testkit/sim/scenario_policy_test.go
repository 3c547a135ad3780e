package sim

import (
	"flag"
	"hash/crc32"
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/testkit/planted"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

var (
	policySeedCount = flag.Uint64("policy-seeds", 12, "number of seeds of TestPolicySeeds")
	swapsPolicy     = flag.Bool("swap-policy", false, "run each scenario under the policy that it does not draw")
)

// fastPolicies save unconfirmed receipts.
var fastPolicies = proof.Policies{}

// withPolicies returns o with the same policies at every ledger.
func (o Options) withPolicies(policies proof.Policies) Options {
	o.Policies = slices.Repeat([]proof.Policies{policies}, o.LedgerCount)
	return o
}

// drawPolicies derives the policies of a scenario that sets none from its name and seed.
func drawPolicies(t *testing.T, options Options) Options {
	if options.Policies != nil {
		return options
	}
	isOdd := (uint64(crc32.ChecksumIEEE([]byte(t.Name())))+options.Seed)%2 == 1
	policies := proof.Policies{RequireConfirmed: isOdd != *swapsPolicy}
	t.Logf("seed %d has the policies %+v", options.Seed, policies)
	return options.withPolicies(policies)
}

func TestPolicySeeds(t *testing.T) { testSeeds(t, RunPolicySeed, *policySeedCount) }

func TestPolicySeedsCatchPlantedBugs(t *testing.T) {
	arguments := []string{".", "-run", "^TestPolicySeeds$"}
	planted.Run(t, []planted.Bug{{
		Name: "accepted_source_exempts_all", File: "../../../message/policy.go", Old: "!p.AcceptedSources.Contains(source)", New: "p.AcceptedSources.IsEmpty()",
		TestArguments: arguments, ExpectedOutput: "saved the unconfirmed input",
	}, {
		Name: "stale_policy_applies", File: "../../replica/ledger/policy.go", Old: "policy.Version != context.Policies[l.id].Version+1", New: "false",
		TestArguments: arguments, ExpectedOutput: "changed policy version",
	}})
}

func TestIssuerOutageUnderDefaultPolicy(t *testing.T) {
	t.Parallel()
	runScenario(t, DefaultOptions(1).withPolicies(proof.DefaultPolicies()), func(s scenario) {
		submitFastTransfer := func(state receipt.State, to label.LedgerID) *Call {
			request := s.NewOrder(to, time.Minute, []receipt.State{state}, receipt.NewTransfer(&state, Owner(1)))
			request.Order.Header.Mode = receipt.ModeFast
			return s.Client.Submit(request, []receipt.State{state})
		}
		early, earlyFast, late := s.issueToSource(), s.issueToSource(), s.issueToSource()
		s.RunFor(time.Second)
		heal := s.Partition(s.Replicas(issuer)...)
		waiting, waitingFast := s.SubmitTransfer(early, destination, time.Minute), submitFastTransfer(earlyFast, destination)
		s.RunFor(s.options.Replica.Channel.UnresponsiveTimeout / 2)
		s.expect(!waiting.IsDone() && !waitingFast.IsDone(), "the outcomes are %+v and %+v without the issuer", waiting.Event, waitingFast.Event)

		// A fast policy releases only the order that has asked for it.
		s.expectSaved(s.Client.Submit(message.Request{Kind: message.RequestSetPolicy, Ledger: destination, Policy: message.Policy{Version: 1}}, nil))
		s.expectSaved(waitingFast)
		s.RunFor(s.options.Replica.Channel.UnresponsiveTimeout)
		s.expect(!waiting.IsSaved(), "the default order is saved without its issuer")

		for _, to := range []label.LedgerID{destination, source} {
			refusal := s.Await(s.SubmitTransfer(late, to, time.Minute)).Event
			s.expect(refusal.Reason == message.ReasonIssuerUnresponsive && refusal.Ledger == issuer, "the outcome is %+v", refusal)
		}
		view := s.expectStatus(source, late.ID, message.StatusActive)
		s.expect(view.State.Version == late.Version, "version is %d, expected %d", view.State.Version, late.Version)
		s.expectSaved(submitFastTransfer(late, destination))
		heal()
	})
}
