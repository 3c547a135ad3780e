package wallet

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// CheckSyntax returns an error if a field of operation is missing or malformed. It resolves no names, and takes
// only the units of kinds from manifest, so its result does not depend on the state of a profile or a ledger.
func CheckSyntax(manifest *proof.Manifest, operation Operation) error {
	switch typed := operation.(type) {
	case *Issue:
		warrant, err := typed.parseWarrant(manifest)
		return cmp.Or(typed.checkTerms(), requireField("ledger", string(typed.Ledger)), requireField("owner", typed.Owner),
			err, warrant.Validate(), message.CheckNewWarrantNumber(warrant.Number))
	case *Transfer:
		err := cmp.Or(typed.checkQuantityTerms(false), typed.checkInputs())
		for _, payment := range typed.ListPayments() {
			_, quantityError := payment.parseQuantity(manifest)
			err = cmp.Or(err, quantityError)
		}
		return err
	case *Merge:
		if len(typed.Receipts) == 1 {
			return NewInputError("receipts has 1 value, expected at least 2 for a merge")
		}
		return cmp.Or((*Transfer)(typed).checkQuantityTerms(true), (*Transfer)(typed).checkInputs())
	case *Split:
		return cmp.Or(typed.checkQuantities(manifest), typed.checkOrderTerms(1))
	case *Redeem:
		return cmp.Or(typed.checkTerms(), typed.checkPreconditions(1))
	case *Endorse:
		return typed.checkTerms()
	case *Lock:
		_, err := typed.parseLock()
		return cmp.Or(err, typed.checkSelection())
	case *Freeze:
		return cmp.Or(requireField("reference", strings.TrimSpace(typed.Reference)), typed.checkSelection())
	case *Reassign:
		return cmp.Or(requireField("to_owner", typed.ToOwner), typed.checkSelection())
	case BatchOperation:
		return typed.GetSelection().checkSelection()
	}
	return fmt.Errorf("operation has type %T, which has no syntax check", operation)
}

func (t *Transfer) checkInputs() error {
	if count := len(t.Receipts); count == 0 && t.Kind == "" || count > receipt.MaxInputs {
		return NewInputError("receipts has %d values, expected 1 to %d", count, receipt.MaxInputs)
	}
	if len(slices.Compact(slices.Sorted(slices.Values(t.Receipts)))) < len(t.Receipts) {
		return NewInputError("receipts has a repeated value")
	}
	return cmp.Or(t.checkOrderTerms(len(t.Receipts)), requireField("to_ledger", string(t.ToLedger)))
}

func requireField(name, value string) error {
	if value == "" {
		return NewInputError("%s is missing", name)
	}
	return nil
}

func (t *Terms) checkTerms() error {
	if len(t.Reference) > receipt.MaxReferenceSize {
		return NewInputError("reference has %d bytes, limit is %d", len(t.Reference), receipt.MaxReferenceSize)
	}
	_, err := t.parseOptions()
	return err
}

func (s *Selection) checkSelection() error {
	if count := len(s.Receipts); count == 0 || count > MaxBatchReceipts {
		return NewInputError("receipts has %d values, expected 1 to %d", count, MaxBatchReceipts)
	}
	return cmp.Or(s.checkTerms(), s.checkPreconditions(len(s.Receipts)))
}

func (t *OrderTerms) checkOrderTerms(inputCount int) error {
	return cmp.Or(t.checkTerms(), t.checkValues(), t.checkPreconditions(inputCount))
}

func (p *Preconditions) checkPreconditions(inputCount int) error {
	for _, count := range []int{len(p.FromOwner), len(p.ExpectedVersion)} {
		if count > 1 && count != inputCount {
			return NewInputError("from_owner or expected_version has %d values, expected 1 or one for each of the %d receipts", count, inputCount)
		}
	}
	if slices.Contains(p.FromOwner, "") {
		return NewInputError("from_owner has an empty value")
	}
	_, err := p.parseVersions()
	return err
}
