package termsform

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

const day = 24 * time.Hour

// ParsePeriod parses a positive duration such as "90m", or a whole number of days such as "30d".
func ParsePeriod(text string) (time.Duration, error) {
	period, err := time.ParseDuration(text)
	if number, hasDays := strings.CutSuffix(text, "d"); hasDays {
		var dayCount uint64
		dayCount, err = strconv.ParseUint(number, 10, 16)
		period = time.Duration(dayCount) * day
	}
	if err != nil || period <= 0 {
		return 0, fmt.Errorf("duration is %q, expected a positive one such as 90m, 12h or 30d", text)
	}
	return period, nil
}

// FormatPeriod is the inverse of ParsePeriod.
func FormatPeriod(period time.Duration) string {
	if period%day == 0 {
		return fmt.Sprintf("%dd", period/day)
	}
	return period.String()
}
