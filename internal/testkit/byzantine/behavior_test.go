package byzantine

import (
	"errors"
	"testing"
)

func TestParseBehavior(t *testing.T) {
	for expected := Equivocate; expected <= AllBehaviors|Silent|Pad|Crawl|Decoy; expected++ {
		if parsed, err := ParseBehavior(expected.String()); parsed != expected || err != nil {
			t.Fatalf("ParseBehavior(%q) = %q, %v", expected, parsed, err)
		}
	}
	for _, text := range []string{"", "censor,", "honest"} {
		if _, err := ParseBehavior(text); !errors.Is(err, ErrUnknownBehavior) {
			t.Errorf("ParseBehavior(%q) returned %v, expected ErrUnknownBehavior", text, err)
		}
	}
}
