package ledger_test

import (
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

// upgradeThrough returns a ledger that has executed one block under each of rulesVersions, and then its upgrade.
func upgradeThrough(t *testing.T, setsPolicy bool, rulesVersions ...uint8) *node {
	n := newNetwork(t, []proof.Policies{{ManualEndorsement: true}}, label.Set{}, 0)
	for _, n.nodes[0].rulesVersion = range rulesVersions {
		n.issueStates(0, 1)
	}
	if setsPolicy {
		n.setPolicy(0, message.Policy{Version: 1})
	}
	n.upgradeLedger(0)
	return n.nodes[0]
}

func TestUpgradeRequiresConfirmationUnlessTheOperatorChoseOtherwise(t *testing.T) {
	required := message.Policy{Version: 1, ManualEndorsement: true, RequireConfirmed: true}
	for name, test := range map[string]struct {
		rulesVersions []uint8
		setsPolicy    bool
		expected      message.Policy
	}{
		"from version 1":         {rulesVersions: []uint8{1}, expected: required},
		"through version 2":      {rulesVersions: []uint8{1, 2}, expected: required},
		"policy was set":         {rulesVersions: []uint8{1, 2}, setsPolicy: true, expected: message.Policy{Version: 1}},
		"created with version 2": {rulesVersions: []uint8{2}, expected: message.Policy{ManualEndorsement: true}},
		"created with version 3": {rulesVersions: []uint8{3}, expected: message.Policy{ManualEndorsement: true}},
	} {
		if actual := upgradeThrough(t, test.setsPolicy, test.rulesVersions...).Policy(); actual != test.expected {
			t.Errorf("%s: policy is %+v, expected %+v", name, actual, test.expected)
		}
	}
}

// The same inputs must keep the policy in the test above, so a fix needs a further one.
func TestFirstReleaseDefaultIsUpgradedAfterAFirstBlockOfVersion2(t *testing.T) {
	knownbug.ExpectFailure(t, "RequireConfirmed is off", func(t *testing.T) {
		if !upgradeThrough(t, false, 2).Policy().RequireConfirmed {
			t.Error("RequireConfirmed is off")
		}
	})
}

func TestIDListAwaitsALedgerThatHadNoBlock(t *testing.T) {
	n := newNetwork(t, make([]proof.Policies, 2), label.Set{}, 0)
	n.nodes[0].rulesVersion = 3
	n.issueStates(0, 1)
	n.upgradeLedger(0)
	isComplete := func(id label.LedgerID) bool { return n.nodes[id].ScanHomelessIDs(func([]byte) {}) }
	if isComplete(0) || isComplete(1) {
		t.Fatal("a list is complete before the second ledger's first block")
	}
	n.deliverMessages()
	if !isComplete(0) || !isComplete(1) {
		t.Fatalf("the lists are complete: %t and %t, expected both", isComplete(0), isComplete(1))
	}
}
