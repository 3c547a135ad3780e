package wallet

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/receipt"
)

// PerInput holds one value for all inputs of an operation, or one for each. Its
// JSON form is a value or an array.
type PerInput[T ~string] []T

// UnmarshalJSON rejects an empty array, so that a caller's unset variable cannot
// drop a precondition. A null becomes an empty value, which fails to parse.
func (p *PerInput[T]) UnmarshalJSON(data []byte) error {
	if !bytes.HasPrefix(data, []byte("[")) {
		*p = make([]T, 1)
		return json.Unmarshal(data, &(*p)[0])
	}
	err := json.Unmarshal(data, (*[]T)(p))
	if err == nil && len(*p) == 0 {
		return errors.New("the array is empty, expected one value per receipt")
	}
	return err
}

// Preconditions name the state that the caller means to spend. Without them an
// operation spends whichever state the ledger has when the wallet reads it.
type Preconditions struct {
	// omitzero keeps the idempotency fingerprints of operations without these fields.
	FromOwner       PerInput[string]      `json:"from_owner,omitzero"`
	ExpectedVersion PerInput[json.Number] `json:"expected_version,omitzero"`
}

// parsePreconditions adds preconditions to options.
func (w *Wallet) parsePreconditions(preconditions *Preconditions, options *client.Options) error {
	if valueCount := max(len(preconditions.FromOwner), len(preconditions.ExpectedVersion)); valueCount > receipt.MaxInputs {
		return NewInputError("from_owner or expected_version has %d values, limit is %d", valueCount, receipt.MaxInputs)
	}
	for _, text := range preconditions.FromOwner {
		owner, err := w.parseCurrentOwner(text)
		if err != nil {
			return fmt.Errorf("from_owner: %w", err)
		}
		options.FromOwners = append(options.FromOwners, owner.Address())
	}
	versions, err := preconditions.parseVersions()
	options.ExpectedVersions = append(options.ExpectedVersions, versions...)
	return err
}

func (p *Preconditions) parseVersions() (versions []uint64, _ error) {
	for _, text := range p.ExpectedVersion {
		version, err := strconv.ParseUint(text.String(), 10, 64)
		if err != nil {
			return nil, newValueError(fmt.Errorf("expected_version is %.64q, expected an integer from 0", text))
		}
		versions = append(versions, version)
	}
	return versions, nil
}

// checkSellerIsImplied returns an error if order changes an owner while w could
// sign for several. A second sale of one receipt would then be signed with its
// first buyer's key. fieldName and flagName are how the caller can name the seller.
func (w *Wallet) checkSellerIsImplied(order *receipt.Order, fieldName, flagName string) error {
	if !changesOwner(order) {
		return nil
	}
	hasSeveral, err := w.hasSeveralSigners()
	if hasSeveral {
		return NewInputError("%s is required, because the owner changes and several owners' keys are available (on the command line: %s)", fieldName, flagName)
	}
	return err
}

func changesOwner(order *receipt.Order) bool {
	for _, item := range order.Items {
		for _, input := range item.Inputs {
			if input.GetRule() == receipt.RuleHolder {
				continue // The sale clears the lock, so a second one would be the owner's.
			}
			if item.Type != receipt.Split && item.Owner != input.Owner ||
				slices.ContainsFunc(item.Outputs, func(output receipt.Output) bool { return output.Owner != input.Owner }) {
				return true
			}
		}
	}
	return false
}
