package receipt_test

import (
	"errors"
	"testing"

	"github.com/tevora-clearing/tessera/receipt"
)

func TestParseQuantity(t *testing.T) {
	for text, expected := range map[string]uint64{
		"25t": 25e9, " 24.95 Tonnes ": 2495e7, ".5KG": 5e5, "010g": 1e4, "1mg": 1, "625 troy ounces": 19_439_673,
		"18446744073709551615mg": 1<<64 - 1,
	} {
		if actual, err := receipt.ParseQuantity(text); err != nil || actual != expected {
			t.Errorf("ParseQuantity(%q) is %d with error %v, expected %d", text, actual, err, expected)
		}
	}
	for _, text := range []string{"", "25", "t", "0t", "-1t", "1,5t", "1e3g", "1.5mg", "1ozt", "1 ton", "1oz", "18446744073709551616mg"} {
		if actual, err := receipt.ParseQuantity(text); !errors.Is(err, receipt.ErrInvalidQuantity) {
			t.Errorf("ParseQuantity(%q) is %d with error %v, expected ErrInvalidQuantity", text, actual, err)
		}
	}
}

func FuzzParseQuantity(f *testing.F) {
	for _, seed := range []string{"100t", "1000.000000001t", "20.5kg", "999mg", "1.01g"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if milligrams, err := receipt.ParseQuantity(text); err == nil {
			if reparsed, _ := receipt.ParseQuantity(receipt.FormatQuantity(milligrams)); reparsed != milligrams {
				t.Fatalf("%d mg is formatted as %q", milligrams, receipt.FormatQuantity(milligrams))
			}
		}
	})
}
