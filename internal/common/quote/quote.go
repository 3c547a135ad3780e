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
	if !utf8.ValidString(text) || strings.ContainsFunc(text, isControl) {
		return strconv.QuoteToGraphic(text)
	}
	return `"` + text + `"`
}

// isControl reports whether character could control a terminal or reorder the text around it.
func isControl(character rune) bool {
	if character < unicode.MaxASCII {
		return character < ' '
	}
	return unicode.In(character, unicode.Cc, unicode.Bidi_Control)
}

// EscapeControls replaces each control character of text but the line feed and the tab, and each invalid byte, with a visible form.
func EscapeControls(text string) string {
	needsEscape := func(character rune) bool { return character != '\n' && character != '\t' && isControl(character) }
	text = strings.ToValidUTF8(text, string(utf8.RuneError))
	if !strings.ContainsFunc(text, needsEscape) {
		return text
	}
	var escaped strings.Builder
	for _, character := range text {
		if needsEscape(character) {
			escaped.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		} else {
			escaped.WriteRune(character)
		}
	}
	return escaped.String()
}
