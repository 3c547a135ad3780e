package mempool

import (
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/receipt"
)

// byteBudget is a token bucket for each certificate. A charge may overdraw it.
type byteBudget struct {
	bytesPerSecond, burstBytes int
	// refilledAt is when each bucket will be full again.
	refilledAt map[receipt.PublicKey]clock.Instant
}

func newByteBudget(bytesPerSecond, burstBytes int) byteBudget {
	return byteBudget{bytesPerSecond, burstBytes, map[receipt.PublicKey]clock.Instant{}}
}

func (b byteBudget) computeRefillTime(byteCount int) time.Duration {
	return time.Duration(byteCount) * time.Second / time.Duration(b.bytesPerSecond)
}

func (b byteBudget) isExhausted(key receipt.PublicKey, now clock.Instant) bool {
	return b.refilledAt[key] >= now.Add(b.computeRefillTime(b.burstBytes))
}

func (b byteBudget) chargeBytes(key receipt.PublicKey, now clock.Instant, byteCount int) {
	b.refilledAt[key] = max(b.refilledAt[key], now).Add(b.computeRefillTime(byteCount))
}
