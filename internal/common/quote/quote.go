// Package quote embeds users' text in sentences that people read.
package quote

import (
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// FormatText returns text unchanged between quotation marks. It escapes only a
// text that could control a terminal or reorder the rest of the sentence.
func FormatText(text string) string {
	isControl := func(character rune) bool { return unicode.In(character, unicode.Cc, unicode.Bidi_Control) }
	if !utf8.ValidString(text) || strings.ContainsFunc(text, isControl) {
		return strconv.QuoteToGraphic(text)
	}
	return `"` + text + `"`
}
