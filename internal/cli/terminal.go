package cli

import (
	"io"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/bidi"

	"github.com/tevora-clearing/tessera/internal/common/quote"
)

// leftToRightMark is invisible, and ends a right-to-left phrase.
const leftToRightMark = "\u200e"

// terminalWriter keeps users' text from controlling a terminal, whichever message embeds it. Each write must hold whole characters.
type terminalWriter struct{ output io.Writer }

func (w terminalWriter) Write(text []byte) (int, error) {
	_, err := io.WriteString(w.output, quote.EscapeControls(string(text)))
	return len(text), err
}

// hasRightToLeftLetter reports whether a terminal may move the numbers that follow text in front of it.
func hasRightToLeftLetter(text string) bool {
	return strings.ContainsFunc(text, func(character rune) bool {
		if character <= unicode.MaxASCII {
			return false
		}
		properties, _ := bidi.LookupRune(character)
		return properties.Class() == bidi.R || properties.Class() == bidi.AL
	})
}
