// Package auditor follows the statements that every ledger receives, and submits
// evidence of the contradictions that no single honest issuer sees, such as an
// issuer that spends its own receipt twice. Where no evidence can exist, it
// challenges the exporter. Nobody has to trust it: ledgers verify what it submits.
package auditor

import (
	"context"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/incident"
	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	// maxQueuedSuspects bounds the observations of one author that wait for an investigation.
	maxQueuedSuspects = 64
	// manifestInterval is the period at which the auditor looks for admitted ledgers.
	manifestInterval = 5 * time.Second
)

// Options configures an auditor.
type Options struct {
	// FirstReplica is the first of the two replicas of each ledger to follow. A leader is omitted.
	FirstReplica uint8
	// HistoryBlocks bounds the blocks before its start that the auditor reads of each ledger.
	HistoryBlocks uint64
	// MaxReceipts bounds the receipts whose exported versions and locations are
	// remembered. At least the MaxReceipts/2 most recent ones stay.
	MaxReceipts int
	// StateDirectory holds the checkpoint. If it is empty, each start rereads the archives.
	StateDirectory string
}

// DefaultOptions returns the production settings.
func DefaultOptions() Options { return Options{HistoryBlocks: math.MaxUint64, MaxReceipts: 40_000_000} }

type auditor struct {
	client     *client.Client
	archives   archiveClient
	feeds      feedClient
	options    Options
	logger     *slog.Logger
	tracker    *tracker
	progress   *progress
	submitter  *submitter
	challenger *challenger
	locations  *locationTable
	alarms     *alarmSet
	moveBytes  sharedMoveBytes
	// scanBudgetMutex serializes the delays of the scanners.
	scanBudgetMutex sync.Mutex
	// reportedEvictionCount is the value of evictedCount.
	reportedEvictionCount uint64
	// suspects has one queue per author, so that one ledger's flood hides no other's conflict.
	// Those of the backfill wait in oldSuspects until that queue is empty.
	suspects, oldSuspects [label.MaxLedgers]chan auditquery.Observation
	hasOverflowed         [label.MaxLedgers]atomic.Bool
	// conflicts holds the suspects of class observationConflicting instead. The mutex of progress guards it.
	conflicts [label.MaxLedgers]conflictQueue
	// refusingCount is the number of ledgers that currently refuse the certificate.
	refusingCount atomic.Int64
	// caughtUpAt is, by ledger, the start of the last poll that left no known block unread, in Unix nanoseconds.
	caughtUpAt [label.MaxLedgers]atomic.Int64
	// backfillDeadlines is, by ledger, when its backfill counts as stalled, in Unix nanoseconds. It is 0 after its end.
	backfillDeadlines [label.MaxLedgers]atomic.Int64
	// backfillStage is the current stage. The stages count back from startTime, that of the last start without a checkpoint.
	backfillStage       atomic.Int64
	finishedStageCounts [label.MaxLedgers]atomic.Int64
	startTime           time.Time
	// stageMutex keeps a checkpoint out of the end of a stage, and guards stallExtension.
	stageMutex sync.Mutex
	// stallExtension is added to backfillDeadlines.
	stallExtension time.Duration

	observationCount, suspectCount, droppedCount, evidenceCount, alarmCount, evictedCount prometheus.Counter
	brokenPathCount, challengeCount, prunedGapCount, unverifiedCount                      prometheus.Counter

	scanPassCount      *prometheus.CounterVec
	backfillBlockCount prometheus.Gauge
}

func newAuditor(connection *client.Client, options Options, logger *slog.Logger, factory promauto.Factory) *auditor {
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	submitToAll := func(ctx context.Context, accusation proof.Accusation) (incident.Submission, error) {
		return incident.SubmitAccusation(ctx, connection, accusation)
	}
	a := &auditor{
		client: connection, archives: sdkClient{connection}, feeds: connection, options: options, logger: logger, startTime: time.Now(), tracker: newTracker(options.MaxReceipts),
		submitter:  &submitter{submitToAll: submitToAll, logger: logger},
		challenger: newChallenger(sdkClient{connection}, logger),
		locations:  newLocationTable(options.MaxReceipts), alarms: newAlarmSet(), progress: newProgress(),
		observationCount: newCounter("claims_total", "Exports and order outcomes checked."),
		suspectCount:     newCounter("suspects_total", "Observations that may conflict with an earlier one."),
		droppedCount:     newCounter("suspects_dropped_total", "Suspects not investigated because their author's queue was full."),
		evidenceCount:    newCounter("evidence_total", "Ledgers proven dishonest."),
		alarmCount:       newCounter("alarms_total", "Receipts found live twice without evidence, and lies whose proof is too large."),
		evictedCount:     newCounter("receipts_evicted_total", "Records of exports or locations that were discarded because of --max-receipts."),
		brokenPathCount:  newCounter("broken_paths_total", "Investigations of a receipt that a ledger exported without a known arrival."),
		challengeCount:   newCounter("challenges_total", "Version gaps that their exporter did not answer."),
		prunedGapCount:   newCounter("pruned_gaps_total", "Version gaps whose exporter says that it has pruned the arrival."),
		unverifiedCount:  newCounter("unverified_answers_total", "Answers of replicas with a statement that does not verify."),
		scanPassCount: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "scan_passes_total", Help: "Complete scans of the ledger's live receipts.",
		}, []string{"ledger"}),
		backfillBlockCount: factory.NewGauge(prometheus.GaugeOpts{
			Name: "backfill_blocks", Help: "Blocks from before the start of the auditor that it has not checked yet.",
		}),
	}
	for author := range a.suspects {
		a.conflicts[author] = newConflictQueue()
		a.suspects[author] = make(chan auditquery.Observation, maxQueuedSuspects)
		a.oldSuspects[author] = make(chan auditquery.Observation, maxQueuedSuspects)
	}
	return a
}

