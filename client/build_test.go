package client

import (
	"encoding/json"
	"errors"
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

func discardRequest(_ *Request, err error) error { return err }

func (n *fakeNetwork) newStates() []receipt.State {
	return []receipt.State{n.newView(receipt.ID{1}, 4, sourceLedger).State, n.newView(receipt.ID{2}, 4, sourceLedger).State}
}

func TestBuildersRejectInvalidRecipients(t *testing.T) {
	network := startFakeNetwork(t)
	c, states := network.client, network.newStates()
	for _, key := range []receipt.PublicKey{{}, {1}, {2}} {
		half := receipt.Backing{{Issuer: sourceLedger, Quantity: receipt.Tonne / 2}}
		split := receipt.NewSplit(&states[0], []receipt.Output{{Owner: states[0].Owner, Backing: half}, {Owner: key, Backing: half}})
		_, issueError := c.Submit(newContext(t, hangTimeout), c.BuildIssue(sourceLedger, []message.Warrant{{Number: "W-1", Kind: "copper/A", Quantity: 1, Owner: key}}, Options{}))
		valid, err := c.BuildTransfer(states, sourceLedger, states[0].Owner, Options{})
		requireNoError(t, err)
		valid.Order.Items[1].Owner = key
		file := orderFile{Format: orderFileFormat, Network: c.Network(), Order: valid.Order.AppendTo(nil), InputStates: states}
		for name, err := range map[string]error{
			"transfer": discardRequest(c.BuildTransfer(states, sourceLedger, key, Options{})),
			"merge":    discardRequest(c.BuildMerge(states, sourceLedger, key, Options{})),
			"split":    discardRequest(c.BuildOrder([]receipt.Item{split}, states[:1], sourceLedger, Options{})),
			"file":     discardRequest(ParseOrderFile(c.Manifest(), encodeQuery(file))),
			"issue":    issueError,
		} {
			if !errors.Is(err, receipt.ErrInvalidKey) {
				t.Errorf("%s to %v: error is %v, expected %v", name, key, err, receipt.ErrInvalidKey)
			}
		}
	}
}

func TestBuildersCheckPreconditions(t *testing.T) {
	network := startFakeNetwork(t)
	c, states := network.client, network.newStates()
	owner := states[0].Owner
	for _, test := range []struct {
		options  Options
		expected error
	}{
		{Options{FromOwners: []receipt.Address{owner.Address()}, ExpectedVersions: []uint64{4}}, nil},
		{Options{FromOwners: []receipt.Address{{3}}}, ErrPreconditionFailed},
		{Options{ExpectedVersions: []uint64{0}}, ErrPreconditionFailed},
		{Options{ExpectedVersions: []uint64{4, 4, 4}}, ErrInvalidRequest},
	} {
		for name, err := range map[string]error{
			"transfer": discardRequest(c.BuildTransfer(states, sourceLedger, owner, test.options)),
			"merge":    discardRequest(c.BuildMerge(states, sourceLedger, owner, test.options)),
			"split":    discardRequest(c.BuildSplit(states[0], []uint64{1}, test.options)),
			"redeem":   c.BuildRedeem(states[0], test.options).Validate(len(c.Manifest().Ledgers)),
		} {
			if !errors.Is(err, test.expected) {
				t.Errorf("%s with %+v: error is %v, expected %v", name, test.options, err, test.expected)
			}
		}
	}
}

func TestEncodeOrderFileRejectsWhatItCannotRepresent(t *testing.T) {
	network := startFakeNetwork(t)
	c, states := network.client, network.newStates()
	order, err := c.BuildTransfer(states, sourceLedger, states[0].Owner, Options{})
	requireNoError(t, err)
	for name, request := range map[string]*Request{
		"endorsement":              c.BuildEndorse(sourceLedger, []receipt.ID{{1}}, Options{}),
		"order without states":     NewOrder(c.Network(), order.Order, nil),
		"order of another network": NewOrder(receipt.NetworkID{9}, order.Order, states),
		"redemption without state": NewRequest(c.Network(), c.BuildRedeem(states[0], Options{}).Request),
	} {
		if _, err := EncodeOrderFile(c.Network(), request); !errors.Is(err, ErrInvalidRequest) {
			t.Errorf("%s: error is %v, expected %v", name, err, ErrInvalidRequest)
		}
	}
}

func TestRedemptionFileCollectsBothSignatures(t *testing.T) {
	network, operator := startFakeNetwork(t), NewSigner(identity.GenerateKey())
	manifest := network.client.Manifest().Clone()
	manifest.Ledgers[sourceLedger].OperatorKey = operator.PublicKey()
	request := network.client.BuildRedeem(network.newStates()[0], Options{Reference: "delivery 7"})
	id := request.ID
	var content []byte
	passFile := func(expectedMissing ...receipt.PublicKey) {
		t.Helper()
		var err error
		content, err = EncodeOrderFile(manifest.Network, request)
		requireNoError(t, err)
		request, err = ParseOrderFile(manifest, content)
		requireNoError(t, err)
		if request.ID != id || !slices.Equal(request.ListMissingSigners(), expectedMissing) {
			t.Fatalf("request %v lacks %v, expected %v to lack %v", request.ID, request.ListMissingSigners(), id, expectedMissing)
		}
	}
	passFile(network.owner.PublicKey(), operator.PublicKey())
	request.Sign(network.owner)
	passFile(operator.PublicKey())
	request.Sign(operator)
	passFile()
	if request.OwnerSignature != network.owner.Sign(id) || request.OperatorSignature != operator.Sign(id) {
		t.Fatal("OwnerSignature or OperatorSignature is not that of its signer")
	}
	for name, edit := range map[string]func(*orderFile){
		"quantity":           func(file *orderFile) { file.InputStates[0].Backing[0].Quantity++ },
		"missing state":      func(file *orderFile) { file.InputStates = nil },
		"ledger":             func(file *orderFile) { file.Order[1] = 200 },
		"deadline":           func(file *orderFile) { file.Order[9] ^= 1 },
		"embedded signature": func(file *orderFile) { file.Order[len(file.Order)-1], file.Signatures = 1, nil },
		"signature":          func(file *orderFile) { file.Signatures[1].Signature[0] ^= 1 },
		"repeated signature": func(file *orderFile) { file.Signatures[1] = file.Signatures[0] },
		"kind": func(file *orderFile) {
			file.Order, file.Signatures = network.client.BuildEndorse(sourceLedger, []receipt.ID{{1}}, Options{}).AppendTo(nil), nil
		},
	} {
		var file orderFile
		requireNoError(t, json.Unmarshal(content, &file))
		edit(&file)
		if _, err := ParseOrderFile(manifest, encodeQuery(file)); !errors.Is(err, ErrInvalidFile) {
			t.Errorf("%s: error is %v, expected %v", name, err, ErrInvalidFile)
		}
	}
}
