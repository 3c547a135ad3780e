package display

import (
	"encoding/json"
	"slices"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/termsform"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// Signer is the JSON form of a key whose signature an order needs.
type Signer struct {
	PublicKey receipt.PublicKey `json:"public_key"`
	Address   receipt.Address   `json:"address"`
	Role      string            `json:"role"`
	HasSigned bool              `json:"signed"`
}

// NewSigners returns the signers of request, an order or a redemption with its input states.
func NewSigners(manifest *proof.Manifest, request *client.Request) (signers []Signer) {
	missing := request.ListMissingSigners()
	for _, key := range request.ListSigners(manifest) {
		signers = append(signers, Signer{key, key.Address(), termsform.DescribeRole(manifest, request.InputStates, key), !slices.Contains(missing, key)})
	}
	return signers
}

// orderState is a state as it is signed, and its owner, amount and terms in the form that a Receipt has.
type orderState struct {
	receipt.State
	OwnerAddress receipt.Address `json:"owner_address"`
	Amount       string          `json:"amount,omitempty"`
	readableTerms
}

// readableTerms has another name than the field State.Terms.
type readableTerms = termsform.Terms

func newOrderStates(manifest *proof.Manifest, states []receipt.State) []orderState {
	converted := make([]orderState, len(states))
	for index, state := range states {
		converted[index] = orderState{state, state.Owner.Address(), manifest.GetAmount(state.Kind, state.Backing.Total()), termsform.NewTerms(state.Terms)}
	}
	return converted
}

// MarshalJSON adds the readable fields to each state.
func (i OrderItem) MarshalJSON() ([]byte, error) {
	type fields OrderItem
	return json.Marshal(struct {
		fields
		Inputs  []orderState `json:"inputs"`
		Outputs []orderState `json:"outputs"`
	}{fields(i), newOrderStates(i.manifest, i.Inputs), newOrderStates(i.manifest, i.Outputs)})
}