// Run audits the network of connection, whose certificate must have the auditor
// role, until ctx ends. It returns early only if the replicas refuse that certificate.
func Run(ctx context.Context, connection *client.Client, options Options, logger *slog.Logger, registry prometheus.Registerer) error {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("tessera_auditor_", registry))
	a := newAuditor(connection, options, logger, factory)
	running, stop := context.WithCancelCause(ctx)
	defer a.submitter.submissions.Wait()
	defer a.challenger.submissions.Wait()
	defer stop(nil)
	var group sync.WaitGroup
	var stopAudits [label.MaxLedgers]context.CancelFunc
	if options.StateDirectory != "" {
		err := a.loadCheckpoint(connection.Network())
		if err != nil {
			return err
		}
		group.Go(func() { a.runCheckpoints(running, connection.Network()) })
	}
	group.Go(func() { a.investigateBrokenPaths(running) })
	group.Go(func() { a.submitter.relayAccusations(running, connection.ListAccusations) })
	for ledgerCount := 0; running.Err() == nil; timing.Sleep(running, manifestInterval) {
		for ; ledgerCount < len(connection.Manifest().Ledgers); ledgerCount++ {
			f := newFollower(a, label.LedgerID(ledgerCount), factory)
			auditing, stopAudit := context.WithCancel(running)
			stopAudits[f.ledger] = stopAudit
			group.Go(func() {
				err := f.followLedger(auditing)
				if err != nil {
					stop(err)
				}
			})
			group.Go(func() { a.investigateAuthor(auditing, f.ledger) })
			group.Go(func() { newScanner(a, f.ledger).scanLedger(auditing) })
		}
		for retired := range connection.Keyring().RetiredLedgers().Intersect(label.NewRangeSet(ledgerCount)).All() {
			stopAudits[retired]()
			a.backfillDeadlines[retired].Store(0)
		}
		a.reportEvictions()
	}
	group.Wait()
	if ctx.Err() != nil {
		return nil
	}
	return context.Cause(running)
}

func (a *auditor) reportEvictions() {
	droppedCount := a.tracker.paths.takeDroppedCount()
	if droppedCount > 0 {
		a.droppedCount.Add(float64(droppedCount))
		a.logger.Warn("dropped receipts whose version gaps stay unchecked; run tessera reconcile", "dropped_count", droppedCount)
	}
	totalCount := a.tracker.countEvictedReceipts() + a.locations.countEvictedReceipts()
	if newCount := totalCount - a.reportedEvictionCount; newCount > 0 {
		a.reportedEvictionCount = totalCount
		a.evictedCount.Add(float64(newCount))
		a.logger.Warn("evicted receipts, whose second export can go undetected; raise --max-receipts",
			"evicted_count", newCount, "max_receipts", a.options.MaxReceipts)
	}
}

// auditBlock reports whether the block has a Return, for which the caller must call addRestorations.
func (a *auditor) auditBlock(receiver label.LedgerID, height uint64, block []byte, isOld bool) (hasReturn bool) {
	a.progress.blockMutex.RLock()
	defer a.progress.blockMutex.RUnlock()
	// Lagging replicas can start a follower below the end of the checkpoint.
	isNew := a.progress.markAudited(receiver, height)
	if !isNew {
		return false
	}
	counts, suspects, err := a.tracker.addBlock(receiver, block, isOld)
	if err != nil {
		a.logger.Error("two replicas sent the same malformed observations", "ledger", receiver, "height", height, "error", err)
	}
	a.observationCount.Add(float64(counts.observationCount))
	a.suspectCount.Add(float64(len(suspects)))
	a.progress.mutex.Lock()
	defer a.progress.mutex.Unlock()
	for _, suspect := range suspects {
		a.queueSuspect(suspect, isOld)
	}
	if counts.returnCount > 0 {
		a.progress.ledgers[receiver].returnHeights[height] = true
	}
	return counts.returnCount > 0
}

// queueSuspect needs the mutex of a.progress.
func (a *auditor) queueSuspect(added suspect, isOld bool) {
	if added.class == observationConflicting {
		a.progress.suspects[added.Observation] = added.class
		dropped, hasDropped := a.conflicts[added.Author].addConflict(added)
		if hasDropped {
			delete(a.progress.suspects, dropped.Observation)
			a.reportDroppedSuspect(added.Author, maxQueuedConflicts)
		}
		return
	}
	queue := a.suspects[added.Author]
	if isOld {
		queue = a.oldSuspects[added.Author]
	}
	select {
	case queue <- added.Observation:
		a.progress.suspects[added.Observation] = added.class
	default:
		a.reportDroppedSuspect(added.Author, maxQueuedSuspects)
	}
}

func (a *auditor) reportDroppedSuspect(author label.LedgerID, limit int) {
	a.droppedCount.Inc()
	if !a.hasOverflowed[author].Swap(true) {
		a.logger.Warn("dropping suspects because their author's queue is full; run tessera reconcile", "author", author, "limit", limit)
	}
}
