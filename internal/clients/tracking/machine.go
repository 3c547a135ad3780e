// Package tracking decides where and when a client sends a request, and which answers
// end it. It has no clock, goroutine or socket, so the SDK and the simulator run the
// same code. Times are monotonic, and time 0 must be long ago.
package tracking

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// With more than maxFullScanCount trackers, a scan skips those without a due
// timeout, and so notices their canceled contexts up to a silence timeout late.
const maxFullScanCount = 32

const maxTime = time.Duration(math.MaxInt64)

// Host connects a Machine to the replicas of its ledger, which it names by index.
// No method calls back into the Machine.
type Host interface {
	// IsDisconnected reports whether the last connection to replica has failed.
	IsDisconnected(replica uint8) bool
	// CanSend reports whether replica is connected and its queue has room.
	CanSend(replica uint8) bool
	// SendEntry copies entry into a batch that leaves within linger of the previous one.
	SendEntry(replica uint8, entry api.RequestEntry, linger time.Duration)
	// EndOperation is called once for each operation. cause is the last error, or nil.
	EndOperation(operation *Operation, result Result, cause error)
}

// Machine tracks the operations of one client at one ledger. It is not safe for concurrent use.
type Machine struct {
	Pacer Pacer
	// IsLedgerDown makes the next scans apply each Operation.CancelsOnOutage.
	IsLedgerDown bool

	host     Host
	ledger   label.LedgerID
	random   *rand.Rand
	now      time.Duration
	trackers trackerTable
	replicas [proof.ReplicaCount]replicaState
	view     uint64
	// suspect is the replica that was last slow or wrong, at suspectedAt. It is asked last.
	suspect     uint8
	suspectedAt time.Duration
	sample      watcherSample
	readers     readerState
	// faulty and retired are the arguments of SetExcludedLedgers.
	faulty, retired label.Set
	// submitEntry and watchEntry are the scratch space of sendTracker.
	submitEntry    api.Submit
	watchEntry     api.Watch
	encodedIssuers []byte
}

type replicaState struct {
	view      uint64        // as claimed by the replica
	decidedAt time.Duration // when the replica last reported a decision
	// respondedAt is the time of its last response of any kind.
	respondedAt time.Duration
	// hasWatches is set if it was sent a watch since moveWatches last ran for it.
	hasWatches bool
	// latestAcceptedStart is the start time of the last request that the replica accepted.
	latestAcceptedStart time.Duration
}

// NewMachine returns a Machine without operations. seed selects the jitter of its retries.
func NewMachine(host Host, ledger label.LedgerID, minLinger time.Duration, seed uint64) *Machine {
	return &Machine{
		Pacer: Pacer{minLinger: minLinger}, suspect: proof.ReplicaCount - 1, host: host, ledger: ledger,
		random: rand.New(rand.NewPCG(seed, 0)), trackers: trackerTable{pages: map[uint64]*trackerPage{}},
	}
}

// SetTime sets the time of the following calls.
func (m *Machine) SetTime(now time.Duration) { m.now = now }

// Len returns the number of tracked operations. Scan is due until it is 0.
func (m *Machine) Len() int { return m.trackers.count }

// AddOperation submits or watches operation under tag, which the host must not reuse.
// Call it on the Machine of its Destination and of each of sources.
func (m *Machine) AddOperation(tag uint64, operation *Operation, sources label.Set) {
	hasOneSource := sources.Len() == 1
	m.addTracker(tracker{
		Operation: operation, tag: tag,
		isDecider: m.ledger == operation.Destination, isOnlySource: hasOneSource && sources.Contains(m.ledger),
		isWatch:      operation.Encoded == nil || !sources.Contains(m.ledger),
		awaitsSource: hasOneSource && !sources.Contains(m.ledger) && m.now >= operation.ExpiresAt,
	})
}

// AddRegistration watches this issuer's registration of operation under tag. Call it on the
// Machine of each of Operation.ListAwaitedIssuers, also if that has the operation as a source.
func (m *Machine) AddRegistration(tag uint64, operation *Operation) {
	m.addTracker(tracker{Operation: operation, tag: tag, isRegistration: true, isWatch: true})
}

