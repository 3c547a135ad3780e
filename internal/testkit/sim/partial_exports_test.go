package sim

import (
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestPartialExportsApplyPastThePreparedSettleLimit(t *testing.T) {
	runIncident(t, byzantine.PartialExports.Name, proof.Policies{RequireConfirmed: true}, func(i incident) {
		// The lie splits the output of an earlier order. That of the first one, i.held, is still registered.
		i.submitLieAboutOrder(byzantine.PartialExports, i.orders[0], incidentLiar, unrelatedLedger)
		oversized := i.orders[len(i.orders)-1]
		i.scenario.expect(len(oversized.states) > 1, "the lie's order has %d items, expected at least 2", len(oversized.states))
		i.RunFor(detectionTimeout)
		issuer := i.findCurrentLedger(incidentIssuer)
		isRegistered := func(state receipt.State) bool { return issuer.IsRegistered(&state) }
		i.scenario.expect(!isRegistered(i.held) && !slices.ContainsFunc(oversized.states, isRegistered) && issuer.CountRecords().ParkedSteps == 0,
			"the issuer has %+v, expected it to have applied the split and each partial Export", issuer.CountRecords())
	})
}
