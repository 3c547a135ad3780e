package client

import (
	"errors"
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestFaultyControllerCannotHideItsTaint(t *testing.T) {
	for name, test := range map[string]struct {
		// Only controller and witness answer queries, and if they are one ledger, no other answers at all. The issuer is sourceLedger.
		controller, witness label.LedgerID
		isForged            bool
		expected            label.Set
		err                 error
	}{
		"issuer has the evidence":       {controller: destinationLedger, witness: sourceLedger, expected: label.NewSet(destinationLedger)},
		"controller is the sole issuer": {controller: sourceLedger, witness: thirdLedger, expected: label.NewSet(sourceLedger)},
		"forged evidence":               {controller: destinationLedger, witness: sourceLedger, isForged: true},
		"no other ledger answers":       {controller: sourceLedger, witness: sourceLedger, err: ErrUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := startFakeNetwork(t)
			declaration := proof.Declaration{Network: network.client.Network(), Ledger: test.controller, Reason: "test"}
			declaration.Sign(network.authority)
			if test.isForged {
				declaration.Sign(network.owner)
			}
			network.setScript(fakeScript{
				exchange: func(replica proof.ReplicaID, _ *api.RequestBatch, response *api.ResponseBatch) error {
					if test.witness == test.controller && replica.Ledger != test.controller {
						return ErrUnavailable
					}
					if replica.Ledger == test.witness && replica.Ledger != test.controller {
						response.FaultyLedgers = []byte{byte(test.controller)}
					}
					return nil
				},
				query: func(replica proof.ReplicaID, query *api.Query) []byte {
					switch {
					case replica.Ledger == test.controller:
						return encodeQuery(label.Set{})
					case replica.Ledger != test.witness:
						return nil
					case query.Kind == auditquery.QueryFaults:
						return encodeQuery(label.NewSet(test.controller))
					}
					return encodeQuery(auditquery.Fault{Kind: declaration.RequestKind(), Payload: declaration.AppendTo(nil)})
				},
				read: func(replica proof.ReplicaID, id receipt.ID) *message.ReceiptView {
					if replica.Ledger != test.controller {
						return &message.ReceiptView{State: receipt.State{ID: id}}
					}
					return network.newView(id, 1, replica.Ledger)
				},
			})
			found, err := network.client.FindReceipts(newContext(t, hangTimeout), receipt.ID{1})
			if !errors.Is(err, test.err) || len(found) != 1 {
				t.Fatalf("result has %d receipts and error %v, expected 1 and %v", len(found), err, test.err)
			}
			if found[0].TaintedBy != test.expected {
				t.Fatalf("receipt is tainted by %v, expected %v", found[0].TaintedBy, test.expected)
			}
		})
	}
}
