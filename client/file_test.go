package client

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"reflect"
	"testing"

	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// loadFixture reads a file of format version 1. Every release must
// open it, so it is never regenerated.
func loadFixture(t testing.TB, name string) (*proof.Manifest, []byte) {
	manifest, err := identity.ReadManifestFile("testdata/manifest.json")
	requireNoError(t, err)
	content, err := os.ReadFile("testdata/" + name)
	requireNoError(t, err)
	return manifest, content
}

func TestProofFixtureVerifies(t *testing.T) {
	proven, err := VerifyProof(loadFixture(t, "proof-v1.json"))
	requireNoError(t, err)
	if proven.Ledger != 2 || proven.State.Version != 2 || proven.State.Backing.Total() != 25*receipt.Tonne ||
		proven.Label.Ledgers() != label.NewSet(0, 2) || proven.Label.Removed != label.NewSet(1) || proven.Time.Time().Year() != 2027 {
		t.Fatalf("proven receipt is %+v", proven)
	}
}

func TestEditedProofProvesNothingElse(t *testing.T) {
	manifest, content := loadFixture(t, "proof-v1.json")
	expected, err := VerifyProof(manifest, content)
	requireNoError(t, err)
	var file proofFile
	requireNoError(t, json.Unmarshal(content, &file))
	for offset := range file.EventProof {
		file.EventProof[offset] ^= 1
		if proven, err := VerifyProof(manifest, encodeQuery(file)); !errors.Is(err, ErrInvalidFile) && !reflect.DeepEqual(proven, expected) {
			t.Fatalf("after an edit at offset %d the result is %+v with error %v", offset, proven, err)
		}
		file.EventProof[offset] ^= 1
	}
	manifest.Network[0] ^= 1
	if _, err := VerifyProof(manifest, content); !errors.Is(err, ErrInvalidFile) {
		t.Fatalf("error on another network is %v, expected %v", err, ErrInvalidFile)
	}
}

func TestOrderFileRejectsEdits(t *testing.T) {
	manifest, content := loadFixture(t, "order-v1.json")
	request, err := ParseOrderFile(manifest, content)
	requireNoError(t, err)
	if len(request.ListMissingSigners()) != 1 {
		t.Fatalf("missing signers are %v, expected one", request.ListMissingSigners())
	}
	for name, edit := range map[string]func(*orderFile){
		"quantity":           func(file *orderFile) { file.InputStates[0].Backing[0].Quantity++ },
		"kind":               func(file *orderFile) { file.InputStates[0].Kind = "gold/A" },
		"missing state":      func(file *orderFile) { file.InputStates = file.InputStates[:1] },
		"extra state":        func(file *orderFile) { file.InputStates = append(file.InputStates, file.InputStates[0]) },
		"new owner":          func(file *orderFile) { file.Order[bytes.LastIndex(file.Order, request.Order.Items[1].Owner[:])] ^= 1 },
		"signature":          func(file *orderFile) { file.Signatures[0].Signature[0] ^= 1 },
		"repeated signature": func(file *orderFile) { file.Signatures = append(file.Signatures, file.Signatures[0]) },
		"network":            func(file *orderFile) { file.Network[0] ^= 1 },
		"format":             func(file *orderFile) { file.Format = "tessera-order/2" },
	} {
		var file orderFile
		requireNoError(t, json.Unmarshal(content, &file))
		edit(&file)
		if _, err := ParseOrderFile(manifest, encodeQuery(file)); !errors.Is(err, ErrInvalidFile) {
			t.Errorf("%s: error is %v, expected %v", name, err, ErrInvalidFile)
		}
	}
}

