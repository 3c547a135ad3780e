package termsform

import (
	"fmt"
	"strings"
	"time"
)

// ParseStatementTime parses an RFC 3339 time from 1970 on.
func ParseStatementTime(text string) (time.Time, error) {
	// RFC 3339 allows lower case, and a space instead of the T, which 'date --rfc-3339' and databases print.
	canonical := strings.ToUpper(text)
	if len(canonical) > len(time.DateOnly) && canonical[len(time.DateOnly)] == ' ' {
		canonical = strings.Replace(canonical, " ", "T", 1)
	}
	parsed, err := time.Parse(time.RFC3339, canonical)
	if err != nil || parsed.Unix() < 0 {
		return time.Time{}, fmt.Errorf("time is %.64q, expected RFC 3339 with a time zone and from 1970 on, such as 2027-03-31T23:59:59Z", text)
	}
	return parsed, nil
}
