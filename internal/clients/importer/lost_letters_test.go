package importer

import "testing"

func TestWarrantNumbersWithLostLettersAreRefused(t *testing.T) {
	for _, number := range []string{"GDA?SK-17", "??-0042"} {
		requireRefusal(t, buildFile(columnWarrant, number), "wrong encoding")
		if _, err := parseText(buildFile(columnWarrant, number), Options{LiteralNumbers: true}); err != nil {
			t.Errorf("%q is refused with LiteralNumbers: %v", number, err)
		}
	}
	if _, err := parseText(buildFile(columnWarrant, "GDAŃSK-17", "沪铜-0042", "MALMÖ-3", "SÃO-1", "Nº 7", "MALMÖ–4", "CAFÉ\u00a05"), Options{}); err != nil {
		t.Errorf("intact numbers are refused: %v", err)
	}
}
