package spreadsheet

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"
)

// numberPatterns maps a decimal mark to the syntax of numbers that use it. The
// integer part may be grouped in threes, or in the Indian manner.
var numberPatterns = map[byte]*regexp.Regexp{'.': compileNumberPattern('.', ','), ',': compileNumberPattern(',', '.')}

func compileNumberPattern(decimalMark, groupMark byte) *regexp.Regexp {
	integerForms := []string{`\d*`}
	for _, group := range []string{regexp.QuoteMeta(string(groupMark)), `\p{Zs}`, `['’]`} {
		integerForms = append(integerForms, `[1-9]\d{0,2}(?:`+group+`\d{3})+`, `[1-9]\d?(?:`+group+`\d\d)+`+group+`\d{3}`)
	}
	return regexp.MustCompile(fmt.Sprintf(`^\+?(%s)(?:[%c](\d+))?$`, strings.Join(integerForms, "|"), decimalMark))
}

// normalizeNumber returns text without grouping and with a decimal point, or the
// empty string if it is not a number with decimalMark.
func normalizeNumber(text string, decimalMark byte) string {
	parts := numberPatterns[decimalMark].FindStringSubmatch(text)
	if parts == nil {
		return ""
	}
	groups := strings.FieldsFunc(parts[1], func(character rune) bool { return character < '0' || character > '9' })
	return strings.TrimSuffix(strings.Join(groups, "")+"."+parts[2], ".")
}

// IsNumber reports whether text is a number with either decimal mark.
func IsNumber(text string) bool {
	return normalizeNumber(text, '.') != "" || normalizeNumber(text, ',') != ""
}

// detectDecimalMark returns the only mark with which text is a number, or 0.
func detectDecimalMark(text string) byte {
	switch withPoint, withComma := normalizeNumber(text, '.'), normalizeNumber(text, ','); {
	case withPoint != "" && withComma == "":
		return '.'
	case withPoint == "" && withComma != "":
		return ','
	default:
		return 0
	}
}

// NumberConvention is what is known about the notation of a file's quantities.
type NumberConvention struct {
	// decimalMark is 0 while it is unknown. origin says, for error messages, what set it.
	decimalMark byte
	origin      string
	// hasGrouping is set once the other mark is known to group digits. A decimal point in
	// "24.5" does not show that: "24,950" may be from a source that writes decimal commas.
	hasGrouping  bool
	optionPrefix string
}

// ParseDecimalMark converts "point", "comma" or the empty string to an argument of NewNumberConvention.
func ParseDecimalMark(name string) (mark byte, isValid bool) {
	mark, isValid = map[string]byte{"": 0, "point": '.', "comma": ','}[name]
	return mark, isValid
}

// NewNumberConvention returns the convention with decimalMark, which is '.', ',' or 0 if the file must
// determine it. Users state the mark by appending "point" or "comma" to optionPrefix.
func NewNumberConvention(decimalMark byte, optionPrefix string) NumberConvention {
	return NumberConvention{decimalMark: decimalMark, origin: strings.TrimRight(optionPrefix, " ="), hasGrouping: decimalMark != 0, optionPrefix: optionPrefix}
}

func (c *NumberConvention) containsGroupMark(text string) bool {
	return strings.ContainsFunc(text, func(character rune) bool {
		return (character == '.' || character == ',') && character != rune(c.decimalMark)
	})
}

// ObserveNumber learns from text if it has only one reading.
func (c *NumberConvention) ObserveNumber(text string, rowNumber int) {
	if c.hasGrouping || !c.containsGroupMark(text) {
		return
	}
	mark := detectDecimalMark(text)
	if c.decimalMark == 0 && mark != 0 {
		c.decimalMark, c.origin = mark, fmt.Sprintf("%.64q in row %d", text, rowNumber)
	}
	if mark != 0 && mark == c.decimalMark && c.containsGroupMark(text) {
		c.hasGrouping = true
	}
}

// ParseNumber returns text without grouping and with a decimal point. Call ObserveNumber for the whole file first.
func (c *NumberConvention) ParseNumber(text string) (string, error) {
	if !c.hasGrouping && c.containsGroupMark(text) {
		withPoint, withComma := normalizeNumber(text, '.'), normalizeNumber(text, ',')
		if withPoint != "" && withComma != "" {
			return "", c.newAmbiguityError(text, withPoint, withComma)
		}
	}
	switch number := normalizeNumber(text, cmp.Or(c.decimalMark, '.')); {
	case number != "":
		return number, nil
	case detectDecimalMark(text) != 0:
		return "", fmt.Errorf("%.64q conflicts with the decimal mark %q of %s", text, c.decimalMark, c.origin)
	case scientificPattern.MatchString(text):
		return "", fmt.Errorf("%.64q is in scientific notation and may be rounded; format the column as a number", text)
	default:
		return "", fmt.Errorf("%.64q is not a positive number such as 24.95", text)
	}
}

func (c *NumberConvention) newAmbiguityError(text, withPoint, withComma string) error {
	if c.decimalMark == 0 {
		return fmt.Errorf("%.64q is ambiguous; pass %spoint for %s, or %scomma for %s", text, c.optionPrefix, withPoint, c.optionPrefix, withComma)
	}
	return fmt.Errorf("%.64q is ambiguous (%s or %s), because %s has the decimal mark %q; use one mark in all rows, or confirm it with %spoint or %[6]scomma",
		text, withPoint, withComma, c.origin, c.decimalMark, c.optionPrefix)
}
