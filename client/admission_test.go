package client

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/clients/tracking"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestExpiringBasketsDoNotShedOrdersOfTheirFirstInput(t *testing.T) {
	const interval, lifetime = 5 * time.Millisecond, 5 * time.Second
	network := startFakeNetwork(t)
	buildRoute := func(states ...receipt.State) tracking.Route {
		request, err := network.client.BuildTransfer(states, destinationLedger, receipt.PublicKey{3}, Options{})
		requireNoError(t, err)
		route, _ := request.getLimiterRoute()
		return route
	}
	first, ofThirdLedger := network.newView(receipt.ID{1}, 0, sourceLedger).State, network.newView(receipt.ID{2}, 0, sourceLedger).State
	ofThirdLedger.Backing[0].Issuer = thirdLedger
	for role, second := range map[string]receipt.State{"issuer": ofThirdLedger, "source": network.newView(receipt.ID{2}, 1, thirdLedger).State} {
		limiter, healthy, blocked := tracking.NewLimiter(1200*time.Millisecond), buildRoute(first), buildRoute(first, second)
		var waiting []tracking.Permit
		shedCount := 0
		for now := time.Hour; now < time.Hour+3*lifetime; now += interval {
			if now >= time.Hour+lifetime {
				limiter.ReleaseExpiredPermit(now, waiting[0])
				waiting = waiting[1:]
			}
			permit, _, _ := limiter.AcquirePermit(now, blocked)
			waiting = append(waiting, permit)
			permit, _, isShed := limiter.AcquirePermit(now, healthy)
			if isShed {
				shedCount++
			}
			limiter.ReleasePermit(now+interval, permit, true)
		}
		if shedCount > 0 {
			t.Errorf("shedCount is %d while the second input's %s is down, expected 0", shedCount, role)
		}
	}
}
