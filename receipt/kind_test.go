package receipt_test

import (
	"testing"

	"github.com/tevora-clearing/tessera/receipt"
)

func TestNormalizeKind(t *testing.T) {
	for kind, expected := range map[string]string{
		"copper/A": "copper/A", "Copper/a": "copper/A", " COPPER / ａ\u200b\n": "copper/A", "Tin": "tin", "\x1b[1mtin/A": "\x1b[1mtin/A",
	} {
		if actual := receipt.NormalizeKind(kind); actual != expected {
			t.Errorf("NormalizeKind(%q) is %q, expected %q", kind, actual, expected)
		}
	}
}
