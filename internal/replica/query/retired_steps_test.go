package query

import (
	"testing"

	"github.com/tevora-clearing/tessera/internal/common/reclaim"
	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
)

func TestRetiredStepsIncludeTransfers(t *testing.T) {
	knownbug.ExpectFailure(t, "step count is 0", func(t *testing.T) {
		const issuer, retired = 0, 1
		settle := prooftest.NewTransfer(prooftest.NewState(issuer, 1), retired).Settle
		if steps := listRetiredSteps(prooftest.Network, []reclaim.Record{{Author: retired, Message: settle}}); len(steps) != 1 {
			t.Errorf("step count is %d, expected 1", len(steps))
		}
	})
}
