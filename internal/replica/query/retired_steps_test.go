package query

import (
	"maps"
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/label"
)

func TestRetiredStepsIncludeTransfers(t *testing.T) {
	knownbug.ExpectFailure(t, "step count is 0", func(t *testing.T) {
		const issuer, retired = 0, 1
		settle := prooftest.NewTransfer(prooftest.NewState(issuer, 1), retired).Settle
		if steps := listRetiredSteps(prooftest.Network, label.NewSet(retired), maps.All(map[label.LedgerID][]byte{retired: settle})); len(steps) != 1 {
			t.Errorf("step count is %d, expected 1", len(steps))
		}
	})
}
