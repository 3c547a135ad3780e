package tracking

import (
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/label"
)

const (
	testQueueDelay = 1200 * time.Millisecond
	modelStep      = 10 * time.Millisecond
	modelBlockTime = 100 * time.Millisecond
	// modelCapacity is in orders per second.
	modelCapacity = 5000
)

// flow is an open-loop stream of orders of one client on one route.
type flow struct {
	limiter    *Limiter
	route      Route
	rate       int
	start, end time.Duration
	// skipsQueue orders avoid the bottleneck, and isStuck ones never end.
	skipsQueue, isStuck bool
	// retryRate bounds the attempts per second with which shed orders are repeated.
	retryRate int

	shedCount, retryCount int
	lastShedAt            time.Duration
	latencies             []time.Duration
}

func (f *flow) getP99() time.Duration {
	slices.Sort(f.latencies)
	return f.latencies[len(f.latencies)*99/100]
}

type modelOrder struct {
	*flow
	permit Permit
}

// bottleneck is a FIFO queue that serves modelCapacity in blocks, followed by a fixed latency.
type bottleneck struct{ latency, stallStart, stallEnd time.Duration }

func (b bottleneck) runFlows(flows ...*flow) {
	var queue []modelOrder
	finishing := map[time.Duration][]modelOrder{}
	for now := time.Duration(0); now < 80*time.Second; now += modelStep {
		var served []modelOrder
		for _, f := range flows {
			retryCount := min(f.shedCount-f.retryCount, f.retryRate/int(time.Second/modelStep))
			f.retryCount += retryCount
			for count := 0; now >= f.start && now < f.end && count < retryCount+f.rate/int(time.Second/modelStep); count++ {
				permit, _, isShed := f.limiter.AcquirePermit(startTime+now, f.route)
				switch {
				case isShed:
					f.shedCount++
					f.lastShedAt = now
				case f.skipsQueue:
					served = append(served, modelOrder{f, permit})
				case !f.isStuck:
					queue = append(queue, modelOrder{f, permit})
				}
			}
		}
		if now%modelBlockTime == 0 && (now < b.stallStart || now >= b.stallEnd) {
			count := min(len(queue), modelCapacity/int(time.Second/modelBlockTime))
			served, queue = append(served, queue[:count]...), queue[count:]
		}
		finishing[now+b.latency] = served
		for _, order := range finishing[now] {
			order.limiter.ReleasePermit(startTime+now, order.permit, true)
			order.latencies = append(order.latencies, startTime+now-order.permit.admittedAt)
		}
		delete(finishing, now)
	}
}

func TestOverloadKeepsGoodputAndLatencyInEachRole(t *testing.T) {
	for role := range roleCount {
		limiter := NewLimiter(testQueueDelay)
		// The heavy flows have only ledger 0 in common.
		var heavy []*flow
		for other := label.LedgerID(1); other <= 30; other++ {
			f := &flow{limiter: limiter, route: Route{Ledgers: [...]label.LedgerID{other, other, other}}, rate: modelCapacity / 10, start: 2 * time.Second, end: time.Minute}
			f.route.Ledgers[role] = 0
			heavy = append(heavy, f)
		}
		unrelated := &flow{limiter: limiter, route: Route{Ledgers: [...]label.LedgerID{1, 1, 1}}, rate: modelCapacity, end: time.Minute, skipsQueue: true}
		otherClient := &flow{limiter: NewLimiter(testQueueDelay), rate: modelCapacity / 5, start: 6 * time.Second, end: time.Minute}
		// The queue reaches its limit once, before the heavy client yields.
		onset := &flow{limiter: otherClient.limiter, rate: otherClient.rate, end: otherClient.start}
		later := &flow{limiter: limiter, route: heavy[0].route, rate: modelCapacity / 2, start: 62 * time.Second, end: 70 * time.Second}
		bottleneck{latency: modelBlockTime}.runFlows(append(heavy, unrelated, onset, otherClient, later)...)
		all := &flow{latencies: slices.Concat(onset.latencies, otherClient.latencies)}
		for _, f := range heavy {
			all.latencies = append(all.latencies, f.latencies...)
		}
		t.Logf("role %d: %d outcomes, p99 %v", role, len(all.latencies), all.getP99())
		if len(all.latencies) < modelCapacity*60*95/100 || all.getP99() > 2*time.Second || later.getP99() > 2*modelBlockTime {
			t.Errorf("role %d: p99 is %v after the overload; expected 95%% of the capacity, at most 2s during it and no queue after it", role, later.getP99())
		}
		if unrelated.shedCount+otherClient.shedCount+later.shedCount > 0 {
			t.Errorf("role %d: shed %d unrelated orders, %d of another client and %d later ones, expected none",
				role, unrelated.shedCount, otherClient.shedCount, later.shedCount)
		}
	}
}

func TestYieldingKeepsGoodputAtLatencyThatLoadDoesNotCause(t *testing.T) {
	for latency := 500 * time.Millisecond; latency <= testQueueDelay*3/4; latency += modelBlockTime {
		heavy := &flow{limiter: NewLimiter(testQueueDelay), rate: 3 * modelCapacity, end: time.Minute}
		bottleneck{latency: latency}.runFlows(heavy)
		t.Logf("latency %v: %d outcomes, p99 %v", latency, len(heavy.latencies), heavy.getP99())
		if len(heavy.latencies) < modelCapacity*60*90/100 {
			t.Errorf("latency %v: expected 90%% of the capacity", latency)
		}
	}
}

