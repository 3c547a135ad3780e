package sim

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica"
	"github.com/tevora-clearing/tessera/internal/replica/execution"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	sourcerules "github.com/tevora-clearing/tessera/internal/replica/ledger/source"
	ledgerstate "github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/internal/testkit/soundness"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/signing"
)

// The size of one random run with dishonest ledgers.
const (
	dishonestLedgerCount   = 4
	dishonestOrderCount    = 50
	maxLieCount            = 12
	falseChallengeCount    = 4
	maxDishonestFaultCount = 3
	safetyCheckInterval    = 200 * time.Millisecond
)

// dishonestNetwork is a Simulation in which the ledgers in Dishonest tell the
// lies that they are sent. It inspects the ledgers' state directly.
type dishonestNetwork struct {
	*Simulation
	honest     label.Set
	checker    *soundness.Checker
	ledgers    map[*Node]*inspectedLedger
	observer   *channelObserver
	challenger *gapChallenger
	orders     []*knownOrder
	// provedFaulty holds the ledgers that every honest ledger must end up holding faulty.
	provedFaulty label.Set
	// recordedEventCounts is, per ledger, how many events the checker has seen.
	recordedEventCounts map[label.LedgerID]int
	// retirements has the encoded proof.Retirement of each retired ledger.
	retirements map[label.LedgerID][]byte
	// isAuthorityKeyFixed is set if the run submits requests that the first key of the authority signs.
	isAuthorityKeyFixed bool
	// hasInvalidSignatures is set once a lie has had one.
	hasInvalidSignatures bool
}

// inspectedLedger is the state of one replica, which includes the blocks that it has executed and not committed.
type inspectedLedger struct {
	*ledger.Ledger
	executor execution.Executor
	network  *dishonestNetwork
	// unverifiedHeight is that of the last block that may have run as if an invalid signature were valid.
	unverifiedHeight uint64
}

func (l *inspectedLedger) ExecuteBlock(block ledger.BlockContext, requests []ledger.PreparedRequest, batches []ledger.PreparedBatch, output ledger.Output) {
	isFromLiar := func(batch ledger.PreparedBatch) bool { return l.network.Dishonest.Contains(batch.Sender) }
	if l.network.hasInvalidSignatures && slices.ContainsFunc(batches, isFromLiar) {
		l.unverifiedHeight = block.Height
	} else if l.unverifiedHeight >= block.Height {
		l.unverifiedHeight = block.Height - 1 // The later blocks have been reverted.
	}
	l.executor.ExecuteBlock(block, requests, batches, output)
}

func newDishonestNetwork(options Options, dishonest label.Set) *dishonestNetwork {
	d := &dishonestNetwork{
		honest: label.NewRangeSet(options.LedgerCount).Subtract(dishonest), checker: soundness.NewChecker(),
		ledgers: map[*Node]*inspectedLedger{}, recordedEventCounts: map[label.LedgerID]int{}, retirements: map[label.LedgerID][]byte{},
	}
	configureReplica := options.ConfigureReplica
	options.ConfigureReplica = func(node *Node, config *replica.Config, host replica.Host) replica.Host {
		config.NewExecutor = func(honest *ledger.Ledger, _ *table.Store) execution.Executor { return honest }
		if configureReplica != nil {
			host = configureReplica(node, config, host)
		}
		if dishonest.Contains(node.ID.Ledger) {
			var signers [proof.ReplicaCount]signing.Signer
			for index, member := range node.simulation.Replicas(node.ID.Ledger) {
				signers[index] = member.Signer
			}
			host = byzantine.MakeDishonest(config, host, signers)
		}
		newExecutor := config.NewExecutor
		config.NewExecutor = func(created *ledger.Ledger, store *table.Store) execution.Executor {
			d.ledgers[node] = &inspectedLedger{Ledger: created, executor: newExecutor(created, store), network: d}
			return d.ledgers[node]
		}
		return host
	}
	d.Simulation = New(options)
	d.checker.RecordManifest(d.Manifest)
	d.Dishonest, d.observer = dishonest, newChannelObserver(d)
	d.challenger = newGapChallenger(d)
	return d
}

// RunDishonestSeed runs random orders, lies and faults in a network with seed
// modulo 3 dishonest ledgers, and a lying replica in each honest one. It checks
// the soundness statement throughout, and detection at the end. trace may be nil.
func RunDishonestSeed(seed uint64, trace io.Writer) (Coverage, error) {
	return runDishonestFaults(seed, trace, func(*dishonestNetwork) {})
}

func runDishonestFaults(seed uint64, trace io.Writer, configure func(*dishonestNetwork)) (coverage Coverage, err error) {
	defer convertPanic(seed, &err)
	options := drawOptions(seed)
	options.Trace = trace
	d, targets := startDishonestRun(options, label.NewRangeSet(int(seed%3)))
	defer d.Close()
	configure(d)
	return d.Coverage, d.runFaultPhase(targets)
}

// runFaultPhase also runs the healed phase and its checks.
func (d *dishonestNetwork) runFaultPhase(targets []target) error {
	for end := d.elapsed + faultPhase + maxFaultDuration; d.err == nil && d.elapsed <= end; d.RunFor(safetyCheckInterval) {
		d.checkSafety()
	}
	enableRecovery(targets)
	return d.finish()
}

