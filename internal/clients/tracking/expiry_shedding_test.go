package tracking

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/label"
)

func TestExpiriesShedOnlyOrdersOfTheirIssuer(t *testing.T) {
	const interval, lifetime = 5 * time.Millisecond, 5 * time.Second
	limiter := NewLimiter(1200 * time.Millisecond)
	blocked, healthy := Route{Ledgers: [roleCount]label.LedgerID{0, 1, 2}}, Route{Ledgers: [roleCount]label.LedgerID{0, 1, 3}}
	var waiting []Permit
	blockedShedCount := 0
	for now := time.Hour; now < time.Hour+3*lifetime; now += interval {
		if len(waiting) > 0 && now-waiting[0].admittedAt >= lifetime {
			limiter.ReleaseExpiredPermit(now, waiting[0])
			waiting = waiting[1:]
		}
		permit, _, isShed := limiter.AcquirePermit(now, blocked)
		if isShed {
			blockedShedCount++
		} else {
			waiting = append(waiting, permit)
		}
		permit, bottleneck, isShed := limiter.AcquirePermit(now, healthy)
		if isShed {
			t.Fatalf("an order of the healthy issuer was shed for ledger %d after %v", bottleneck, now-time.Hour)
		}
		limiter.ReleasePermit(now+interval, permit, true)
	}
	if blockedShedCount == 0 {
		t.Error("no order was shed on the route whose orders expire")
	}
}

func TestOrdersThatWaitForAnIssuerAreNoQueueAtOtherLedgers(t *testing.T) {
	// healthyLatency is enough to enforce the windows, but is within the permitted delay.
	const interval, healthyLatency, outageStart = 5 * time.Millisecond, 600 * time.Millisecond, time.Hour + 5*time.Second
	limiter := NewLimiter(1200 * time.Millisecond)
	blocked, healthy := Route{Ledgers: [roleCount]label.LedgerID{0, 1, 2}}, Route{Ledgers: [roleCount]label.LedgerID{0, 1, 3}}
	var settling []Permit
	for now := time.Hour; now < outageStart+20*time.Second; now += interval {
		for ; len(settling) > 0 && now-settling[0].admittedAt >= healthyLatency; settling = settling[1:] {
			limiter.ReleasePermit(now, settling[0], true)
		}
		if permit, _, isShed := limiter.AcquirePermit(now, blocked); !isShed && now < outageStart {
			settling = append(settling, permit)
		}
		permit, bottleneck, isShed := limiter.AcquirePermit(now, healthy)
		if isShed {
			t.Fatalf("an order of the healthy issuer was shed for ledger %d, %v after the start of the outage", bottleneck, now-outageStart)
		}
		settling = append(settling, permit)
	}
}
