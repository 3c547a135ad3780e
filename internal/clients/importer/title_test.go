package importer

import "testing"

func TestNumberAloneDoesNotMakeTitleData(t *testing.T) {
	const table = header + "W1,tin,A,1,t,bob\n"
	for _, title := range []string{"Stock report,Antwerp,Page,1\n", "Warehouse:,Antwerp,Year:,2027,,\n"} {
		if _, err := parseText(title+table, Options{}); err != nil {
			t.Errorf("title %q: %v", title, err)
		}
	}
	for _, row := range []string{"AL-1,tin,A,25,,\n", "AL,tin,A,25,,bob\n", "AL,tin,A,25,ton,\n"} {
		requireRefusal(t, row+table, "row 1 has data")
	}
}
