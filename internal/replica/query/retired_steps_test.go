package query

import (
	"maps"
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/label"
)

func TestRetiredStepsIncludeTransfers(t *testing.T) {
	const issuer, retired = 0, 1
	state := prooftest.NewState(issuer, 1)
	transfer := prooftest.NewTransfer(state, retired)
	for author, statement := range map[label.LedgerID][]byte{retired: transfer.Settle, state.Controller: transfer.Export} {
		steps := listRetiredSteps(prooftest.Network, label.NewSet(retired), maps.All(map[label.LedgerID][]byte{author: statement}))
		if len(steps) != 1 || !steps[0].IsTransfer() || steps[0].Version != state.Version+1 || steps[0].isSettled != (author == retired) {
			t.Errorf("steps of author %d are %+v, expected one transfer to version %d", author, steps, state.Version+1)
		}
	}
}
