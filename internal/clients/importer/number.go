package importer

import (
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

// parseNumber is normalizeNumber with errors. If decimalMark is 0, text must have
// the same value with both marks. markOrigin says what selected the mark.
func parseNumber(text string, decimalMark byte, markOrigin string) (string, error) {
	if decimalMark == 0 {
		withPoint, withComma := normalizeNumber(text, '.'), normalizeNumber(text, ',')
		if withPoint != withComma {
			return "", fmt.Errorf("%q is ambiguous; pass --decimal point for %s, or --decimal comma for %s", text, withPoint, withComma)
		}
		decimalMark = '.'
	}
	switch number := normalizeNumber(text, decimalMark); {
	case number != "":
		return number, nil
	case detectDecimalMark(text) != 0:
		return "", fmt.Errorf("%q conflicts with the decimal mark %q of %s", text, decimalMark, markOrigin)
	case scientificPattern.MatchString(text):
		return "", fmt.Errorf("%q is in scientific notation and may be rounded; format the column as a number", text)
	default:
		return "", fmt.Errorf("%q is not a positive number such as 24.95", text)
	}
}
