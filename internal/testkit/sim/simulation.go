// Package sim runs several ledgers of production replicas on one thread, with
// a simulated clock, network, disks and client. A seed determines a run
// exactly. docs/simulator.md describes the faults and the checks.
package sim

import (
	"container/heap"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/internal/replica"
	"github.com/tevora-clearing/tessera/internal/replica/statesync"
	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/replica/storage/memfs"
	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/internal/testkit/sim/symbolic"
	"github.com/tevora-clearing/tessera/internal/testkit/soundness"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// ErrViolation matches every failed check.
var ErrViolation = errors.New("simulation check failed")

const (
	startTime = receipt.Timestamp(1_800_000_000_000_000)
	// maxEventCount ends a run whose replicas exchange messages without end.
	maxEventCount = 20_000_000
)

// Options configures a Simulation. Start from DefaultOptions.
type Options struct {
	// HasTerms adds locks, freezes and indivisible lots to the random orders.
	HasTerms bool
	// HasAccounts adds owners and holders that are accounts.
	HasAccounts bool
	// HasKinds makes some ledgers issue cash.
	HasKinds    bool
	Seed        uint64
	LedgerCount int
	// Policies are by ledger. Ledgers beyond it have the zero value.
	Policies []proof.Policies
	// Liars gives the initial Node.Behavior.
	Liars   map[proof.ReplicaID]byzantine.Behavior
	Replica replica.Options
	Storage storage.Options
	// MaxLinkLatency and MaxSyncDuration bound the values that each node draws. A packet takes the latencies of both its nodes.
	MaxLinkLatency, MaxSyncDuration time.Duration
	// ConfigureReplica, unless nil, may change config at each start, and returns the host to use.
	ConfigureReplica func(node *Node, config *replica.Config, host replica.Host) replica.Host
	// Trace, unless nil, receives faults, commits, outcomes and the replicas' logs.
	Trace io.Writer
}

// DefaultOptions returns three ledgers with production timing and small segments.
func DefaultOptions(seed uint64) Options {
	storageOptions := storage.Options{SegmentBytes: 32 << 10, AbsenceHorizon: transition.DecisionHorizon}
	return Options{
		Seed: seed, LedgerCount: 3, Replica: replica.DefaultOptions(), Storage: storageOptions,
		MaxLinkLatency: 3 * time.Millisecond, MaxSyncDuration: 2 * time.Millisecond,
	}
}

// WithFrequentSnapshots returns o with sizes at which a short run takes and transfers snapshots.
func (o Options) WithFrequentSnapshots() Options {
	o.Replica.Snapshot = statesync.SnapshotOptions{
		Period: 500 * time.Millisecond, MinLogBytes: 16 << 10, MaxLogBytes: 32 << 10, ChunkBytes: 4 << 10, MaxLagBlocks: 8,
	}
	o.Storage.SegmentBytes = 16 << 10
	return o
}

// Simulation is one network. It is not safe for concurrent use.
type Simulation struct {
	fileIdentities map[*memfs.FS]int

	Manifest *proof.Manifest
	Random   *rand.Rand
	// Nodes has each ledger's replicas in order, followed by any duplicates.
	Nodes  []*Node
	Client *Client
	// Dishonest ledgers are exempt from the checks on replicas, and may be proved faulty.
	Dishonest label.Set
	// Coverage counts the faults injected and the branches that replicas took.
	Coverage Coverage
	// OnEffect, unless nil, is called before each send and sync of a running node.
	OnEffect func(*Node)

	// outcomes checks every order. faulty has the ledgers that another honest ledger holds faulty.
	outcomes *soundness.OrderChecker
	faulty   label.Set
	// retired has the ledgers that the authority has begun to retire.
	retired label.Set

	options    Options
	elapsed    time.Duration
	clockShift time.Duration
	events     eventQueue
	eventCount uint64
	rules      []*LinkRule
	chains     []chain
	workloads  []*Workload
	signatures map[signaturePosition][64]byte
	// preparingStarts has the startCount of the process that signed each prepare.
	preparingStarts map[signaturePosition]int
	snapshots       map[snapshotPosition]proof.Hash
	hasRotated      bool
	err             error

	// faults are those that a random run draws from. afterFinish, unless nil, follows its healed phase.
	faults      []fault
	afterFinish func(target)
}

// New creates the ledgers and starts their replicas.
func New(options Options) *Simulation {
	s := &Simulation{
		Manifest: &proof.Manifest{Network: receipt.NetworkID{1}, Version: 1},
		Random:   rand.New(rand.NewPCG(options.Seed, 0)),
		Coverage: Coverage{},
		faults:   faults,
		options:  options, chains: make([]chain, options.LedgerCount), signatures: map[signaturePosition][64]byte{},
		preparingStarts: map[signaturePosition]int{},
		snapshots:       map[snapshotPosition]proof.Hash{},
	}
	for ledger := range s.Ledgers().All() {
		info := proof.LedgerInfo{Operator: fmt.Sprint("operator-", ledger), OperatorKey: OperatorSigner(ledger).PublicKey()}
		if int(ledger) < len(options.Policies) {
			info.Policies = options.Policies[ledger]
		}
		for index := range uint8(proof.ReplicaCount) {
			node := s.createNode(proof.ReplicaID{Ledger: ledger, Index: index})
			info.Replicas[index] = proof.ReplicaInfo{Key: node.Signer.PublicKey(), Address: fmt.Sprintf("ledger%d.invalid:%d", ledger, index+1)}
		}
		s.Manifest.Ledgers = append(s.Manifest.Ledgers, info)
	}
	if options.HasTerms {
		s.Manifest.NoticePeriodSeconds = NoticePeriodSeconds
	}
	if options.HasKinds {
		RegisterCash(s.Manifest)
	}
	s.Manifest.Sign(AuthoritySigner())
	s.Client, s.outcomes = newClient(s), soundness.NewOrderChecker(s.Manifest.Network)
	s.outcomes.RecordManifest(s.Manifest)
	for _, node := range s.Nodes {
		node.Start()
	}
	return s
}

// AuthoritySigner returns the key of the network authority.
func AuthoritySigner() symbolic.Signer { return symbolic.NewSigner("authority") }

// OperatorSigner returns the key of a ledger's operator.
func OperatorSigner(ledger label.LedgerID) symbolic.Signer {
	return symbolic.NewSigner(fmt.Sprint("operator ", ledger))
}

// Close stops every replica and releases its memory.
func (s *Simulation) Close() {
	for _, node := range s.Nodes {
		node.Kill()
	}
}

// Ledgers returns the set of all ledgers.
func (s *Simulation) Ledgers() label.Set { return label.NewRangeSet(s.options.LedgerCount) }

// Replicas returns the nodes of ledger by index, without duplicates.
func (s *Simulation) Replicas(ledger label.LedgerID) []*Node {
	return s.Nodes[int(ledger)*proof.ReplicaCount:][:proof.ReplicaCount:proof.ReplicaCount]
}

// Now returns the time on a correct clock.
func (s *Simulation) Now() receipt.Timestamp { return startTime.Add(s.elapsed + s.clockShift) }

// SkipTime sets all clocks forward without running the time in between.
func (s *Simulation) SkipTime(duration time.Duration) {
	s.clockShift += duration
	for _, node := range s.Nodes {
		node.requestWakeup(0)
	}
}

// Err returns the first failed check.
func (s *Simulation) Err() error { return s.err }

// Failf records a failed check, which ends the run.
func (s *Simulation) Failf(format string, arguments ...any) {
	if s.err == nil {
		s.err = fmt.Errorf("%w: seed %d, at %s: %s", ErrViolation, s.options.Seed, s.elapsed, fmt.Sprintf(format, arguments...))
	}
}

// requireNoError is Failf unless err is nil.
func (s *Simulation) requireNoError(err error) {
	if err != nil {
		s.Failf("%v", err)
	}
}

// Tracef writes one line to Options.Trace.
func (s *Simulation) Tracef(format string, arguments ...any) {
	if s.options.Trace != nil {
		_, _ = fmt.Fprintf(s.options.Trace, "%10.4f %s\n", s.elapsed.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// Schedule calls action after delay.
func (s *Simulation) Schedule(delay time.Duration, action func()) {
	s.eventCount++
	if s.eventCount > maxEventCount {
		s.Failf("the run has scheduled more than %d events", maxEventCount)
	}
	heap.Push(&s.events, &event{at: s.elapsed + max(delay, 0), sequence: s.eventCount, action: action})
}

// RunFor runs the events of the next duration.
func (s *Simulation) RunFor(duration time.Duration) {
	s.RunUntil(duration, func() bool { return false })
}

// RunUntil runs events until isDone, a failed check or the timeout, and returns isDone's last result.
func (s *Simulation) RunUntil(timeout time.Duration, isDone func() bool) bool {
	end := s.elapsed + timeout
	for !isDone() {
		if s.err != nil || len(s.events) == 0 || s.events[0].at > end {
			s.elapsed = end
			return false
		}
		next := heap.Pop(&s.events).(*event)
		s.elapsed = next.at
		next.action()
	}
	return true
}

// WaitUntil runs events until check returns nil. At the timeout it fails with check's error.
func (s *Simulation) WaitUntil(timeout time.Duration, check func() error) {
	const pollInterval = 100 * time.Millisecond
	for end := s.elapsed + timeout; s.err == nil; s.RunFor(pollInterval) {
		err := check()
		if err == nil {
			return
		}
		if s.elapsed >= end {
			s.Failf("after %s: %v\n%s", timeout, err, s.describeNodes())
		}
	}
}

// DrawDuration returns a duration in [low, high].
func (s *Simulation) DrawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(s.Random.Int64N(int64(high-low)+1))
}

func (s *Simulation) drawLedger() label.LedgerID {
	return label.LedgerID(s.Random.IntN(s.options.LedgerCount))
}

// drawOneIn returns true once in every period draws.
func (s *Simulation) drawOneIn(period int) bool { return s.Random.IntN(period) == 0 }

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

type event struct {
	at       time.Duration
	sequence uint64
	action   func()
}

// eventQueue implements heap.Interface.
type eventQueue []*event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].sequence < q[j].sequence
}
func (q *eventQueue) Push(added any) { *q = append(*q, added.(*event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
