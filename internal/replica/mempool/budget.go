package mempool

import (
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/receipt"
)

// sender identifies a certificate, a follower that forwards requests or, if it is zero, this replica.
type sender struct {
	certificate receipt.PublicKey
	isForwarded bool
	forwarder   uint8
}

func (a *arrival) getSender() sender {
	return sender{a.Session.Client().Key, a.isForwarded, a.forwarder}
}

// byteBudget is a token bucket for each sender. A charge may overdraw it.
type byteBudget struct {
	bytesPerSecond, burstBytes int
	// refilledAt is when each bucket will be full again.
	refilledAt map[sender]clock.Instant
}

func newByteBudget(bytesPerSecond, burstBytes int) byteBudget {
	return byteBudget{bytesPerSecond, burstBytes, map[sender]clock.Instant{}}
}

func (b byteBudget) computeRefillTime(byteCount int) time.Duration {
	return time.Duration(byteCount) * time.Second / time.Duration(b.bytesPerSecond)
}

func (b byteBudget) isExhausted(key sender, now clock.Instant) bool {
	return b.refilledAt[key] >= now.Add(b.computeRefillTime(b.burstBytes))
}

func (b byteBudget) chargeBytes(key sender, now clock.Instant, byteCount int) {
	b.refilledAt[key] = max(b.refilledAt[key], now).Add(b.computeRefillTime(byteCount))
}
