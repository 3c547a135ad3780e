package receipt

import (
	"errors"
	"fmt"
	"math/big"
	"regexp"
	"strings"
)

// Units of mass, in milligrams.
const (
	Milligram uint64 = 1
	Gram             = 1000 * Milligram
	Kilogram         = 1000 * Gram
	Tonne            = 1000 * Kilogram
)

// ErrInvalidQuantity matches every error from parsing or converting a quantity.
var ErrInvalidQuantity = errors.New("invalid quantity")

var decimalPattern = regexp.MustCompile(`^(\d{1,40}\.?|\d{0,40}\.\d{1,40})$`)

var separatorRemover = strings.NewReplacer(" ", "", "_", "", "-", "", ".", "")

// parseUnit returns the milligrams per unit. "ton" and "oz" are rejected
// because each names several different masses. So are "Mg", "MG" and "Mt", where
// the capital is the prefix mega; "MT" is the metal trade's metric ton.
func parseUnit(unit string) (*big.Rat, error) {
	written := separatorRemover.Replace(unit)
	normalized := strings.TrimSuffix(strings.ToLower(written), "s")
	if normalized == "mg" && written[0] == 'M' || normalized == "mt" && strings.HasPrefix(written, "Mt") {
		return nil, fmt.Errorf("%w: unit %q is ambiguous, because Mg is megagrams and Mt is megatonnes; write mg for milligrams or t for tonnes",
			ErrInvalidQuantity, unit)
	}
	switch normalized {
	case "t", "mt", "tonne", "metricton", "metrictonne":
		return big.NewRat(int64(Tonne), 1), nil
	case "kg", "kilo", "kilogram", "kilogramme":
		return big.NewRat(int64(Kilogram), 1), nil
	case "g", "gram", "gramme":
		return big.NewRat(int64(Gram), 1), nil
	case "mg", "milligram", "milligramme":
		return big.NewRat(1, 1), nil
	case "ozt", "toz", "oztr", "troyoz", "oztroy", "troyounce":
		return big.NewRat(311034768, 10000), nil
	}
	return nil, fmt.Errorf("%w: unit is %q, expected t, kg, g, mg or ozt (troy ounces)", ErrInvalidQuantity, unit)
}

// ConvertQuantity converts a positive decimal number such as "24.95" in unit to
// milligrams. If that is not an integer, it rounds down and returns exact = false.
func ConvertQuantity(number, unit string) (milligrams uint64, exact bool, err error) {
	if !decimalPattern.MatchString(number) {
		return 0, false, fmt.Errorf("%w: %q is not a positive decimal number such as 24.95", ErrInvalidQuantity, number)
	}
	factor, err := parseUnit(unit)
	if err != nil {
		return 0, false, err
	}
	value, _ := new(big.Rat).SetString(number)
	value.Mul(value, factor)
	whole := new(big.Int).Quo(value.Num(), value.Denom())
	if whole.Sign() == 0 || !whole.IsUint64() {
		return 0, false, fmt.Errorf("%w: %s %s is outside the range of 1 to 2^64-1 mg", ErrInvalidQuantity, number, unit)
	}
	return whole.Uint64(), value.IsInt(), nil
}

// ParseQuantity converts a number with a unit, such as "25t" or "12.5 kg", to
// milligrams. It never rounds.
func ParseQuantity(text string) (uint64, error) {
	text = strings.TrimSpace(text)
	unit := strings.TrimLeft(text, "+-0123456789.,")
	milligrams, exact, err := ConvertQuantity(text[:len(text)-len(unit)], strings.TrimSpace(unit))
	if err != nil {
		return 0, fmt.Errorf("quantity %q: %w", text, err)
	}
	if !exact {
		return 0, fmt.Errorf("%w: %q is not a whole number of milligrams; the next lower quantity is %dmg",
			ErrInvalidQuantity, text, milligrams)
	}
	return milligrams, nil
}

// FormatQuantity returns milligrams exactly, in the largest metric unit that it
// reaches, such as "24.95 t". ParseQuantity accepts the result.
func FormatQuantity(milligrams uint64) string {
	factor, digitCount := Tonne, 9
	for _, unit := range []string{"t", "kg", "g"} {
		if milligrams >= factor {
			number := fmt.Sprintf("%d.%0*d", milligrams/factor, digitCount, milligrams%factor)
			return strings.TrimSuffix(strings.TrimRight(number, "0"), ".") + " " + unit
		}
		factor, digitCount = factor/1000, digitCount-3
	}
	return fmt.Sprintf("%d mg", milligrams)
}
