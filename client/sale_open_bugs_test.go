package client

import (
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestValidSaleIsNotPending(t *testing.T) {
	t.Parallel()
	issuer := []label.LedgerID{sourceLedger}
	for name, scenario := range map[string]saleScenario{
		"issuer falsely answers that it is open":                    {settlement: api.SettlementResult{IsOpen: true}},
		"issuer down and source lags":                               {isOutputConfirmed: true, buildSourceRecord: newLiveRecordBuilder(message.StatusOutgoing), silentLedgers: issuer},
		"issuer down since a sale before the destination's upgrade": {isRegistered: true, isUnacknowledged: true, silentLedgers: issuer},
		"issuer down and earlier ledger retired":                    {isEarlierLedgerRetired: true, silentLedgers: issuer},
		"unendorsed and back at its source":                         {isUnacknowledged: true, hasEarlierLedger: true, sourceVersion: 2},
		"spent and queued behind other spent ones":                  {settlement: api.SettlementResult{OutputIDs: []receipt.ID{{1}}}, hasNoSearchSlot: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario.expected = Saved
			knownbug.ExpectFailure(t, "status is PENDING", func(t *testing.T) { scenario.requireStatus(t, maxReportAge+pendingTimeout) })
		})
	}
}

func TestParkedSaleAtAnOldDestinationIsPendingWhileItsIssuerIsDown(t *testing.T) {
	t.Parallel()
	scenario := saleScenario{oldDestinationCount: 4, hasEarlierLedger: true, awaitsConfirm: true, failingQuery: api.QueryRegistrations, isIssuerUnready: true}
	knownbug.ExpectFailure(t, "status is SAVED", func(t *testing.T) { scenario.requireStatus(t, hangTimeout) })
}
