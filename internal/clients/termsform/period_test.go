package termsform

import (
	"testing"
	"time"
)

func TestParsePeriod(t *testing.T) {
	for text, expected := range map[string]time.Duration{
		"90m": 90 * time.Minute, "30d": 720 * time.Hour, "": 0, "0d": 0, "-1h": 0, "1.5d": 0, "30": 0, "d": 0, "999999d": 0,
	} {
		if period, err := ParsePeriod(text); period != expected || (err != nil) != (expected == 0) {
			t.Errorf("ParsePeriod(%q) is %v with error %v, expected %v", text, period, err, expected)
		}
	}
}
