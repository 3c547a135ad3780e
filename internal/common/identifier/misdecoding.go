package identifier

import (
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// Decoding text with the wrong encoding replaces its non-ASCII characters and keeps the ASCII ones,
// whichever encodings are involved. These functions rely on that alone, and so need no decoder.

var (
	nonDigitPattern     = regexp.MustCompile(`[^0-9]+`)
	nonLetterPattern    = regexp.MustCompile(`[^A-Za-z?]+`)
	dependentRunPattern = regexp.MustCompile(`[?[:^ascii:]]+`)
)

// isEncodingDependent includes '?', which an encoder writes for a character that it lacks.
func isEncodingDependent(character rune) bool {
	return character > unicode.MaxASCII || character == '?'
}

// DependsOnEncoding reports whether a wrong encoding can change text, or may have changed it.
func DependsOnEncoding(text string) bool { return strings.ContainsFunc(text, isEncodingDependent) }

// ExtractDigits returns the ASCII digits of text, which all its misdecoded forms share.
func ExtractDigits(text string) string { return nonDigitPattern.ReplaceAllString(text, "") }

// extractLetters returns the ASCII letters of text in upper case, with one "?" for each run of encoding-dependent characters.
func extractLetters(text string) string {
	return strings.ToUpper(nonLetterPattern.ReplaceAllString(dependentRunPattern.ReplaceAllString(text, "?"), ""))
}

// MayBeMisdecodingOf reports whether text and other may be one identifier, read with two encodings.
func MayBeMisdecodingOf(text, other string) bool {
	if !DependsOnEncoding(text) || !DependsOnEncoding(other) || ExtractDigits(text) != ExtractDigits(other) || differWithinScript([]rune(text), []rune(other)) {
		return false
	}
	// A file in decomposed form has the base of an accented letter in ASCII.
	for _, pair := range [][2]string{{text, other}, {norm.NFD.String(text), other}, {text, norm.NFD.String(other)}} {
		if first, second := extractLetters(pair[0]), extractLetters(pair[1]); matchLetters(first, second) || matchLetters(second, first) {
			return true
		}
	}
	return false
}

// matchLetters compares two results of extractLetters. A "?" of misdecoded also matches one letter,
// because a double-byte encoding takes the ASCII letter after a run for the second byte of a character.
func matchLetters(misdecoded, original string) bool {
	isMatch, _ := regexp.MatchString("^"+strings.ReplaceAll(misdecoded, "?", ".?")+"$", strings.ReplaceAll(original, "?", "")) // The pattern is valid.
	return isMatch
}

// differWithinScript reports whether text and other differ only by single letters of one script, as the prefixes of two
// series do. A wrong encoding changes the length or the script, except among the code pages for Latin letters.
func differWithinScript(text, other []rune) bool {
	return slices.EqualFunc(text, other, func(first, second rune) bool {
		if first == second {
			return true
		}
		for _, script := range unicode.Scripts {
			if unicode.Is(script, first) {
				return script != unicode.Latin && script != unicode.Common && unicode.Is(script, second)
			}
		}
		return false
	})
}
