package tracking

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	sourceLedger label.LedgerID = iota
	destinationLedger
	startTime = time.Hour
	lifetime  = 30 * time.Second
)

var errScripted = errors.New("scripted")

type sentEntry struct {
	replica uint8
	tag     uint64
	isWatch bool
}

// fakeHost runs a Machine in simulated time.
type fakeHost struct {
	*Machine
	disconnected, fullQueues ReplicaSet
	entries                  []sentEntry
	answerCount              int
	results                  []Result
}

func newFakeHost(t testing.TB, ledger label.LedgerID, disconnected ReplicaSet, orderCount uint64) *fakeHost {
	h := &fakeHost{disconnected: disconnected}
	h.Machine = NewMachine(h, ledger, testLinger, 1)
	h.SetTime(startTime)
	for tag := range orderCount {
		operation := &Operation{Destination: destinationLedger, Context: t.Context(), Encoded: []byte{1}, ExpiresAt: startTime + lifetime}
		h.AddOperation(tag, operation, label.NewSet(sourceLedger))
	}
	return h
}

func (h *fakeHost) IsDisconnected(replica uint8) bool { return h.disconnected.Contains(replica) }
func (h *fakeHost) CanSend(replica uint8) bool {
	return !(h.disconnected | h.fullQueues).Contains(replica)
}

func (h *fakeHost) SendEntry(replica uint8, entry api.RequestEntry, _ time.Duration) {
	_, isWatch := entry.(*api.Watch)
	h.entries = append(h.entries, sentEntry{replica, entry.(interface{ GetTag() uint64 }).GetTag(), isWatch})
}

func (h *fakeHost) EndOperation(_ *Operation, result Result, _ error) {
	h.results = append(h.results, result)
}

func (h *fakeHost) runFor(duration time.Duration, answer func(*Machine, sentEntry)) {
	for end := h.now + duration; h.now < end; h.now += h.Pacer.GetScanInterval() {
		h.Scan()
		for ; h.answerCount < len(h.entries); h.answerCount++ {
			answer(h.Machine, h.entries[h.answerCount])
		}
	}
}

func storeNothing(*Operation) error { return nil }

func ignoreEntry(*Machine, sentEntry)         {}
func acceptEntry(m *Machine, entry sentEntry) { m.HandleAccepted(entry.replica, entry.tag) }

func shedEntry(m *Machine, entry sentEntry) {
	m.HandleError(entry.replica, entry.tag, ErrorOverloaded, errScripted)
}

func TestBacklogDoesNotMultiplyLoad(t *testing.T) {
	const orderCount = 20_000
	for name, test := range map[string]struct {
		disconnected ReplicaSet
		answer       func(*Machine, sentEntry)
		duration     time.Duration
		// maxMessages is the limit on the mean number of messages per order.
		maxMessages      float64
		needsAnyFollower bool
	}{
		"slow destination":   {answer: acceptEntry, duration: 9 * time.Second, maxMessages: 1.2},
		"false acceptance":   {answer: acceptEntry, duration: 11 * time.Second, maxMessages: 2.2, needsAnyFollower: true},
		"silent ledger":      {answer: ignoreEntry, duration: 9 * time.Second, maxMessages: 1.2},
		"leader is down":     {disconnected: 1, answer: ignoreEntry, duration: 2 * time.Second, maxMessages: 1.2, needsAnyFollower: true},
		"all are overloaded": {answer: shedEntry, duration: 12 * time.Second, maxMessages: 13, needsAnyFollower: true},
	} {
		t.Run(name, func(t *testing.T) {
			host := newFakeHost(t, sourceLedger, test.disconnected, orderCount)
			host.runFor(test.duration, test.answer)
			reached := make([]ReplicaSet, orderCount)
			for _, entry := range host.entries {
				reached[entry.tag].Add(entry.replica)
			}
			for tag, replicas := range reached {
				if replicas == 0 || test.needsAnyFollower && replicas == 1 {
					t.Fatalf("order %d reached only replicas %04b", tag, replicas)
				}
			}
			mean := float64(len(host.entries)) / orderCount
			t.Logf("%.2f messages per order", mean)
			if mean > test.maxMessages {
				t.Errorf("expected at most %.2f", test.maxMessages)
			}
		})
	}
}

func TestShedOrderEndsOnlyWithProofOfExpiry(t *testing.T) {
	host := newFakeHost(t, sourceLedger, 0, 1)
	host.runFor(2*lifetime, shedEntry)
	if len(host.results) > 0 {
		t.Fatalf("results are %v after overload errors alone, expected none", host.results)
	}
	host.runFor(lifetime, func(m *Machine, entry sentEntry) {
		if !entry.isWatch {
			t.Errorf("replica %d got the request again after its deadline, expected a watch", entry.replica)
		}
		m.HandleNotFound(entry.replica, &api.NotFound{Tag: entry.tag, Covered: true})
	})
	if !slices.Equal(host.results, []Result{Shed}) {
		t.Errorf("results are %v, expected Shed", host.results)
	}
}

func expireEntry(m *Machine, entry sentEntry) {
	m.HandleNotFound(entry.replica, &api.NotFound{Tag: entry.tag, Covered: true})
}

