package quote

import "testing"

func TestFormatText(t *testing.T) {
	for text, expected := range map[string]string{
		`lot "7" \ A`: `"lot "7" \ A"`,
		"上海\u3000倉庫":  "\"上海\u3000倉庫\"",
		"a\u200cb":    "\"a\u200cb\"",
		"a\x1b[2J":    `"a\x1b[2J"`,
		"a\u202eb":    `"a\u202eb"`,
		"a\xff":       `"a\xff"`,
	} {
		actual := FormatText(text)
		if actual != expected {
			t.Errorf("FormatText(%q) is %q, expected %q", text, actual, expected)
		}
	}
}
