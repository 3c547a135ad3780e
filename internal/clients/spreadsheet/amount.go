package spreadsheet

import (
	"cmp"
	"fmt"
	"strings"
)

// NormalizeAmount returns a single number, such as "1,000.50" or "1000,50", with a decimal point and without grouping. A point that
// decimalCount digits follow is a decimal point. Any other number with two readings is an error, and other text is unchanged.
func NormalizeAmount(text string, decimalCount int) (string, error) {
	withPoint, withComma := normalizeNumber(text, '.'), normalizeNumber(text, ',')
	_, fraction, hasPoint := strings.Cut(text, ".")
	if withPoint == "" || withComma == "" || withPoint == withComma || hasPoint && len(fraction) <= decimalCount {
		return cmp.Or(withPoint, withComma, text), nil
	}
	whole, fractional := withPoint, withComma
	if hasPoint {
		whole, fractional = withComma, withPoint
	}
	return "", fmt.Errorf("%.64q is ambiguous: it is %s if the mark groups digits, and %s if it is a decimal mark; write it without grouping, with a decimal point and at most %d decimals",
		text, whole, TrimFraction(fractional), decimalCount)
}

// TrimFraction removes the trailing zeros of the fraction of a number with a decimal point.
func TrimFraction(number string) string {
	if !strings.Contains(number, ".") {
		return number
	}
	return cmp.Or(strings.TrimSuffix(strings.TrimRight(number, "0"), "."), "0")
}