func TestOnlyTheSourceProvesThatShedOrderHadNoEffect(t *testing.T) {
	for name, test := range map[string]struct {
		sources      label.Set
		sourceAnswer func(*Machine, sentEntry)
		expected     Result
	}{
		"source has no record": {label.NewSet(sourceLedger), expireEntry, Shed},
		"source has exported":  {label.NewSet(sourceLedger), acceptEntry, Expired},
		"source is down":       {label.NewSet(sourceLedger), ignoreEntry, Expired},
		"one of two sources":   {label.NewSet(sourceLedger, destinationLedger), ignoreEntry, Expired},
	} {
		source, destination := newFakeHost(t, sourceLedger, 0, 0), newFakeHost(t, destinationLedger, 0, 0)
		operation := &Operation{Destination: destinationLedger, Context: t.Context(), Encoded: []byte{1}, ExpiresAt: startTime + lifetime}
		for _, host := range []*fakeHost{source, destination} {
			host.AddOperation(0, operation, test.sources)
			host.runFor(lifetime, shedEntry)
		}
		destination.runFor(2*MaxBackoff, expireEntry)
		source.runFor(sourceProofTimeout, test.sourceAnswer)
		destination.runFor(sourceProofTimeout, expireEntry)
		results := slices.Concat(source.results, destination.results)
		if !slices.Equal(results, []Result{test.expected}) {
			t.Errorf("%s: results are %v, expected %v", name, results, test.expected)
		}
	}
}

func TestLastReplicaCanSupplyOutcomeThatOthersHaveLost(t *testing.T) {
	host := newFakeHost(t, destinationLedger, 0, 2)
	host.runFor(lastArchiveTimeout/2, func(m *Machine, entry sentEntry) {
		if entry.replica != 0 {
			m.HandleNotFound(entry.replica, &api.NotFound{Tag: entry.tag})
		}
	})
	host.HandleEvent(0, 0, receipt.OrderID{}, message.EventSettled, storeNothing)
	host.runFor(lastArchiveTimeout, ignoreEntry)
	if !slices.Equal(host.results, []Result{Saved, Pruned}) {
		t.Errorf("results are %v, expected the outcome of one order and Pruned for the other", host.results)
	}
}

func TestAllReplicasWatchOverdueOrderBeforeItsDeadline(t *testing.T) {
	const orderCount = 20_000
	host := newFakeHost(t, destinationLedger, 0, orderCount)
	host.runFor(lifetime-100*time.Millisecond, ignoreEntry)
	watchers := make([]ReplicaSet, orderCount)
	for _, entry := range host.entries {
		watchers[entry.tag].Add(entry.replica)
	}
	if slices.Min(watchers) != AllReplicas {
		t.Errorf("an order has only watchers %04b, expected all replicas", slices.Min(watchers))
	}
}

func (h *fakeHost) countVisits(duration time.Duration) (visitCount int) {
	for end := h.now + duration; h.now < end; h.now += h.Pacer.GetScanInterval() {
		h.scanTrackers(h.now, func(t *tracker) {
			visitCount++
			h.advanceTracker(t)
		})
	}
	return visitCount
}

// A scan holds the SDK's lock of the ledger, which a caller with orders for several ledgers needs too.
func TestOrderOfLedgerThatIsDownIsVisitedRarely(t *testing.T) {
	const maxVisitCount = 60
	host := newFakeHost(t, sourceLedger, AllReplicas, 1)
	visitCount := host.countVisits(30 * time.Second)
	if visitCount > maxVisitCount {
		t.Errorf("visitCount is %d, expected at most %d", visitCount, maxVisitCount)
	}
	host.disconnected.Remove(host.GetLeader())
	host.countVisits(1100 * time.Millisecond)
	if len(host.entries) == 0 {
		t.Error("the order was not sent after the leader had reconnected")
	}
}

func BenchmarkScansDuringOutage(b *testing.B) {
	host := newFakeHost(b, sourceLedger, AllReplicas, 100_000)
	host.countVisits(10 * time.Second)
	for b.Loop() {
		host.countVisits(time.Second)
	}
}

// A replaced leader can report its new view before the other replicas have entered it.
func TestViewIsRefreshedUntilASecondReplicaConfirmsIt(t *testing.T) {
	host := newFakeHost(t, sourceLedger, 0, 0)
	for responseIndex := range 2 {
		isUnconfirmed := host.LearnView(0, 1)
		if !isUnconfirmed {
			t.Fatalf("response %d with a higher view caused no refresh", responseIndex)
		}
	}
}

func TestOneReplicaCannotChooseLeader(t *testing.T) {
	host := newFakeHost(t, sourceLedger, 0, 0)
	for _, step := range []struct{ replica, view, expectedLeader uint8 }{{3, 103, 0}, {2, 1, 1}, {1, 2, 2}} {
		host.LearnView(step.replica, uint64(step.view))
		if host.GetLeader() != step.expectedLeader {
			t.Fatalf("after %+v the leader is %v", step, host.GetLeader())
		}
	}
}