// startDishonestRun issues receipts, and schedules the orders, lies and faults of one faultPhase.
func startDishonestRun(options Options, dishonest label.Set) (*dishonestNetwork, []target) {
	options.LedgerCount = dishonestLedgerCount
	for id := range options.Liars {
		if dishonest.Contains(id.Ledger) {
			delete(options.Liars, id)
		}
	}
	d := newDishonestNetwork(options, dishonest)
	d.observer.isAuditor = d.drawOneIn(2)
	for id := range d.Ledgers().All() {
		d.issueReceipts(id, receiptsPerLedger/2)
	}
	d.scheduleActions(dishonestOrderCount, d.submitRandomOrder)
	if !dishonest.IsEmpty() {
		d.scheduleActions(1+d.Random.IntN(maxLieCount), d.submitRandomLie)
	}
	d.scheduleActions(falseChallengeCount, d.challenger.challengeHonestLedger)
	targets := d.drawTargets()
	d.scheduleActions(d.Random.IntN(maxDishonestFaultCount+1), func() { drawElement(d.Random, targets...).injectFault(func() {}) })
	return d, targets
}

func (d *dishonestNetwork) scheduleActions(count int, action func()) {
	for range count {
		d.Schedule(d.DrawDuration(0, faultPhase), action)
	}
}

// findCurrentLedger returns the state of a replica of id that has every committed block, or nil.
func (d *dishonestNetwork) findCurrentLedger(id label.LedgerID) *ledger.Ledger {
	for _, node := range d.Replicas(id) {
		if node.IsRunning() && node.Status().Height >= d.Height(id) {
			return d.ledgers[node].Ledger
		}
	}
	return nil
}

// findVerifiedLedger is findCurrentLedger without the replicas whose uncommitted blocks may assume that an invalid signature is valid.
func (d *dishonestNetwork) findVerifiedLedger(id label.LedgerID) *ledger.Ledger {
	for _, node := range d.Replicas(id) {
		if height := node.Status().Height; node.IsRunning() && height >= max(d.Height(id), d.ledgers[node].unverifiedHeight) {
			return d.ledgers[node].Ledger
		}
	}
	return nil
}

// checkSafety checks the soundness statement and returns the honest ledgers. It
// returns nil if the current state of one of them is on no running replica.
func (d *dishonestNetwork) checkSafety() soundness.Ledgers {
	current := soundness.Ledgers{}
	for id := range d.honest.All() {
		current[id] = d.findVerifiedLedger(id)
		if current[id] == nil {
			return nil
		}
		for _, event := range d.Events(id)[d.recordedEventCounts[id]:] {
			d.Coverage["event."+event.Kind.String()]++
			if event.Kind == message.EventSettled {
				d.checker.RecordSettlement(event.ID)
			}
			if event.Kind == message.EventReclaimed {
				d.recordReclaim(&event)
			}
		}
		d.recordedEventCounts[id] = len(d.Events(id))
	}
	// A replica's state can include one executed block whose events are not yet committed.
	for _, call := range d.Client.calls {
		if call.Request.Kind == message.RequestReclaim && current[call.decider].FindRequestHeight(call.ID) > d.Height(call.decider) {
			return nil
		}
	}
	for _, order := range d.orders {
		if destination := current[order.request.Order.Header.Destination]; destination != nil {
			if _, state := destination.FindDecision(order.id); state == ledgerstate.DecisionSettled {
				d.checker.RecordSettlement(order.id)
			}
		}
	}
	if err := d.checker.CheckSafety(current); err != nil {
		d.Failf("%v", err)
	}
	return current
}

// finish is the healed phase. It returns the first failed check.
func (d *dishonestNetwork) finish() error {
	d.startHonestLedgers()
	d.WaitUntil(LivenessTimeout, d.checkConvergence)
	return d.err
}

func (d *dishonestNetwork) startHonestLedgers() {
	for id := range d.honest.All() {
		ApplyToNodes(d.Replicas(id), (*Node).Start)
	}
}

// checkConvergence checks that the orders between honest ledgers are resolved,
// that they agree on the faulty ledgers, and that no second copy is unmarked.
func (d *dishonestNetwork) checkConvergence() error {
	current := d.checkSafety()
	if current == nil {
		return errors.New("an honest ledger has no current replica")
	}
	for _, call := range d.Client.calls {
		ledgers := call.sources.Union(call.Request.Order.Header.Issuers).Union(label.NewSet(call.decider))
		if !call.IsDone() && ledgers.IsSubsetOf(d.honest.Union(d.retired)) && !current.HasParkedFastOrder(call.ID, &call.Request.Order.Header) {
			return soundness.OrdersFinish.Errorf("%s request %x of ledgers %v has no outcome", call.Request.Kind, call.ID[8:12], ledgers)
		}
	}
	for id := range d.honest.All() {
		d.provedFaulty = d.provedFaulty.Union(current[id].FaultyLedgers())
	}
	var err error
	for id := range d.honest.All() {
		if faulty := current[id].FaultyLedgers(); faulty != d.provedFaulty {
			return fmt.Errorf("ledger %d holds ledgers %v faulty, expected %v", id, faulty, d.provedFaulty)
		}
		current[id].ScanOpenExports(0, func(export sourcerules.OpenExport) bool {
			if d.honest.Contains(export.Destination) {
				err = fmt.Errorf("ledger %d has an open export to an honest ledger: %+v", id, export)
			}
			return true
		})
	}
	return errors.Join(err, d.checkOutcomes(), d.checker.CheckDetection(current), d.challenger.checkGapsAreMarked(current))
}