// At half of the capacity, a client without a limiter drains the backlog in the duration of the outage.
func TestRetriedBacklogDrainsAfterOutage(t *testing.T) {
	checkDrainAfterOutage(t, modelBlockTime, 13*time.Second)
	checkDrainAfterOutage(t, 700*time.Millisecond, 15*time.Second)
}

func TestLongLatencyDoesNotProlongTheDrain(t *testing.T) {
	checkDrainAfterOutage(t, 700*time.Millisecond, 13*time.Second)
}

func checkDrainAfterOutage(t *testing.T, latency, maxDrainDuration time.Duration) {
	t.Helper()
	const outageStart, outageDuration = 5 * time.Second, 10 * time.Second
	load := &flow{limiter: NewLimiter(testQueueDelay), rate: modelCapacity / 2, retryRate: 3 * modelCapacity, end: time.Minute}
	bottleneck{latency: latency, stallStart: outageStart, stallEnd: outageStart + outageDuration}.runFlows(load)
	drainDuration := load.lastShedAt - outageStart - outageDuration
	t.Logf("latency %v: drainDuration is %v", latency, drainDuration)
	if load.shedCount == 0 || drainDuration > maxDrainDuration {
		t.Errorf("latency %v: drainDuration is %v with shedCount %d, expected shedding for at most %v", latency, drainDuration, load.shedCount, maxDrainDuration)
	}
}

func TestWindowStaysEnforcedWhileItShedsMostOrders(t *testing.T) {
	heavy := &flow{limiter: NewLimiter(testQueueDelay), rate: 3 * modelCapacity, end: time.Minute}
	bottleneck{latency: 900 * time.Millisecond}.runFlows(heavy)
	if heavy.getP99() > 3300*time.Millisecond {
		t.Errorf("p99 is %v including the start of the burst, expected at most 3.3s", heavy.getP99())
	}
}

func TestOneIneffectivePeriodKeepsLatencyFloor(t *testing.T) {
	w := &window{limits: &delayLimits{maxQueueDelay: testQueueDelay}}
	for index, latency := range []time.Duration{2 * testQueueDelay, modelBlockTime, 2 * testQueueDelay, 2 * testQueueDelay} {
		w.evaluateShedding(time.Duration(index+1)*evaluationPeriod, latency)
		if (w.latencyFloor > 0) != (index == 3) {
			t.Errorf("latencyFloor is %v after period %d, expected one only after two successive ineffective periods", w.latencyFloor, index)
		}
	}
}

func TestBacklogAtStartIsNotTakenForBaseLatency(t *testing.T) {
	limiter := NewLimiter(testQueueDelay)
	early := &flow{limiter: limiter, rate: 3 * modelCapacity, end: 30 * time.Second}
	late := &flow{limiter: limiter, rate: early.rate, start: early.end, end: time.Minute}
	bottleneck{latency: modelBlockTime, stallEnd: 5 * time.Second}.runFlows(early, late)
	if len(late.latencies) < modelCapacity*27 || late.getP99() > 2*time.Second {
		t.Errorf("%d orders have outcomes, expected 90%% of the capacity with a p99 of at most 2s", len(late.latencies))
	}
}

func TestSustainableLoadIsNotShed(t *testing.T) {
	for name, test := range map[string]struct {
		bottleneck
		roundTrip time.Duration
		stuckRate int
	}{
		"near the capacity":                {bottleneck: bottleneck{latency: 300 * time.Millisecond}},
		"slow link":                        {bottleneck: bottleneck{latency: 2200 * time.Millisecond}, roundTrip: time.Second},
		"stalled leader":                   {bottleneck: bottleneck{latency: modelBlockTime, stallStart: 10 * time.Second, stallEnd: 10500 * time.Millisecond}},
		"issuer is down on a busy machine": {bottleneck: bottleneck{latency: 450 * time.Millisecond}, stuckRate: modelCapacity / 10},
		"issuer is down":                   {bottleneck: bottleneck{latency: modelBlockTime}, stuckRate: modelCapacity},
	} {
		limiter := NewLimiter(testQueueDelay)
		limiter.SetRoundTrip(test.roundTrip)
		load := &flow{limiter: limiter, rate: modelCapacity * 9 / 10, end: 20 * time.Second}
		stuck := &flow{limiter: limiter, route: Route{Ledgers: [...]label.LedgerID{0, 0, 1}}, rate: test.stuckRate, end: load.end, isStuck: true}
		test.runFlows(load, stuck)
		if load.shedCount > 0 {
			t.Errorf("%s: shedCount is %d, expected 0", name, load.shedCount)
		}
	}
}

func TestWindowLearnsLatencyThatLoadDoesNotCause(t *testing.T) {
	limiter := NewLimiter(testQueueDelay)
	early := &flow{limiter: limiter, rate: modelCapacity / 2, end: 20 * time.Second}
	late := &flow{limiter: limiter, rate: early.rate, start: early.end, end: 70 * time.Second}
	permit, _, _ := limiter.AcquirePermit(startTime-time.Second, Route{})
	limiter.ReleasePermit(startTime-time.Second+modelBlockTime, permit, true)
	bottleneck{latency: 2 * time.Second}.runFlows(early, late)
	if late.shedCount > 0 {
		t.Errorf("%d orders were shed at first and %d later, expected none later", early.shedCount, late.shedCount)
	}
}
