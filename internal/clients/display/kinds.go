package display

import (
	"math/big"
	"slices"

	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// ListKinds returns the registered kinds. The result is never nil.
func ListKinds(manifest *proof.Manifest) []proof.KindInfo {
	return append([]proof.KindInfo{}, manifest.Kinds...)
}

// setDisplayKinds returns a copy of states in which each has the result of GetDisplayKind.
func setDisplayKinds(manifest *proof.Manifest, states []receipt.State) []receipt.State {
	states = slices.Clone(states)
	for index := range states {
		states[index].Kind = manifest.GetDisplayKind(&states[index])
	}
	return states
}

// NetChange is what an order adds to one owner's holdings of one kind, after its change.
type NetChange struct {
	Owner receipt.Address `json:"owner_address"`
	Kind  string          `json:"kind"`
	// Quantity is decimal, and negative for what the owner gives. Amount and Text have it in the kind's unit.
	Quantity string `json:"quantity"`
	Amount   string `json:"amount,omitempty"`
	Text     string `json:"text"`
}

// listNetChanges omits each that is 0. The result is never nil.
func listNetChanges(manifest *proof.Manifest, inputs, outputs []receipt.State) []NetChange {
	type holding struct {
		owner receipt.PublicKey
		kind  string
	}
	var holdings []holding
	sums := map[holding]*big.Int{}
	for index, state := range slices.Concat(inputs, outputs) {
		key, quantity := holding{state.Owner, state.Kind}, new(big.Int).SetUint64(state.Backing.Total())
		if sums[key] == nil {
			sums[key], holdings = new(big.Int), append(holdings, key)
		}
		if index < len(inputs) {
			quantity.Neg(quantity)
		}
		sums[key].Add(sums[key], quantity)
	}
	changes := []NetChange{}
	for _, key := range holdings {
		if sum := sums[key]; sum.Sign() != 0 {
			changes = append(changes, NetChange{key.owner.Address(), key.kind, sum.String(), manifest.FormatAmount(key.kind, sum.String()), manifest.FormatSum(key.kind, sum)})
		}
	}
	return changes
}

// listUnknownCodes returns the kinds of states that look like a code, but that manifest does not register.
func listUnknownCodes(manifest *proof.Manifest, states []receipt.State) (codes []string) {
	for _, state := range states {
		if proof.IsKindCode(state.Kind) && manifest.GetKind(state.Kind) == nil && !slices.Contains(codes, state.Kind) {
			codes = append(codes, state.Kind)
		}
	}
	return codes
}

// DescribeUnknownCode returns a warning if kind looks like a code that manifest does not register, and otherwise "".
func DescribeUnknownCode(manifest *proof.Manifest, kind string) string {
	if !proof.IsKindCode(kind) || manifest.GetKind(kind) != nil {
		return ""
	}
	return "UNKNOWN UNIT: this manifest does not register " + kind + ", so it is shown as metal. If it is cash, those quantities are wrong: install the current manifest."
}
