// Package identifier normalizes identifiers that people type, so that spellings
// that read the same compare equal.
//
// Ledgers execute Fold, so its results are part of the execution rules and must not
// change with the Go or Unicode version. TestFoldResultsArePinned checks that.
package identifier

import (
	"strings"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
	"golang.org/x/text/unicode/rangetable"
)

// assignedCharacters is a fixed repertoire. Unicode keeps normalization and case
// folding stable only for characters that it has assigned.
var assignedCharacters = rangetable.Assigned("15.0.0")

// Clean returns text in Unicode form NFKC, without invisible characters or
// surrounding space, with one space for each run of white space and "-" for each dash.
func Clean(text string) string {
	if isVisibleASCII(text) {
		return text
	}
	// An invisible character can prevent composition, and NFKC can produce a dash.
	text = strings.Map(mapCharacter, norm.NFKC.String(strings.Map(mapCharacter, text)))
	return strings.Join(strings.Fields(text), " ")
}

// Fold is Clean without distinctions of letter case. ASCII letters become upper case,
// so that the usual spelling of a code, such as "W-1", is its own result.
func Fold(text string) string {
	if !isVisibleASCII(text) {
		text = norm.NFKC.String(cases.Fold().String(Clean(text)))
	}
	return strings.Map(func(character rune) rune {
		if character > unicode.MaxASCII {
			return character
		}
		return unicode.ToUpper(character)
	}, text)
}

func isVisibleASCII(text string) bool {
	return !strings.ContainsFunc(text, func(character rune) bool { return character <= ' ' || character > '~' })
}

// mapCharacter is a mapping for strings.Map, where -1 removes the character.
func mapCharacter(character rune) rune {
	switch {
	case !unicode.Is(assignedCharacters, character):
		return unicode.ReplacementChar
	case unicode.IsSpace(character):
		return ' '
	case unicode.Is(unicode.Dash, character):
		return '-'
	case unicode.In(character, unicode.Cc, unicode.Cf, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point):
		return -1
	}
	return character
}
