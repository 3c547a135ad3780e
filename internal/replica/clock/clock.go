// Package clock has the types in which a replica receives the time. It reads no clock.
//
// Timers use an Instant, which never steps. Block times and deadlines use a
// receipt.Timestamp from the wall clock, which an operator or NTP can set. The
// types differ so that the compiler rejects a comparison of the two.
package clock

import (
	"math"
	"time"

	"github.com/tevora-clearing/tessera/receipt"
)

// Instant is a value of one process's monotonic clock, in microseconds. It must
// not be stored or sent. The zero value is decades before Start, so a timer that was
// never set has expired.
type Instant int64

const (
	// Start is the first value of a monotonic clock.
	Start Instant = 1 << 50
	// Never is later than every other Instant.
	Never Instant = math.MaxInt64
)

// Add returns i + duration. i must not be Never.
func (i Instant) Add(duration time.Duration) Instant { return i + Instant(duration.Microseconds()) }

// Sub returns i - other, saturating near the limits of time.Duration.
func (i Instant) Sub(other Instant) time.Duration {
	const limit = Instant(math.MaxInt64 / time.Microsecond)
	return time.Duration(min(max(i-other, -limit), limit)) * time.Microsecond
}

// Reading holds the values of both clocks at one moment.
type Reading struct {
	Wall      receipt.Timestamp
	Monotonic Instant
}

// Add returns the reading after duration, if the wall clock does not step meanwhile.
func (r Reading) Add(duration time.Duration) Reading {
	return Reading{Wall: r.Wall.Add(duration), Monotonic: r.Monotonic.Add(duration)}
}

// ToInstant returns when the wall clock will show wallTime, if it does not step meanwhile.
func (r Reading) ToInstant(wallTime receipt.Timestamp) Instant {
	if wallTime == receipt.Never {
		return Never
	}
	return r.Monotonic.Add(wallTime.Sub(r.Wall))
}
