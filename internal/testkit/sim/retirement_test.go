package sim

import (
	"flag"
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/planted"
)

var retirementSeedCount = flag.Uint64("retirement-seeds", 12, "number of seeds of TestRetirementSeeds")

func TestRetirementSeeds(t *testing.T) { testSeeds(t, RunRetirementSeed, *retirementSeedCount) }

func TestHonestRetirementSeeds(t *testing.T) {
	coverage := runAndReportSeeds(t, RunHonestRetirementSeed, *retirementSeedCount).Coverage
	for _, name := range []string{"retirement.Pruned", "retirement.AuthorityRelay", "outcome.Refused"} {
		if coverage[name] == 0 && !*printsTrace {
			t.Errorf("no seed has reached %s", name)
		}
	}
}

func TestRetirementPlantedBugs(t *testing.T) {
	arguments := []string{".", "-run", "^TestRetirementSeeds$"}
	planted.Run(t, []planted.Bug{
		{
			Name: "outbox_is_kept", File: "../../replica/execution/block.go", Old: "e.channels.DropOutboxes(e.ledger.RetiredLedgers())", New: "",
			TestArguments: arguments, ExpectedOutput: "still has an outbox",
		},
		{
			Name: "issuer_reclaims_all_shares", File: "../../common/reclaim/preimage.go", Old: "GetShare(stranded, issuer)", New: "stranded.Backing.Total()",
			TestArguments: arguments, ExpectedOutput: "soundness violation",
		},
		{
			Name: "own_states_are_not_found", File: "../../replica/query/retirement.go", Old: "events, parameters.Filter)", New: "events, nil)",
			TestArguments: arguments, ExpectedOutput: "live receipts hold",
		},
	})
}
