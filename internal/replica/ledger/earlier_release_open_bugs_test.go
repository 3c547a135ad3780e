package ledger_test

import (
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// runForgeryBesideVersion1Peer plants a forgery of r1 at C, which runs previousRules until then. The honest D is not upgraded.
func runForgeryBesideVersion1Peer(t *testing.T, previousRules, laterCommands string) (output string) {
	return newScript(t).runDirective(t, &datadriven.TestData{Input: `create-ledgers A B C D dishonest=B require-confirmed=A,C,D
		configure-ledger D rules-version=1
		configure-ledger C rules-version=` + previousRules + `
		issue-receipts r1 ledger=A
		define-state fake id=r1 backing=B1 controller=B
		create-order f1 transfer=fake destination=C
		forge-message Confirm f1 from=B to=C
		forge-message Export f1 from=B to=C
		deliver-messages
		submit-order forged transfer=r1@C destination=B
		configure-ledger C rules-version=3
		forge-message Settle forged from=B to=C
		submit-order o1 transfer=r1@A destination=C
		deliver-messages` + laterCommands})
}

// Release b3ceb6e takes any two exports of one ID and version for evidence.
func TestLedgerOfFirstReleaseGetsNoEvidenceAgainstAnHonestOne(t *testing.T) {
	knownbug.ExpectFailure(t, "exported version 1 twice", func(t *testing.T) {
		output := runForgeryBesideVersion1Peer(t, "2", "\nread-receipts r1@C\nsubmit-order real transfer=r1@C destination=D")
		if strings.Contains(output, "C: Exported forged") && strings.Contains(output, "ACTIVE version=1") && strings.Contains(output, "C: Exported real") {
			t.Errorf("C has exported version 1 twice:\n%s", output)
		}
	})
}

func TestForgeryBlocksNoReceiptInTheWeekAfterAnUpgrade(t *testing.T) {
	knownbug.ExpectFailure(t, "the real receipt is not settled", func(t *testing.T) {
		if output := runForgeryBesideVersion1Peer(t, "1", ""); !strings.Contains(output, "C: Settled o1") {
			t.Errorf("the real receipt is not settled:\n%s", output)
		}
	})
}

// The same inputs must keep the policy in TestUpgradeRequiresConfirmationUnlessTheOperatorChoseOtherwise, so a fix needs a further one.
func TestFirstReleaseDefaultIsUpgradedAfterAFirstBlockOfVersion2(t *testing.T) {
	knownbug.ExpectFailure(t, "RequireConfirmed is off", func(t *testing.T) {
		n := newNetwork(t, make([]proof.Policies, 1), label.Set{}, 0)
		for _, n.nodes[0].rulesVersion = range []uint8{2, 3} {
			n.issueStates(0, 1)
		}
		if !n.nodes[0].Policy().RequireConfirmed {
			t.Error("RequireConfirmed is off")
		}
	})
}
