package client

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

func newFrozenState(index int, owner receipt.PublicKey, controller label.LedgerID) receipt.State {
	return receipt.State{
		ID: receipt.DeriveID(receipt.OrderID{}, receipt.Position{Item: index}), Kind: "copper/A", Owner: owner, Controller: controller,
		Backing: receipt.Backing{{Issuer: sourceLedger, Quantity: 1}, {Issuer: destinationLedger, Quantity: 1}},
		Terms:   &receipt.Terms{Freeze: receipt.Freeze{Reference: "order 1", Since: 1}},
	}
}

func TestChangesOfTermsFitTheLimitsOfAnOrder(t *testing.T) {
	network := startFakeNetwork(t)
	states := []receipt.State{newFrozenState(0, network.owner.PublicKey(), destinationLedger)}
	for index := range receipt.MaxInputs + 1 {
		states = append(states, newFrozenState(index+1, network.owner.PublicKey(), sourceLedger))
	}
	requireInputCounts := func(requests []*Request, err error, expected ...int) {
		t.Helper()
		requireNoError(t, err)
		var counts []int
		for _, request := range requests {
			requireNoError(t, request.CheckTerms(network.client.Manifest()))
			counts = append(counts, request.Order.InputCount())
		}
		if !slices.Equal(counts, expected) {
			t.Errorf("input counts are %v, expected %v", counts, expected)
		}
	}
	requests, err := network.client.BuildUnfreeze(states, Options{})
	requireInputCounts(requests, err, receipt.MaxInputs, 1, 1)
	const inputsWithThreeSigners = receipt.MaxOrderSigners / 3
	requests, err = network.client.BuildReassign(states, network.owner.PublicKey(), Options{})
	requireInputCounts(requests, err, inputsWithThreeSigners, receipt.MaxInputs+1-inputsWithThreeSigners, 1)
}

func TestReceiptOfAnInvalidKeyCanBeFrozenButNotReassignedToOne(t *testing.T) {
	network := startFakeNetwork(t)
	states := []receipt.State{newFrozenState(0, receipt.PublicKey{}, sourceLedger)}
	_, err := network.client.BuildFreeze(states, Options{Reference: "order 2"})
	requireNoError(t, err)
	if _, err := network.client.BuildReassign(states, receipt.PublicKey{}, Options{}); !errors.Is(err, receipt.ErrInvalidKey) {
		t.Errorf("error is %v, expected ErrInvalidKey", err)
	}
}

// A dishonest controller can certify a reassignment whose named signers are its own keys.
func TestTradeProofOfAReassignmentNeedsTheKeysOfTheManifest(t *testing.T) {
	network := startFakeNetwork(t)
	impostor, state := NewSigner(identity.GenerateKey()), newFrozenState(0, network.owner.PublicKey(), sourceLedger)
	state.Backing = state.Backing[:1]
	item := receipt.NewTransfer(&state, impostor.PublicKey())
	item.Inputs[0].Authorization = &receipt.Authorization{Rule: receipt.RuleReassign, Signers: []receipt.PublicKey{impostor.PublicKey(), impostor.PublicKey()}}
	request, err := network.client.BuildOrder([]receipt.Item{item}, []receipt.State{state}, sourceLedger, Options{})
	requireNoError(t, err)
	request.Sign(impostor)
	outputs, err := receipt.ApplyOrder(request.ID, &request.Order, request.InputStates)
	requireNoError(t, err)
	view := message.ReceiptView{Status: message.StatusActive, State: outputs[0], Label: label.Label{Entries: []label.Entry{{Ledger: sourceLedger}}}}
	settled := message.Event{Kind: message.EventSettled, ID: request.ID, Receipts: []message.ReceiptView{view}, Inputs: []message.SettledInput{{OutputCount: 1}}}
	file, err := network.client.EncodeTradeProof(request, &Outcome{Status: Saved, OrderID: request.ID, certifiedEvent: *network.newCertifiedEvent(t, sourceLedger, settled)})
	requireNoError(t, err)
	if _, err := VerifyTradeProof(network.client.Manifest(), file); err == nil || !strings.Contains(err.Error(), "does not list as a key of the authority") {
		t.Errorf("error is %v, expected one that names the authority", err)
	}
}
