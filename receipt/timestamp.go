package receipt

import (
	"math"
	"time"
)

// Timestamp is a time in Unix microseconds.
type Timestamp int64

// Never is later than every other Timestamp. It is the time of a timer that is not set.
const Never Timestamp = math.MaxInt64

// NewTimestamp converts value to a Timestamp.
func NewTimestamp(value time.Time) Timestamp { return Timestamp(value.UnixMicro()) }

// Time converts t to a time in UTC.
func (t Timestamp) Time() time.Time { return time.UnixMicro(int64(t)).UTC() }

// Add returns t + duration.
func (t Timestamp) Add(duration time.Duration) Timestamp {
	return t + Timestamp(duration.Microseconds())
}

// Sub returns t - other, saturating at the limits of time.Duration.
func (t Timestamp) Sub(other Timestamp) time.Duration { return t.Time().Sub(other.Time()) }

// String returns t in RFC 3339 format.
func (t Timestamp) String() string { return t.Time().Format(time.RFC3339Nano) }
