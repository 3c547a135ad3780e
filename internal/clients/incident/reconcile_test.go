package incident

import (
	"context"
	"encoding/json"
	"errors"
	"math/big"
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/common/preimage"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// fakeNetwork adds the queries of a reconciliation to fakeLedgers. Its archives have no settlement.
type fakeNetwork struct {
	fakeLedgers
	issuedCount int64
	// liar reports no totals if omitsTotals is set.
	liar        proof.ReplicaID
	omitsTotals bool
	registered  []receipt.Digest
	admitted    label.Set
}

var bothLedgers = label.NewSet(issuerLedger, otherLedger)

func (f *fakeNetwork) ListLedgers(context.Context) label.Set { return bothLedgers.Union(f.admitted) }

func (f *fakeNetwork) Read(ctx context.Context, ledger label.LedgerID, ids ...receipt.ID) ([]message.ReceiptView, error) {
	return f.ReadClaims(ctx, ledger, ids...)
}

func (f *fakeNetwork) QueryReplica(ctx context.Context, replica proof.ReplicaID, kind string, body []byte) ([]byte, error) {
	if kind != auditquery.QueryTotals {
		return f.fakeLedgers.QueryReplica(ctx, replica, kind, body)
	}
	totals := auditquery.Totals{Height: 2, Outstanding: map[string]*big.Int{}, PeerHeights: []uint64{1 << 40, 1 << 40}}
	if replica.Ledger == issuerLedger && (!f.omitsTotals || replica != f.liar) {
		totals.Outstanding["copper/A"] = big.NewInt(f.issuedCount)
	}
	return json.Marshal(totals)
}

func (f *fakeNetwork) QueryMatching(ctx context.Context, ledger label.LedgerID, kind string, body []byte) ([]byte, error) {
	switch kind {
	case auditquery.QuerySettlements:
		return json.Marshal([]uint64{0})
	case api.QueryRegistration:
		return json.Marshal(slices.Contains(f.registered, preimage.HashEncodedState(body)))
	default:
		return f.fakeLedgers.QueryMatching(ctx, ledger, kind, body)
	}
}

func (f *fakeNetwork) requireBalanced(t *testing.T, retired label.Set) *Balance {
	t.Helper()
	result, err := reconcileLedgers(t.Context(), f, bothLedgers, retired)
	if err != nil || len(result.Balances) != 1 || result.DifferenceCount != 0 || result.Balances[0].Held.Int64() != f.issuedCount {
		encoded, _ := json.Marshal(result)
		t.Fatalf("result is %s with error %v, expected %d held and no difference", encoded, err, f.issuedCount)
	}
	return result.Balances[0]
}

func newFakeNetwork(status message.Status) *fakeNetwork {
	network := &fakeNetwork{issuedCount: 1}
	network.records[issuerLedger] = []message.ReceiptView{newView(1, issuerLedger, status)}
	return network
}

func TestOnlyItsDestinationConsumesReconciledReceipt(t *testing.T) {
	for status, expected := range map[message.Status]int64{message.StatusOutgoing: 1, message.StatusActive: 2} {
		network := newFakeNetwork(status)
		network.events[otherLedger] = []message.Event{newSettlement()}
		result, err := reconcileLedgers(t.Context(), network, bothLedgers, label.Set{})
		if err != nil {
			t.Fatal(err)
		}
		if result.Balances[0].Held.Int64() != expected {
			t.Errorf("with an %v input the held quantity is %v, expected %d", status, &result.Balances[0].Held, expected)
		}
	}
}

func TestReconcileIgnoresOneLiarInEachLedger(t *testing.T) {
	invented, repeated := newView(9, issuerLedger, message.StatusActive), newView(1, issuerLedger, message.StatusActive)
	for name, editPage := range map[string]func(*auditquery.Page){
		"omitted":  func(page *auditquery.Page) { page.Items = nil },
		"invented": func(page *auditquery.Page) { page.Items = append(page.Items, invented.AppendTo(nil)) },
		"repeated": func(page *auditquery.Page) { page.Items = append(page.Items, repeated.AppendTo(nil)) },
		"endless":  func(page *auditquery.Page) { page.IsLast = false },
	} {
		t.Run(name, func(t *testing.T) {
			for index := range uint8(proof.ReplicaCount) {
				network := &fakeNetwork{issuedCount: 2, liar: proof.ReplicaID{Index: index}, omitsTotals: true}
				network.records[issuerLedger] = []message.ReceiptView{repeated, newView(2, issuerLedger, message.StatusActive)}
				network.editPage = func(replica proof.ReplicaID, page *auditquery.Page) {
					if replica.Index == index {
						editPage(page)
					}
				}
				network.requireBalanced(t, label.Set{})
			}
		})
	}
}

func TestReconcileFindsAPrunedSettlement(t *testing.T) {
	network, arrived := newFakeNetwork(message.StatusOutgoing), newView(1, otherLedger, message.StatusActive)
	arrived.State.Version++
	network.records[otherLedger] = []message.ReceiptView{arrived}
	network.requireBalanced(t, label.Set{})
}

func TestReconcileDoesNotWaitForAnInflatedHeight(t *testing.T) {
	network, settlement := newFakeNetwork(message.StatusOutgoing), newSettlement()
	settlement.Inputs[0].SourceHeight = 1 << 10
	network.events[otherLedger] = []message.Event{settlement}
	cuts, err := readNetworkCut(t.Context(), network, bothLedgers)
	if err != nil || cuts[issuerLedger].height != 2 {
		t.Fatalf("error is %v, expected a cut at the source's own height 2", err)
	}
}

func TestReconcileDetectsAnAdmissionDuringTheScan(t *testing.T) {
	network := newFakeNetwork(message.StatusUnknown)
	network.admitted = label.NewSet(2)
	if _, err := reconcileLedgers(t.Context(), network, bothLedgers, label.Set{}); !errors.Is(err, errLedgersChanged) {
		t.Fatalf("error is %v, expected errLedgersChanged", err)
	}
}

func TestRegisteredReceiptIsNotVoid(t *testing.T) {
	const retiredLedger = 2
	network := &fakeNetwork{issuedCount: 1}
	for id := range byte(2) {
		view := newView(id+1, otherLedger, message.StatusActive)
		view.Label.AddEdge(issuerLedger, retiredLedger)
		network.records[otherLedger] = append(network.records[otherLedger], view)
	}
	network.registered = []receipt.Digest{network.records[otherLedger][0].State.Digest()}
	if suspects := network.requireBalanced(t, label.NewSet(retiredLedger)).Suspects; len(suspects) != 1 || suspects[0].ID != (receipt.ID{2}) {
		t.Errorf("suspects are %v, expected only the unregistered receipt 2", suspects)
	}
}
