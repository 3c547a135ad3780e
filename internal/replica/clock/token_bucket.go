package clock

import "time"

// TokenBucket is a rate limit, stored as the instant at which the rate allows all work that was
// charged so far. The zero value is full. Work is charged afterwards, so one item can exceed the burst.
type TokenBucket Instant

// IsAvailable reports whether more work may start at now.
func (b TokenBucket) IsAvailable(now Instant) bool { return Instant(b) <= now }

// ChargeWork returns b after work that takes cost at the allowed rate. At most burst of unused time accumulates.
func (b TokenBucket) ChargeWork(now Instant, cost, burst time.Duration) TokenBucket {
	return TokenBucket(max(Instant(b), now.Add(-burst)).Add(cost))
}
