package ledger_test

import (
	"testing"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

func TestUpgradeRequiresConfirmationUnlessTheOperatorChoseOtherwise(t *testing.T) {
	for name, test := range map[string]struct {
		rulesVersions []uint8
		setsPolicy    bool
		expected      message.Policy
	}{
		"from version 1":         {rulesVersions: []uint8{1, 3}, expected: message.Policy{Version: 1, ManualEndorsement: true, RequireConfirmed: true}},
		"through version 2":      {rulesVersions: []uint8{1, 2, 3}, expected: message.Policy{Version: 1, ManualEndorsement: true, RequireConfirmed: true}},
		"policy was set":         {rulesVersions: []uint8{1, 2, 3}, setsPolicy: true, expected: message.Policy{Version: 1}},
		"created with version 2": {rulesVersions: []uint8{2, 3}, expected: message.Policy{ManualEndorsement: true}},
		"created with version 3": {rulesVersions: []uint8{3}, expected: message.Policy{ManualEndorsement: true}},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, []proof.Policies{{ManualEndorsement: true}, {}}, label.Set{}, 0)
			n.nodes[0].rulesVersion = test.rulesVersions[0]
			states := n.issueStates(0, len(test.rulesVersions))
			for index, version := range test.rulesVersions {
				n.nodes[0].rulesVersion = version
				n.settleOrder(1, states[index:][:1])
				if test.setsPolicy && version == 2 {
					request := &message.Request{Kind: message.RequestSetPolicy, Policy: message.Policy{Version: 1}}
					n.addressRequest(0, request)
					n.requireNoError(n.submitRequest(0, request, true))
				}
			}
			if actual := n.nodes[0].Policy(); actual != test.expected {
				t.Errorf("policy is %+v, expected %+v", actual, test.expected)
			}
		})
	}
}
