package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

// The size of one random run.
const (
	seedOrderCount   = 100
	minFaultCount    = 6
	maxFaultCount    = 16
	faultPhase       = 8 * time.Second
	maxFaultDuration = 6 * time.Second
)

// RunSeed runs the random workload and faults that seed determines, with a liar
// in each ledger, and then the healed phase. trace may be nil.
func RunSeed(seed uint64, trace io.Writer) (Coverage, error) {
	return runFaults(drawOptions(seed), trace, func(*Simulation) {})
}

// RunSlowLinkSeed is RunSeed with links that its small workload can congest. Its
// censoring liars crawl instead.
func RunSlowLinkSeed(seed uint64, trace io.Writer) (Coverage, error) {
	options := drawOptions(seed)
	for id, behavior := range options.Liars {
		if behavior&byzantine.Censor != 0 {
			options.Liars[id] |= byzantine.Crawl
		}
	}
	return runFaults(options, trace, func(s *Simulation) {
		s.LimitBandwidth(drawElement(s.Random, 30_000, 100_000, 300_000), matchAll)
	})
}

func runFaults(options Options, trace io.Writer, configure func(*Simulation)) (coverage Coverage, err error) {
	defer convertPanic(options.Seed, &err)
	options.Trace = trace
	s := New(options)
	defer s.Close()
	configure(s)
	s.StartWorkload(seedOrderCount, faultPhase)
	targets := s.drawTargets()
	openFaultCount := minFaultCount + s.Random.IntN(maxFaultCount-minFaultCount+1)
	// Faults concentrate on one ledger, so that they overlap.
	primaryTarget := drawElement(s.Random, targets...)
	for range openFaultCount {
		s.Schedule(s.DrawDuration(0, faultPhase), func() {
			drawElement(s.Random, primaryTarget, drawElement(s.Random, targets...)).injectFault(func() { openFaultCount-- })
		})
	}
	s.RunUntil(faultPhase+maxFaultDuration, func() bool { return openFaultCount == 0 })
	s.Tracef("the healed phase starts")
	enableRecovery(targets)
	if s.Finish() == nil {
		s.checkNoDisputes()
	}
	if s.Err() == nil && s.afterFinish != nil {
		s.afterFinish(primaryTarget)
	}
	return s.Coverage, s.Err()
}

// checkNoDisputes relies on every fault being shorter than an issuer's wait for a missing step.
func (s *Simulation) checkNoDisputes() {
	for ledger := range s.Ledgers().All() {
		if slices.ContainsFunc(s.Events(ledger), func(event message.Event) bool { return event.Kind == message.EventDisputed }) {
			s.Failf("ledger %d committed a dispute, although all ledgers are honest", ledger)
		}
	}
}

// convertPanic, when deferred, turns a panic into an error that names seed.
func convertPanic(seed uint64, err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("%w: seed %d: panic: %v\n%s", ErrViolation, seed, cause, debug.Stack())
	}
}

// enableRecovery stops each liar that a recovering replica needs, so that it
// restarts as an honest replica. The other liars keep lying.
func enableRecovery(targets []target) {
	for _, t := range targets {
		if !t.canLoseData(t.liar) {
			t.liar.Kill()
			t.liar.Behavior = 0
		}
	}
}

