package auditor

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/challenge"
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestNoAnswerKeepsAContradictionFromTheHolder(t *testing.T) {
	forgeArrival := func(n *fakeNetwork, state receipt.State, issuer label.LedgerID) {
		state.Controller, state.Backing = secondBuyer, receipt.Backing{{Issuer: issuer, Quantity: state.Backing.Total()}}
		n.sendMessages(secondBuyer, exporter, prooftest.NewTransfer(state, exporter).Export)
	}
	for name, prepareAnswer := range map[string]func(n *fakeNetwork, first receipt.State){
		"pruned":                   func(n *fakeNetwork, _ receipt.State) { n.pruned.Add(exporter) },
		"unreachable":              func(n *fakeNetwork, _ receipt.State) { n.unreachableUntil[exporter] = time.Now().Add(time.Hour) },
		"arrival_from_colluder":    func(n *fakeNetwork, first receipt.State) { forgeArrival(n, first, exporter) },
		"arrival_of_other_variant": func(n *fakeNetwork, first receipt.State) { forgeArrival(n, first, secondBuyer) },
	} {
		runWithFakeNetwork(t, name, func(t *testing.T, n *fakeNetwork) {
			first := n.moveReceipt(issuedState, firstBuyer)
			n.moveReceipt(first, bystander)
			prepareAnswer(n, first)
			n.moveReceipt(newVersion(2), secondBuyer)
			n.auditor.investigateMoves(t.Context(), issuedState.ID)
			if n.contradicting != label.NewSet(bystander) {
				t.Errorf("the contradiction reached ledgers %v, expected %d", n.contradicting, bystander)
			}
		})
	}
}

// epochChecker rejects a witness of epoch 0, as a ledger does after a key change.
type epochChecker struct{ *fakeNetwork }

func (n epochChecker) Submit(ctx context.Context, request *client.Request) (client.Outcome, error) {
	contradiction, err := codec.Parse[challenge.Contradiction](request.Payload)
	if err == nil && contradiction.Witness.Certified.Header.Epoch == 0 {
		return client.Outcome{Status: client.Refused, Reason: message.ReasonNotConfirmed}, nil
	}
	return n.fakeNetwork.Submit(ctx, request)
}

// serveReads makes every certified read return the confirmed states of records, by ID or slot key.
func (n *fakeNetwork) serveReads(records map[receipt.ID]receipt.State) { n.records = records }

func (n *fakeNetwork) ReadCertified(_ context.Context, ledger label.LedgerID, keys ...receipt.ID) (proof.EventProof, error) {
	if n.records == nil {
		return proof.EventProof{}, errors.New("the test serves no certified reads")
	}
	event := message.Event{Kind: message.EventReadResult}
	for _, key := range keys {
		view := message.ReceiptView{State: receipt.State{ID: key}}
		if state, found := n.records[key]; found {
			view = message.ReceiptView{Status: message.StatusActive, State: state, Confirmed: true}
		}
		event.Receipts = append(event.Receipts, view)
	}
	return *n.chains[ledger].EmitEvent(&event), nil
}

func TestHolderOfAnActiveFirstCopyGetsAContradiction(t *testing.T) {
	addDecoy := func(n *fakeNetwork, held receipt.State, version uint64, issuer label.LedgerID) receipt.State {
		decoy := held
		decoy.Version, decoy.Controller, decoy.Backing = version, bystander, receipt.Backing{{Issuer: issuer, Quantity: 1}}
		decoy = n.moveReceipt(decoy, firstBuyer)
		n.serveReads(map[receipt.ID]receipt.State{held.ID: decoy, held.ID.ComputeSlotKey(receipt.GetIssuerSlot(exporter)): held})
		return decoy
	}
	for name, hideCopy := range map[string]func(*testing.T, *fakeNetwork, receipt.State){
		"key_change": func(t *testing.T, n *fakeNetwork, held receipt.State) {
			change := n.chains[firstBuyer].ChangeKeys()
			if err := errors.Join(n.ledgerKeyring.AddEpochChange(change), n.auditorKeyring.AddEpochChange(change)); err != nil {
				t.Fatal(err)
			}
			n.auditor.archives = epochChecker{n}
			n.serveReads(map[receipt.ID]receipt.State{held.ID: held})
			n.moveReceipt(newVersion(held.Version), secondBuyer)
		},
		"decoy_of_higher_version": func(_ *testing.T, n *fakeNetwork, held receipt.State) {
			addDecoy(n, held, 100, exporter)
			n.moveReceipt(newVersion(5), secondBuyer)
		},
		"exported_decoy_of_same_version": func(_ *testing.T, n *fakeNetwork, held receipt.State) {
			n.moveReceipt(addDecoy(n, held, 0, bystander), bystander)
			n.events[bystander] = nil
			n.moveReceipt(newVersion(5), secondBuyer)
		},
	} {
		runWithFakeNetwork(t, name, func(t *testing.T, n *fakeNetwork) {
			hideCopy(t, n, n.moveReceipt(issuedState, firstBuyer))
			n.auditor.investigateMoves(t.Context(), issuedState.ID)
			if n.contradicting != label.NewSet(firstBuyer) {
				t.Errorf("the contradiction reached ledgers %v, expected %d", n.contradicting, firstBuyer)
			}
		})
	}
}

