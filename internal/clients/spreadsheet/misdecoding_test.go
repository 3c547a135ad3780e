package spreadsheet

import "testing"

func TestMisdecodedIdentifiersDifferFromNordicOnes(t *testing.T) {
	for cell, expected := range map[string]bool{"LULEÅ–17": false, "TROMSØ–5": false, "JÄMSÄ—5": false, "Ø¯Ø¨ÙŠ-1": true, "MALMÃ–-1": true, "Å–ÃœGA": true} {
		if isMisdecodedUTF8(cell) != expected {
			t.Errorf("isMisdecodedUTF8(%q) is %t, expected %t", cell, !expected, expected)
		}
	}
}
