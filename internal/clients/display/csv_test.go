package display

import "testing"

func TestEscapeCell(t *testing.T) {
	for text, expected := range map[string]string{
		"copper/A": "copper/A", "00ab": "00ab", "": "", "=1+1": "'=1+1", " @SUM(A1)": "' @SUM(A1)", "0012": "'0012", "12e34567": "'12e34567",
	} {
		if actual := EscapeCell(text); actual != expected {
			t.Errorf("EscapeCell(%q) is %q, expected %q", text, actual, expected)
		}
	}
}
