package identifier

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"unicode"
)

func TestFoldJoinsOnlyEquivalentSpellings(t *testing.T) {
	for expected, spellings := range map[string][]string{
		"W-1":   {"W-1", "w-1", "W-1 ", "\tW-1\n", "W\u200b-1", "\ufeffW-1\u00a0", "Ｗ－１", "W\u20131", "W\u20111", "W\u00ad-1\ufe0f", "W-1\x00"},
		"W 1":   {"w  1", "W\u00a01", "W \u200b 1"},
		"Gö-SS": {"GÖ-ß", "go\u200d\u0308-ss"},
		"W-01":  {"w-01"},
		"W1":    {"w1"},
		"":      {" ", "\u200b"},
	} {
		for _, spelling := range spellings {
			if actual := Fold(spelling); actual != expected {
				t.Errorf("Fold(%+q) is %+q, expected %+q", spelling, actual, expected)
			}
		}
	}
}

// If this fails after an update of Go or x/text, change Fold until it gives the old
// results. Otherwise replicas of different builds diverge.
func TestFoldResultsArePinned(t *testing.T) {
	results := sha256.New()
	for character := range unicode.MaxRune + 1 {
		if unicode.Is(assignedCharacters, character) && !unicode.Is(unicode.Co, character) {
			fmt.Fprintln(results, Fold("a"+string(character)+"b"))
		}
	}
	const expected = "44b0c6df93ed72cb84714db3f961c5d5a67702d03c95fc06f4dd9c1055dca1c4"
	if actual := fmt.Sprintf("%x", results.Sum(nil)); actual != expected {
		t.Fatalf("digest of the results is %s, expected %s", actual, expected)
	}
}