func drawOptions(seed uint64) Options {
	random := rand.New(rand.NewPCG(seed, 1))
	options := DefaultOptions(seed)
	options.HasTerms = seed%FirstPartialCheckSeed >= FirstTermsSeed
	options.HasAccounts = seed%FirstPartialCheckSeed >= FirstAccountSeed
	options.HasKinds = seed%FirstPartialCheckSeed >= FirstKindSeed
	if seed >= FirstLargeBlockSeed {
		// With the higher threshold, blocks that run in stages alternate with blocks that do not.
		options.Replica.Consensus.LargeBlockBytes = []int{1, 1, 1 << 10}[seed%3]
	}
	if seed >= FirstPartialCheckSeed && seed%5 < 2 {
		options.Replica.MinParallelBytes = 1
	}
	if seed >= FirstPartialCheckSeed && (seed < FirstLargeBlockSeed || seed%2 == 0) {
		options.Replica.Consensus.PartialCheckBytes = 1
	}
	if seed >= FirstWindowSeed {
		options.Replica.Consensus.LargeBlockBytes = []int{1, 1 << 10, 0}[seed%3]
		options.Replica.BlockInterval, options.Replica.MaxBlockInterval = time.Millisecond, time.Millisecond
		options.MaxLinkLatency, options.MaxSyncDuration = 25*time.Millisecond, 80*time.Millisecond
	}
	options.LedgerCount = drawElement(random, 3, 3, 3, 4)
	if random.IntN(4) > 0 {
		options = options.WithFrequentSnapshots()
		options.Storage.RetentionBytes = drawElement[int64](random, 0, 32<<10)
	}
	if random.IntN(4) == 0 {
		// Limits that a hundred orders reach: records spill, batches split and clients are refused.
		channel := &options.Replica.Channel
		channel.BatchBytes, channel.OutboxMemoryBytes, channel.DeliveryBytes = 512, 1024, 1024
		options.Replica.TombstoneMemoryBytes, options.Replica.ParkedStepMemoryBytes = 256, 256
		options.Replica.MaxPendingBytes = 128 << 10
	}
	options.Liars = map[proof.ReplicaID]byzantine.Behavior{}
	for ledger := range label.NewRangeSet(options.LedgerCount).All() {
		options.Policies = append(options.Policies, proof.Policies{ManualEndorsement: random.IntN(4) == 0, RequireConfirmed: random.IntN(6) == 0})
		behavior := 1 + byzantine.Behavior(random.UintN(uint(byzantine.AllBehaviors)))
		if behavior&byzantine.Censor != 0 && seed%4 == 3 {
			behavior |= byzantine.Decoy
		}
		if random.IntN(20) == 0 {
			behavior = byzantine.Silent
		}
		options.Liars[proof.ReplicaID{Ledger: ledger, Index: uint8(random.IntN(proof.ReplicaCount))}] = behavior
	}
	return options
}

func (s *Simulation) drawTargets() (targets []target) {
	for _, node := range s.Nodes {
		if node.IsFaulty {
			nodes := s.Replicas(node.ID.Ledger)
			unreliable := drawElement(s.Random, node, drawElement(s.Random, nodes...), drawElement(s.Random, nodes...))
			targets = append(targets, target{Simulation: s, nodes: nodes, liar: node, unreliable: unreliable})
		}
	}
	return targets
}

// injectFault draws faults until one applies to t, and calls onHealed after its end.
func (t target) injectFault(onHealed func()) {
	drawn := drawElement(t.Random, t.faults...)
	t.Tracef("fault %s in ledger %d", drawn.name, t.liar.ID.Ledger)
	heal := drawn.inject(t)
	if heal == nil {
		t.injectFault(onHealed)
		return
	}
	t.Coverage["fault."+drawn.name]++
	t.Schedule(t.DrawDuration(0, drawElement(t.Random, 500*time.Millisecond, maxFaultDuration, maxFaultDuration)), func() {
		t.Tracef("fault %s in ledger %d ends", drawn.name, t.liar.ID.Ledger)
		heal()
		onHealed()
	})
}

// FirstTermsSeed starts the seeds whose receipts get terms, also when it is added to the next two constants.
const FirstTermsSeed = 250_000_000

// FirstPartialCheckSeed starts the seeds in which followers check even the smallest blocks in parts.
// In two of five, partitions execute those blocks.
const FirstPartialCheckSeed = 500_000_000

// FirstLargeBlockSeed starts the seeds in which replicas run even small blocks in stages. The even ones check them in parts too.
const FirstLargeBlockSeed = 1_000_000_000

// FirstWindowSeed starts the seeds in which leaders do not pace their blocks, and links and disks are slow enough
// to keep several in progress. Two thirds of them use stages, and the even ones partial checks.
const FirstWindowSeed = 2_000_000_000
