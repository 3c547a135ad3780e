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
	for _, name := range []string{"retirement.Reclaim", "outcome.Refused"} {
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
			Name: "issuer_reclaims_all_shares", File: "../../common/reclaim/replacement.go", Old: "GetShare(stranded, issuer)", New: "stranded.Backing.Total()",
			TestArguments: arguments, ExpectedOutput: "soundness violation",
		},
		{
			Name: "stranded_entries_are_not_listed", File: "../../clients/retirement/stranded.go", Old: "batch = append(batch, page.States[index].ID)", New: "_ = index",
			TestArguments: arguments, ExpectedOutput: "live receipts hold",
		},
		{
			Name: "ledger_is_not_drained", File: "../../clients/retirement/drain.go", Old: "receivers.IsEmpty():", New: "true:",
			TestArguments: []string{".", "-run", "^TestRetirementDrains"}, ExpectedOutput: "is undone",
		},
		{
			Name: "retirement_is_not_sent", File: "../../replica/detection/retirement.go", Old: "host{d}.sendFrame(receiver, componentRetirement, retirement)", New: "",
			TestArguments: []string{".", "-run", "^TestLedgerLearnsOfARetirement"}, ExpectedOutput: "has saved an order",
		},
	})
}
