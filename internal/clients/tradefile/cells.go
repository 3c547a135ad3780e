package tradefile

import (
	"cmp"
	"fmt"
	"strings"
	"unicode"

	"github.com/tevora-clearing/tessera/internal/clients/spreadsheet"
	"github.com/tevora-clearing/tessera/receipt"
)

var (
	// listSeparators omits the space where a name can have one, and the comma where it can be a decimal mark.
	listSeparators = map[string]string{"receipts": ";|\n, ", "from_owner": ";|\n, ", "expected_version": ";|\n ", "trust": ";|\n,", "quantities": ";|\n"}
	booleanValues  = map[string]bool{"true": true, "yes": true, "1": true, "false": false, "no": false, "0": false}
)

func isBooleanField(name string) bool {
	return name == "fast" || name == "confirmed" || name == "allow_tainted" || name == "by_issuer" || name == "indivisible"
}

func isQuantityField(name string) bool {
	return name == "quantity" || name == "quantities" || name == "pay_amount"
}

// splitCell returns the values in a cell of the field name. Only a list has several.
func splitCell(name, cell string) []string {
	separators := listSeparators[name]
	values := strings.FieldsFunc(cell, func(character rune) bool { return strings.ContainsRune(separators, character) })
	for index, value := range values {
		values[index] = strings.TrimSpace(value)
	}
	return values
}

// splitQuantity leaves the space after the number in unit, because the text is part of a trade's fingerprint.
func splitQuantity(text string) (number, unit string) {
	number = text
	if index := strings.IndexFunc(text, unicode.IsLetter); index > 0 {
		number = strings.TrimRightFunc(text[:index], unicode.IsSpace)
	}
	return number, text[len(number):]
}

// convertValue returns one value of the field name as the JSON form spells it.
func (c *rowConverter) convertValue(name, value string) (string, error) {
	switch {
	case name == "id" || name == "warrant":
		return value, c.table.CheckIdentifier(name, value, c.hasLiteralNumbers, "literal_numbers=true")
	case name == "kind" || name == "pay_kind":
		commodity, grade, _ := strings.Cut(value, "/")
		return value, cmp.Or(spreadsheet.CheckMissingValue(commodity), spreadsheet.CheckMissingValue(grade))
	case isQuantityField(name):
		number, unit := splitQuantity(value)
		number, err := c.convention.ParseNumber(number)
		if _, _, unitError := receipt.ConvertQuantity("1", unit); unitError != nil {
			number = spreadsheet.TrimFraction(number) // A spreadsheet may drop the zeros of an amount, and 1.000 would be ambiguous again.
		}
		return number + unit, err
	case strings.HasSuffix(name, "ledger") || name == "trust" || name == "expected_version":
		// Data frames write an integer column that has gaps as floats.
		return strings.TrimSuffix(value, ".0"), spreadsheet.CheckMissingValue(value)
	}
	return value, nil
}

// convertCell returns the JSON value of a cell that is not empty.
func (c *rowConverter) convertCell(name, cell string) (_ any, err error) {
	if isBooleanField(name) {
		value, isBoolean := booleanValues[strings.ToLower(cell)]
		if !isBoolean {
			return nil, fmt.Errorf("%s is %.64q, expected true or false", name, cell)
		}
		return value, nil
	}
	values := splitCell(name, cell)
	for index, value := range values {
		values[index], err = c.convertValue(name, value)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
	}
	if listSeparators[name] == "" {
		return values[0], nil
	}
	return values, nil
}
