package proof

import (
	"fmt"
	"math/big"
	"regexp"
	"strconv"
	"strings"

	"github.com/tevora-clearing/tessera/receipt"
)

var amountPattern = regexp.MustCompile(`^(\d{0,40})(?:\.(\d{1,40}))?$`)

// TrimCode returns text without the code of k before or after the number.
func (k *KindInfo) TrimCode(text string) string {
	text = strings.TrimSpace(text)
	switch size := len(k.Code); {
	case len(text) < size:
	case strings.EqualFold(text[:size], k.Code):
		text = text[size:]
	case strings.EqualFold(text[len(text)-size:], k.Code):
		text = text[:len(text)-size]
	}
	return strings.TrimSpace(text)
}

// ParseAmount converts a number with a decimal point, such as "1000.50" or "1000.50 USD", to a quantity. It never rounds.
func (k *KindInfo) ParseAmount(text string) (uint64, error) {
	parts := amountPattern.FindStringSubmatch(k.TrimCode(text))
	if parts == nil || parts[0] == "" {
		return 0, fmt.Errorf("%w: %.64q is not an amount of %s, expected a positive number such as %s", receipt.ErrInvalidQuantity, text, k.Code, k.FormatAmount("1000"+strings.Repeat("0", int(k.Decimals))))
	}
	fraction := strings.TrimRight(parts[2], "0")
	if len(fraction) > int(k.Decimals) {
		return 0, fmt.Errorf("%w: %.64q has %d decimals, but %s has %d; amounts are never rounded", receipt.ErrInvalidQuantity, text, len(fraction), k.Code, k.Decimals)
	}
	quantity, err := strconv.ParseUint("0"+parts[1]+fraction+strings.Repeat("0", int(k.Decimals)-len(fraction)), 10, 64)
	if err != nil || quantity == 0 {
		return 0, fmt.Errorf("%w: %.64q is outside the range of %s to %s %s", receipt.ErrInvalidQuantity, text, k.FormatAmount("1"), k.FormatAmount("18446744073709551615"), k.Code)
	}
	return quantity, nil
}

// FormatAmount converts the decimal digits of a quantity to a number with all decimals of k, such as "1000.50".
func (k *KindInfo) FormatAmount(digits string) string {
	if k.Decimals == 0 {
		return digits
	}
	digits = strings.Repeat("0", max(0, int(k.Decimals)+1-len(digits))) + digits
	pointIndex := len(digits) - int(k.Decimals)
	return digits[:pointIndex] + "." + digits[pointIndex:]
}

// ParseQuantity is KindInfo.ParseAmount if kind is registered, and otherwise receipt.ParseQuantity.
func (m *Manifest) ParseQuantity(kind, text string) (uint64, error) {
	if info := m.GetKind(kind); info != nil {
		return info.ParseAmount(text)
	}
	return receipt.ParseQuantity(text)
}

// FormatAmount converts the decimal digits of a quantity, which can be negative, to a number in the unit of kind,
// a result of GetDisplayKind or GetBalanceKind. It returns "" for metal and for an invalid kind.
func (m *Manifest) FormatAmount(kind, digits string) string {
	info := m.GetKind(strings.TrimPrefix(kind, UnverifiedKindPrefix))
	if info == nil {
		return ""
	}
	magnitude := strings.TrimPrefix(digits, "-")
	return digits[:len(digits)-len(magnitude)] + info.FormatAmount(magnitude)
}

// GetAmount is FormatAmount for a quantity of one receipt.
func (m *Manifest) GetAmount(kind string, quantity uint64) string {
	if m.IsMetal(kind) {
		return ""
	}
	return m.FormatAmount(kind, strconv.FormatUint(quantity, 10))
}

// FormatQuantity returns quantity in the unit of kind, a result of GetDisplayKind or GetBalanceKind: "24.95 t" or "1000.50 USD".
func (m *Manifest) FormatQuantity(kind string, quantity uint64) string {
	if !m.IsMetal(kind) {
		return m.FormatSum(kind, new(big.Int).SetUint64(quantity))
	}
	return receipt.FormatQuantity(quantity)
}

// FormatSum is FormatQuantity for a value that can be negative or exceed 64 bits.
func (m *Manifest) FormatSum(kind string, sum *big.Int) string {
	sign, magnitude := strings.Repeat("-", max(0, -sum.Sign())), new(big.Int).Abs(sum)
	switch amount := m.FormatAmount(kind, sum.String()); {
	case amount != "":
		return amount + " " + strings.Replace(kind, ":", " ", 1)
	case !m.IsMetal(kind):
		return sum.String() + " units"
	case magnitude.IsUint64():
		return sign + receipt.FormatQuantity(magnitude.Uint64())
	}
	return sign + strings.TrimSuffix(strings.TrimRight((&KindInfo{Decimals: 9}).FormatAmount(magnitude.String()), "0"), ".") + " t"
}

// DescribeQuantity is FormatQuantity, followed by kind unless the unit names it: "24.95 t of copper/A" or "1000.50 USD".
func (m *Manifest) DescribeQuantity(kind string, quantity uint64) string {
	if m.GetAmount(kind, quantity) != "" {
		return m.FormatQuantity(kind, quantity)
	}
	return m.FormatQuantity(kind, quantity) + " of " + kind
}

// IsMetal reports whether the quantities of kind, a result of GetDisplayKind or GetBalanceKind, are milligrams.
func (m *Manifest) IsMetal(kind string) bool {
	return m.GetKind(strings.TrimPrefix(strings.TrimPrefix(kind, InvalidKindPrefix), UnverifiedKindPrefix)) == nil
}
