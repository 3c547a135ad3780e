package wallet

import (
	"context"
	"fmt"
	"strings"

	"github.com/tevora-clearing/tessera/proof"
)

// quantityField has an empty kind if that is the kind of an input.
type quantityField struct{ kind, text string }

// listQuantityFields takes an Operation or a *Draft.
func listQuantityFields(request any) (fields []quantityField) {
	var payments []Payment
	var splitQuantities []string
	switch typed := request.(type) {
	case *Issue:
		return []quantityField{{typed.Kind, typed.Quantity}}
	case *Transfer:
		payments = typed.ListPayments()
	case *Split:
		splitQuantities = typed.Quantities
	case *Draft:
		payments, splitQuantities = typed.Payments, typed.Quantities
	}
	for index := range payments {
		fields = append(fields, quantityField{payments[index].Kind, payments[index].Quantity})
	}
	for _, text := range splitQuantities {
		fields = append(fields, quantityField{"", text})
	}
	return fields
}

// CheckJSONQuantities rejects a quantity of only digits in an Operation or a *Draft that was decoded from JSON. A response uses
// that form for the smallest unit, so a program that sends it back would pay 100 times the amount of a kind with two decimals.
func CheckJSONQuantities(getManifest func(kind, text string) *proof.Manifest, request any) error {
	for _, field := range listQuantityFields(request) {
		digits := strings.TrimSpace(field.text)
		if digits == "" || strings.Trim(digits, "0123456789") != "" {
			continue
		}
		if field.kind == "" {
			return newValueError(fmt.Errorf("quantity %.64q has no unit, and may count the smallest unit as in a response; add a unit, a currency code or the decimals", digits))
		}
		if info := getManifest(field.kind, digits).FindKind(field.kind); info != nil && info.Decimals > 0 {
			return newValueError(fmt.Errorf(`quantity %.64q of %s is ambiguous: write "%.64s" if it counts the smallest unit as in a response, and otherwise "%.64s"`,
				digits, info.Code, info.FormatAmount(digits), digits+"."+strings.Repeat("0", int(info.Decimals))))
		}
	}
	return nil
}

// CheckJSONQuantities is the function of that name, with a manifest that has the kinds of request.
func (w *Wallet) CheckJSONQuantities(ctx context.Context, request any) error {
	return CheckJSONQuantities(func(kind, text string) *proof.Manifest { return w.getManifestForQuantity(ctx, kind, text) }, request)
}
