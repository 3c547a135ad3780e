package client

import (
	"errors"
	"fmt"

	"github.com/tevora-clearing/tessera/receipt"
)

// ErrPreconditionFailed reports an input whose owner or version is not the one
// that Options name. Nothing was signed or sent.
var ErrPreconditionFailed = errors.New("precondition failed")

// CheckInputs compares states with FromOwners and ExpectedVersions. The Build methods call it.
func (o *Options) CheckInputs(states []receipt.State) error {
	err := checkInputField("from_owner", o.FromOwners, states, func(state *receipt.State) receipt.Address { return state.Owner.Address() })
	if err != nil {
		return err
	}
	return checkInputField("expected_version", o.ExpectedVersions, states, func(state *receipt.State) uint64 { return state.Version })
}

func checkInputField[T comparable](name string, values []T, states []receipt.State, getField func(*receipt.State) T) error {
	if len(values) == 0 {
		return nil
	}
	if len(values) != 1 && len(values) != len(states) {
		return fmt.Errorf("%w: %s has %d values, expected one for all receipts or one for each of %d", ErrInvalidRequest, name, len(values), len(states))
	}
	for index := range states {
		actual, expected := getField(&states[index]), values[index%len(values)]
		if actual != expected {
			return fmt.Errorf("%w: %s is %v, but receipt %v has %v", ErrPreconditionFailed, name, expected, states[index].ID, actual)
		}
	}
	return nil
}
