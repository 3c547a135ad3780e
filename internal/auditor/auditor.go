// Package auditor follows the statements that every ledger receives, and submits
// evidence of the contradictions that no single honest issuer sees, such as an
// issuer that spends its own receipt twice. Nobody has to trust it: ledgers
// verify its evidence like any other.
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
	"github.com/tevora-clearing/tessera/internal/auditfeed"
	"github.com/tevora-clearing/tessera/internal/incident"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	// maxQueuedSuspects bounds the claims of one author that wait for an investigation.
	maxQueuedSuspects = 64
	// manifestInterval is the period at which the auditor looks for admitted ledgers.
	manifestInterval = 5 * time.Second
)

// Options configures an auditor.
type Options struct {
	// FirstReplica is the first of the two replicas of each ledger to follow.
	FirstReplica uint8
	// HistoryBlocks bounds the blocks before its start that the auditor reads of each ledger.
	HistoryBlocks uint64
	// MaxReceipts bounds the receipts whose exported versions are remembered. Those that moved last stay.
	MaxReceipts int
}

// DefaultOptions returns the production settings.
func DefaultOptions() Options { return Options{HistoryBlocks: math.MaxUint64, MaxReceipts: 7_000_000} }

type auditor struct {
	client    *client.Client
	options   Options
	logger    *slog.Logger
	tracker   *tracker
	submitter *submitter
	// suspects has one queue per author, so that one ledger's flood hides no other's conflict.
	// Those of the backfill wait in oldSuspects until that queue is empty.
	suspects, oldSuspects [label.MaxLedgers]chan auditfeed.Claim
	// refusingCount is the number of ledgers that currently refuse the certificate.
	refusingCount atomic.Int64

	claimCount, suspectCount, droppedCount, evidenceCount, alarmCount prometheus.Counter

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
		client: connection, options: options, logger: logger, tracker: newTracker(options.MaxReceipts),
		submitter:     &submitter{submitToAll: submitToAll, logger: logger},
		claimCount:    newCounter("claims_total", "Exports and order outcomes checked."),
		suspectCount:  newCounter("suspects_total", "Claims that may conflict with an earlier one."),
		droppedCount:  newCounter("suspects_dropped_total", "Suspects not investigated because their author's queue was full."),
		evidenceCount: newCounter("evidence_total", "Ledgers proven dishonest."),
		alarmCount:    newCounter("alarms_total", "Receipts found live twice without evidence."),
		backfillBlockCount: factory.NewGauge(prometheus.GaugeOpts{
			Name: "backfill_blocks", Help: "Blocks from before the start of the auditor that it has not checked yet.",
		}),
	}
	for author := range a.suspects {
		a.suspects[author] = make(chan auditfeed.Claim, maxQueuedSuspects)
		a.oldSuspects[author] = make(chan auditfeed.Claim, maxQueuedSuspects)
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
	defer stop(nil)
	var group sync.WaitGroup
	for ledgerCount := 0; running.Err() == nil; sleepFor(running, manifestInterval) {
		for ; ledgerCount < len(connection.Manifest().Ledgers); ledgerCount++ {
			f := newFollower(a, label.LedgerID(ledgerCount), factory)
			group.Go(func() { stop(f.followLedger(running)) })
			group.Go(func() { a.investigateAuthor(running, f.ledger) })
		}
	}
	if group.Wait(); ctx.Err() != nil {
		return nil
	}
	return context.Cause(running)
}

func sleepFor(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}

func (a *auditor) auditBlock(receiver label.LedgerID, height uint64, block []byte, isOld bool) {
	addBlock, queues := a.tracker.addBlock, &a.suspects
	if isOld {
		addBlock, queues = a.tracker.addOldBlock, &a.oldSuspects
	}
	claimCount, suspects, err := addBlock(receiver, block)
	if err != nil {
		a.logger.Error("two replicas sent the same malformed claims", "ledger", receiver, "height", height, "error", err)
	}
	a.claimCount.Add(float64(claimCount))
	a.suspectCount.Add(float64(len(suspects)))
	for _, suspect := range suspects {
		select {
		case queues[suspect.Author] <- suspect:
		default:
			a.droppedCount.Inc()
		}
	}
}