func (m *Machine) addTracker(added tracker) {
	added.addedAt, added.startedAt = m.now, m.now
	t := m.trackers.insertTracker(added)
	m.Pacer.addRetryBudget(retryBudgetPerRequest)
	m.advanceTracker(t)
	if t.sent != 0 && !t.isBroadcast {
		t.idleUntil = m.now + m.Pacer.getSilenceTimeout(t.isWatch)
		if t.isWatch && t.needsEvent() {
			m.maybeSampleWatch(t)
		}
	}
}

// Scan handles the timeouts and canceled contexts. Call it after each Pacer.GetScanInterval.
func (m *Machine) Scan() {
	m.Pacer.addRetryBudget(retryBudgetPerScan)
	dueTime := m.now
	if m.trackers.count <= maxFullScanCount {
		dueTime = maxTime
	}
	m.scanTrackers(dueTime, m.advanceTracker)
}

func (m *Machine) scanTrackers(dueTime time.Duration, visit func(*tracker)) {
	m.trackers.scanTrackers(dueTime, visit, m.discardTracker)
}

// FailOperations ends every operation with Failed.
func (m *Machine) FailOperations(cause error) {
	m.scanTrackers(maxTime, func(t *tracker) {
		t.lastError = cause
		m.endTracker(t, Failed)
	})
}

// HandleDisconnect advances every operation as if nothing had been sent to replica.
func (m *Machine) HandleDisconnect(replica uint8) {
	m.scanTrackers(maxTime, func(t *tracker) {
		if t.sent.Contains(replica) {
			t.sent.Remove(replica)
			m.advanceTracker(t)
		}
	})
}

// LearnView takes the view of each response batch, and adopts the highest that an honest replica must have reached.
// It reports whether view is higher still, in which case the host should get the other replicas' views.
func (m *Machine) LearnView(replica uint8, view uint64) (isUnconfirmed bool) {
	m.replicas[replica].respondedAt = m.now
	if view != m.replicas[replica].view {
		m.replicas[replica].view = view
		var views [proof.ReplicaCount]uint64
		for index := range views {
			views[index] = m.replicas[index].view
		}
		slices.Sort(views[:])
		m.enterView(views[proof.ReplicaCount-1-proof.MaxFaultyReplicas])
	}
	m.maybeMoveWatches()
	return view > m.view
}

// enterView sends a new leader the requests that its predecessor has not accepted. They
// need no retry budget, because an honest replica has confirmed the view.
func (m *Machine) enterView(view uint64) {
	previous := m.GetLeader()
	m.view = view
	leader := m.GetLeader()
	if leader == previous {
		return
	}
	m.SuspectReplica(previous)
	m.scanTrackers(maxTime, func(t *tracker) {
		if !t.isWatch && t.accepted == 0 && t.sent.Contains(previous) && !t.sent.Contains(leader) {
			t.startedAt = m.now
			m.sendTracker(t, leader)
		}
	})
}

// GetLeader returns the replica that gets a request first.
func (m *Machine) GetLeader() uint8 { return proof.LeaderIndex(m.view) }

// SuspectReplica makes replica the last choice of watches, queries and reads, unless the previous suspect has been
// silent since its own suspicion. While one replica is cut off, the others are late too, and must not replace it.
func (m *Machine) SuspectReplica(replica uint8) {
	if m.replicas[m.suspect].respondedAt >= m.suspectedAt {
		m.suspect, m.suspectedAt = replica, m.now
	}
	if replica == m.suspect {
		m.avoidReader(replica)
	}
}

// GetSpare returns the replica that gets a watch or a query only when another one fails.
func (m *Machine) GetSpare() uint8 { return m.selectSpare(m.suspect) }

func (m *Machine) selectSpare(preferred uint8) uint8 {
	for replica := range uint8(proof.ReplicaCount) {
		if m.host.IsDisconnected(replica) {
			return replica
		}
	}
	return preferred
}
