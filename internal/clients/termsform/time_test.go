package termsform

import (
	"testing"
	"time"
)

func TestParseStatementTime(t *testing.T) {
	expected := time.Date(2027, 3, 31, 21, 59, 59, 0, time.UTC)
	for text, isValid := range map[string]bool{
		"2027-03-31T21:59:59Z": true, "2027-03-31t21:59:59z": true, "2027-03-31 23:59:59+02:00": true,
		"2027-03-31": false, "2027-03-31 21:59:59": false, "2027-03-31T23:59:59 02:00": false, "1969-12-31T23:59:59Z": false,
	} {
		if parsed, err := ParseStatementTime(text); (err == nil) != isValid || isValid && !parsed.Equal(expected) {
			t.Errorf("%q gives %v and error %v, expected validity %v and %v", text, parsed, err, isValid, expected)
		}
	}
}
