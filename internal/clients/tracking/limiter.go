package tracking

import (
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/label"
)

// Route names the queues that an order passes.
type Route struct {
	// Ledgers are the source, the destination and the issuer.
	Ledgers [roleCount]label.LedgerID
	// group is not 0 if the order has several sources or issuers. It then replaces the issuer.
	group uint8
	// IsLarge orders wait in queues of their own at the source.
	IsLarge bool
	// Lifetime is the time left until the order's deadline, or 0 if that is unknown.
	Lifetime time.Duration
}

const (
	issuerRole = 2
	roleCount  = 3
	// groupCount is a prime that leaves few sets of ledgers in one group.
	groupCount = 251
)

// SetGroup takes the sources and issuers of an order that has several of either. Any of them can be down,
// so its wait must not count as a queue at the first issuer.
func (r *Route) SetGroup(ledgers label.Set) {
	hash := 0
	for ledger := range ledgers.All() {
		hash = (41*hash + int(ledger) + 1) % groupCount
	}
	r.group = uint8(hash + 1)
}

func (r *Route) getWindowIndex(role int) int {
	if role == issuerRole && r.group != 0 {
		return label.MaxLedgers + int(r.group) - 1
	}
	return int(r.Ledgers[role])
}

// Limiter sheds a client's new orders before they are sent, so that the unfinished ones do
// not queue for longer than a given delay. It relies only on the client's own measurements,
// which cover every ledger on the route and which no replica's claim can change. It is safe
// for concurrent use.
type Limiter struct {
	mutex  sync.Mutex
	limits delayLimits
	// small and large are by Route.getWindowIndex and role.
	small, large [label.MaxLedgers + groupCount]*[roleCount]window
}

// NewLimiter returns a Limiter that tolerates maxQueueDelay beyond the latency without load.
func NewLimiter(maxQueueDelay time.Duration) *Limiter {
	return &Limiter{limits: delayLimits{maxQueueDelay: maxQueueDelay}}
}

// SetRoundTrip sets the longest round trip to any ledger. An order can take two without any queue.
func (l *Limiter) SetRoundTrip(roundTrip time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.limits.minBaseLatency = min(2*roundTrip, maxLatencySample/2)
}

// Permit is an admitted order. The zero value is none.
type Permit struct {
	admittedAt  time.Duration
	route       Route
	isEvaluated [roleCount]bool
	sequences   [roleCount]uint64
}

func (l *Limiter) getWindows(route Route) (windows [roleCount]*window) {
	byLedger, minSize := &l.small, minWindowSize
	if route.IsLarge {
		byLedger, minSize = &l.large, minLargeWindowSize
	}
	for role := range roleCount {
		index := route.getWindowIndex(role)
		if byLedger[index] == nil {
			byLedger[index] = new([roleCount]window)
		}
		windows[role] = &byLedger[index][role]
		windows[role].limits, windows[role].minSize = &l.limits, minSize
	}
	return windows
}

// CheckRoute reports whether an order on route is shed now, and for which ledger.
func (l *Limiter) CheckRoute(now time.Duration, route Route) (bottleneck label.LedgerID, isShed bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.checkWindows(now, route)
}

func (l *Limiter) checkWindows(now time.Duration, route Route) (bottleneck label.LedgerID, isShed bool) {
	windows := l.getWindows(route)
	var full *window
	for role, w := range windows {
		w.advanceSlots(now)
		if w.isFull(now) || w.isFullForLifetime(now, route.Lifetime) {
			bottleneck, full = route.Ledgers[role], w
		}
	}
	for _, w := range windows {
		if full != nil && !w.isAheadOf(full) { // Another ledger's outage must not make w yield.
			w.period.shedCount++
		}
	}
	return bottleneck, full != nil
}

// AcquirePermit is CheckRoute, and counts an order that is not shed until ReleasePermit.
func (l *Limiter) AcquirePermit(now time.Duration, route Route) (permit Permit, bottleneck label.LedgerID, isShed bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	bottleneck, isShed = l.checkWindows(now, route)
	if isShed {
		return Permit{}, bottleneck, true
	}
	permit = Permit{admittedAt: now, route: route}
	windows := l.getWindows(route)
	for role, w := range windows {
		if w.unfinishedCount == 0 {
			w.progressAt = now
		}
		w.adjustCounts(&route, &windows, now, 1)
		w.lastSequence++
		permit.isEvaluated[role], permit.sequences[role] = w.isEvaluated(), w.lastSequence
	}
	return permit, 0, false
}

// ReleasePermit ends an order. Only one with a certified outcome counts as throughput.
func (l *Limiter) ReleasePermit(now time.Duration, permit Permit, hasOutcome bool) {
	l.releasePermit(now, permit, hasOutcome, false)
}

// ReleaseExpiredPermit ends an order whose certified refusal may follow a wait for its issuer. Only the issuer's window
// measures it: that suffices to shed its route in an overload, and an outage sheds no other issuer's orders.
func (l *Limiter) ReleaseExpiredPermit(now time.Duration, permit Permit) {
	l.releasePermit(now, permit, true, true)
}

func (l *Limiter) releasePermit(now time.Duration, permit Permit, hasOutcome, isExpired bool) {
	if permit.admittedAt == 0 {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	windows := l.getWindows(permit.route)
	if hasOutcome {
		windows[issuerRole].recordLifetimeUse(now, now-permit.admittedAt, permit.route.Lifetime)
	}
	for role, w := range windows {
		w.adjustCounts(&permit.route, &windows, permit.admittedAt, -1)
		if hasOutcome && !isExpired {
			w.progressAt = now
		}
		if hasOutcome && (!isExpired || role == issuerRole) {
			w.recordOutcome(now, now-permit.admittedAt, permit.isEvaluated[role])
			w.lastFinishedSequence = max(w.lastFinishedSequence, permit.sequences[role])
		}
	}
}