// An abbreviation has the ID of the whole merge, so its signer would also sign for the inputs that it omits.
func TestOrderFileRejectsAnAbbreviatedMerge(t *testing.T) {
	manifest, _ := loadFixture(t, "order-v1.json")
	owner := identity.GetPublicKey(identity.GenerateKey())
	states := make([]receipt.State, 2)
	for index := range states {
		ledger := label.LedgerID(index)
		states[index] = receipt.State{ID: receipt.ID{1, byte(index)}, Kind: "copper/A", Backing: receipt.Backing{{Issuer: ledger, Quantity: 5}}, Owner: owner, Controller: ledger}
	}
	order := receipt.Order{Header: receipt.OrderHeader{Deadline: 1}, Items: []receipt.Item{receipt.NewMerge(states, owner)}}
	order.SetIssuers(states)
	parseFile := func(order *receipt.Order, states ...receipt.State) error {
		file := orderFile{Format: orderFileFormat, Network: manifest.Network, Order: order.AppendTo(nil), InputStates: states, Signatures: []message.OwnerSignature{}}
		_, err := ParseOrderFile(manifest, encodeQuery(file))
		return err
	}
	requireNoError(t, parseFile(&order, states...))
	var abbreviated *receipt.Order
	for _, abbreviated = range order.IterateAbbreviations() {
		break
	}
	substitute := states[0]
	substitute.ID = receipt.ID{}
	for name, shown := range map[string][]receipt.State{"all states": states, "one state": states[1:], "a zero ID": {substitute, states[1]}} {
		if err := parseFile(abbreviated, shown...); !errors.Is(err, ErrInvalidFile) {
			t.Errorf("%s: error is %v, expected %v", name, err, ErrInvalidFile)
		}
	}
}

// A dishonest destination could settle such a swap, and it would be SAVED without the omitted issuer.
func TestSwapWhoseHeaderOmitsAnIssuerIsRejected(t *testing.T) {
	network := startFakeNetwork(t)
	manifest, states := network.client.Manifest(), make([]receipt.State, 2)
	for index := range states {
		ledger, owner := label.LedgerID(index), identity.GetPublicKey(identity.GenerateKey())
		states[index] = receipt.State{ID: receipt.ID{1, byte(index)}, Kind: "copper/A", Backing: receipt.Backing{{Issuer: ledger, Quantity: 5}}, Owner: owner, Controller: ledger}
	}
	for _, counted := range [][]receipt.State{states, {states[0], states[0]}} {
		order := receipt.Order{
			Header: receipt.OrderHeader{Destination: thirdLedger, Deadline: 1},
			Items:  []receipt.Item{receipt.NewTransfer(&states[0], states[1].Owner), receipt.NewTransfer(&states[1], states[0].Owner)},
		}
		order.SetIssuers(counted)
		isValid := order.Header.Issuers.Len() == len(states)
		file := orderFile{Format: orderFileFormat, Network: manifest.Network, Order: order.AppendTo(nil), InputStates: states, Signatures: []message.OwnerSignature{}}
		if _, err := ParseOrderFile(manifest, encodeQuery(file)); (err == nil) != isValid {
			t.Errorf("the file with the issuers %v gives the error %v", order.Header.Issuers, err)
		}

		request := NewRequest(manifest.Network, message.Request{Kind: message.RequestOrder, Order: order})
		request.InputStates = states
		outputs, err := receipt.ApplyOrder(request.ID, &order, states)
		requireNoError(t, err)
		var views []message.ReceiptView
		for _, output := range outputs {
			view := message.ReceiptView{Status: message.StatusActive, State: output, Label: label.New(thirdLedger)}
			view.Label.AddLedgers(output.Backing.Issuers())
			views = append(views, view)
		}
		if err := network.client.newOperation(t.Context(), request, nil).checkOutputs(views); (err == nil) != isValid {
			t.Errorf("the settlement with the issuers %v gives the error %v", order.Header.Issuers, err)
		}
	}
}

func FuzzVerifyProof(f *testing.F) {
	manifest, content := loadFixture(f, "proof-v1.json")
	expected, err := VerifyProof(manifest, content)
	requireNoError(f, err)
	f.Add(content)
	f.Fuzz(func(t *testing.T, content []byte) {
		if proven, err := VerifyProof(manifest, content); err == nil && !reflect.DeepEqual(proven, expected) {
			t.Fatalf("proven receipt is %+v, expected %+v", proven, expected)
		}
	})
}

func FuzzParseOrderFile(f *testing.F) {
	manifest, content := loadFixture(f, "order-v1.json")
	f.Add(content)
	f.Fuzz(func(t *testing.T, content []byte) {
		request, err := ParseOrderFile(manifest, content)
		if err != nil {
			return
		}
		encoded, err := EncodeOrderFile(manifest.Network, request)
		requireNoError(t, err)
		if reparsed, err := ParseOrderFile(manifest, encoded); err != nil || reparsed.ID != request.ID {
			t.Fatalf("order %v does not survive encoding: %v", request.ID, err)
		}
	})
}
