package incident

import (
	"testing"

	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

func TestOnlyItsDestinationConsumesReconciledReceipt(t *testing.T) {
	for status, expected := range map[message.Status]int64{message.StatusOutgoing: 1, message.StatusActive: 2} {
		cuts := []*ledgerCut{newLedgerCut(nil, proof.ReplicaID{Ledger: issuerLedger}), newLedgerCut(nil, proof.ReplicaID{Ledger: otherLedger})}
		cuts[issuerLedger].addScannedView(new(newView(1, issuerLedger, status)))
		cuts[otherLedger].applyEvent(new(newSettlement()))
		if result, _ := sortBalances(sumCuts(cuts)); result.Balances[0].Held.Int64() != expected {
			t.Errorf("with an %v input the held quantity is %v, expected %d", status, &result.Balances[0].Held, expected)
		}
	}
}
