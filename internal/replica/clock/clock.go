// Package clock has the types in which a replica receives the time. It reads no clock.
package clock

import (
	"github.com/tevora-clearing/tessera/receipt"
)

// Instant is a point in time for timers.
type Instant = receipt.Timestamp

// Never is later than every other Instant.
const Never = receipt.Never
