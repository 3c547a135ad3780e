package sim

import (
	"flag"
	"hash/crc32"
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/testkit/planted"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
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
	const file = "../../replica/ledger/policy.go"
	arguments := []string{".", "-run", "^TestPolicySeeds$"}
	planted.Run(t, []planted.Bug{{
		Name: "accepted_source_exempts_all", File: file, Old: "policy.RequiresConfirmation(source)", New: "policy.AcceptedSources.IsEmpty()",
		TestArguments: arguments, ExpectedOutput: "saved the unconfirmed input",
	}, {
		Name: "stale_policy_applies", File: file, Old: "policy.Version != l.announced[l.id].policy.Version+1", New: "false",
		TestArguments: arguments, ExpectedOutput: "changed policy version",
	}})
}

func TestIssuerOutageUnderDefaultPolicy(t *testing.T) {
	t.Parallel()
	runScenario(t, DefaultOptions(1).withPolicies(proof.DefaultPolicies()), func(s scenario) {
		early, late := s.issueToSource(), s.issueToSource()
		s.RunFor(time.Second)
		heal := s.Partition(s.Replicas(issuer)...)
		waiting := s.SubmitTransfer(early, destination, time.Minute)
		s.RunFor(s.options.Replica.Channel.UnresponsiveTimeout + time.Second)
		s.expect(!waiting.IsDone(), "the outcome is %+v without the issuer", waiting.Event)

		refusal := s.Await(s.SubmitTransfer(late, destination, time.Minute)).Event
		s.expect(refusal.Reason == message.ReasonIssuerUnresponsive && refusal.Ledger == issuer, "the outcome is %+v", refusal)
		view := s.expectStatus(source, late.ID, message.StatusActive)
		s.expect(view.State.Version == late.Version, "version is %d, expected %d", view.State.Version, late.Version)
		late = s.moveReceipt(late, source)

		s.expectSaved(s.Client.Submit(message.Request{Kind: message.RequestSetPolicy, Ledger: destination, Policy: message.Policy{Version: 1}}, nil))
		s.expectSaved(waiting)
		s.RunFor(time.Second)
		s.moveReceipt(late, destination)
		heal()
	})
}
