package termsform

import (
	"fmt"
	"time"
)

// ParseStatementTime parses an RFC 3339 time from 1970 on.
func ParseStatementTime(text string) (time.Time, error) {
	parsed, err := time.Parse(time.RFC3339, text)
	if err != nil || parsed.Unix() < 0 {
		return time.Time{}, fmt.Errorf("time is %.64q, expected RFC 3339 with a time zone and from 1970 on, such as 2027-03-31T23:59:59Z", text)
	}
	return parsed, nil
}