func TestDecoyAtAFormerHolderIsNoWitness(t *testing.T) {
	runWithFakeNetwork(t, "double_sale", func(t *testing.T, n *fakeNetwork) {
		decoy := newVersion(3)
		decoy.Controller, decoy.Backing = bystander, receipt.Backing{{Issuer: exporter, Quantity: issuedState.Backing[0].Quantity + 1}}
		n.serveReads(map[receipt.ID]receipt.State{decoy.ID: n.moveReceipt(decoy, firstBuyer)})
		n.moveReceipt(n.moveReceipt(issuedState, firstBuyer), secondBuyer)
		n.moveReceipt(newVersion(10), bystander)
		n.auditor.investigateMoves(t.Context(), issuedState.ID)
		if n.contradicting != label.NewSet(secondBuyer) {
			t.Errorf("the contradiction reached ledgers %v, expected %d", n.contradicting, secondBuyer)
		}
	})
}

func TestExportedDecoyHidesNoLaterHolder(t *testing.T) {
	knownbug.ExpectFailure(t, "the contradiction reached ledgers", func(t *testing.T) {
		runWithFakeNetwork(t, "same_version", func(t *testing.T, n *fakeNetwork) {
			held := n.moveReceipt(issuedState, firstBuyer)
			n.moveReceipt(held, secondBuyer)
			decoy := issuedState
			decoy.Controller, decoy.Backing = bystander, receipt.Backing{{Issuer: bystander, Quantity: 1}}
			n.moveReceipt(n.moveReceipt(decoy, firstBuyer), bystander)
			n.events[bystander] = nil
			n.moveReceipt(newVersion(held.Version+1), bystander)
			n.auditor.investigateMoves(t.Context(), issuedState.ID)
			if !n.contradicting.Contains(secondBuyer) {
				t.Errorf("the contradiction reached ledgers %v, expected %d", n.contradicting, secondBuyer)
			}
		})
	})
}

// copyReader shows issuedState as ACTIVE at both buyers.
type copyReader struct{ *fakeNetwork }

func (copyReader) Read(_ context.Context, ledger label.LedgerID, _ ...receipt.ID) ([]message.ReceiptView, error) {
	if ledger != firstBuyer && ledger != secondBuyer {
		return nil, nil
	}
	return []message.ReceiptView{{Status: message.StatusActive, State: issuedState}}, nil
}

func TestLiveCopiesAreInvestigatedWithoutABrokenPath(t *testing.T) {
	runWithFakeNetwork(t, "invented_arrival_in_a_feed", func(t *testing.T, n *fakeNetwork) {
		n.moveReceipt(issuedState, firstBuyer)
		n.moveReceipt(newVersion(2), secondBuyer)
		n.auditor.archives = copyReader{n}
		n.auditor.checkLiveCopies(t.Context(), issuedState.ID)
		broken, found := n.auditor.tracker.paths.takeBrokenPath(0, time.Now(), func(brokenPath) bool { return true })
		if !found || broken.id != issuedState.ID {
			t.Fatalf("the path to investigate is %+v, expected that of receipt %v", broken, issuedState.ID)
		}
		n.auditor.tracker.paths.finishBrokenPath(broken, time.Now())
		if count := len(n.auditor.tracker.paths.broken); count != 0 {
			t.Errorf("broken path count is %d after the investigation, expected 0", count)
		}
	})
}
