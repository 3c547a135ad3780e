package receipt

import "math"

// Never is later than every other Timestamp. It is the time of a timer that is not set.
const Never Timestamp = math.MaxInt64
