// Package resolver examines, outside consensus, the steps that stay parked in an
// issuer's registry. It searches the archive for a statement that conflicts with
// the step, and asks the step's author for the statement that the issuer lacks.
// It submits the evidence that it finds, or else relays that statement. It does no I/O.
package resolver

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/issuer"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// A scan visits up to scanStepCount parked steps. The idle interval applies
	// while no block is committed and no step is waiting for its first attempt.
	scanStepCount    = 2048
	scanInterval     = 100 * time.Millisecond
	idleScanInterval = time.Second
	// spilledStepCost is the cost of a step on disk relative to one in memory.
	spilledStepCost = 16
	// burstStepCount is how many steps can be examined at once after a quiet period.
	burstStepCount = 16
	// maxTrackedSteps bounds Resolver.attempts. At the limit, all backoffs are reset.
	maxTrackedSteps = 1 << 14
	// The time between two attempts starts at retryDelay and doubles maxBackoffDoublings times.
	retryDelay          = 500 * time.Millisecond
	maxBackoffDoublings = 6
	// urgentAttemptCount attempts on a second spend reach an honest replica of its receiver.
	urgentAttemptCount = proof.MaxFaultyReplicas + 1
)

// Host is what a Resolver needs from its replica.
type Host interface {
	// SendToResolver queues a message for another replica's Resolver, and may drop it.
	SendToResolver(to proof.ReplicaID, encoded []byte)
	// SubmitAccusation gets verified evidence committed.
	SubmitAccusation(accusation proof.Accusation)
	// IsAccused reports whether ledger is faulty or SubmitAccusation has evidence against it.
	IsAccused(ledger label.LedgerID) bool
	// SubmitPayload submits a request to this ledger, and may drop it.
	SubmitPayload(kind message.RequestKind, payload []byte)
	// IsBacklogged reports whether received deliveries have waited unusually long for a block.
	IsBacklogged() bool
	// RunInBackground calls work on any thread, and then done on the Resolver's.
	RunInBackground(work, done func())
}

// Registry is the state that a Resolver reads. *ledger.Ledger implements it.
type Registry interface {
	ScanParkedSteps(cursor uint64, visit func(issuer.ParkedStep) bool) (next uint64, done bool)
	ScanSpilledSteps(afterKey []byte, visit func(issuer.ParkedStep) bool) (done bool)
	ListSecondSpends() []issuer.ParkedStep
	ChannelProgress(sender label.LedgerID) (sendTime, appliedAt receipt.Timestamp)
	FindParkedStep(key issuer.StepKey) (issuer.ParkedStep, bool)
	ScanInvalidStatements(visit func(author label.LedgerID, height uint64) bool)
}

// Options holds a Resolver's timers.
type Options struct {
	// ParkedDelay is how long a step stays parked before it is examined. Honest
	// statements on different channels overtake each other by less.
	ParkedDelay time.Duration
	// StepInterval is the least average time between two examined steps. It
	// bounds the archive reads when an outage or a flood parks many steps.
	StepInterval time.Duration
}

// DefaultOptions returns the production settings.
func DefaultOptions() Options {
	return Options{ParkedDelay: 800 * time.Millisecond, StepInterval: 250 * time.Millisecond}
}

// examination is one attempt on a step.
type examination struct {
	step issuer.ParkedStep
	// attempt counts from 0.
	attempt  int
	isUrgent bool
}

type attempts struct {
	count    int
	nextTime clock.Instant
}

// invalidSearch says when the block at height is searched again.
type invalidSearch struct {
	height   uint64
	nextTime clock.Instant
}

// Resolver is one replica's resolver. It is not safe for concurrent use.
type Resolver struct {
	id      proof.ReplicaID
	archive Archive
	host    Host
	options Options

	lastScan, nextScan clock.Instant
	cursor             uint64
	spilledCursor      []byte
	isMidScan          bool
	attempts           map[issuer.StepKey]attempts
	// budgetTime is when the steps examined so far would have been due at one per StepInterval.
	budgetTime clock.Instant
	// lastExamined orders the authors, so that one with many parked steps starves no other.
	lastExamined map[label.LedgerID]clock.Instant
	// invalidSearches limits the searches for an author's invalid statement.
	invalidSearches map[label.LedgerID]invalidSearch
	searchCount     int
	exchange
	throttle
}

// New returns the Resolver of replica id.
func New(id proof.ReplicaID, archive Archive, host Host, options Options) *Resolver {
	return &Resolver{
		id: id, archive: archive, host: host, options: options, throttle: newThrottle(), attempts: map[issuer.StepKey]attempts{},
		lastExamined: map[label.LedgerID]clock.Instant{}, invalidSearches: map[label.LedgerID]invalidSearch{},
	}
}

// HandleCommit tells r that the registry may have changed.
func (r *Resolver) HandleCommit() { r.nextScan = min(r.nextScan, r.lastScan.Add(scanInterval)) }

// Advance scans registry if that is due, and returns when it is due again.
// blockTime is the time that a new block would have.
func (r *Resolver) Advance(now clock.Instant, blockTime receipt.Timestamp, registry Registry) clock.Instant {
	r.now, r.blockTime = now, blockTime
	if now < r.nextScan {
		return r.nextScan
	}
	r.lastScan, r.nextScan, r.isBacklogged = now, clock.Never, r.host.IsBacklogged()
	registry.ScanInvalidStatements(func(author label.LedgerID, height uint64) bool {
		r.scheduleScan(idleScanInterval)
		if previous := r.invalidSearches[author]; !r.host.IsAccused(author) && (height != previous.height || now >= previous.nextTime) {
			r.invalidSearches[author] = invalidSearch{height, now.Add(retryDelay << maxBackoffDoublings)}
			r.searchForEvidence(examination{}, func(archive Archive) *proof.Evidence { return archive.findInvalidStatement(author, height) })
		}
		return true
	})
	r.examineSecondSpends(registry.ListSecondSpends())
	r.budgetTime = max(r.budgetTime, now.Add(-burstStepCount*r.options.StepInterval))
	for _, step := range r.selectSteps(now, registry) {
		// Half of the burst is reserved for authors that have not just been examined.
		limit := now.Add(-burstStepCount / 2 * r.options.StepInterval)
		if r.lastExamined[step.Author] < limit {
			limit = now
		}
		if r.budgetTime >= limit || r.searchCount >= burstStepCount {
			break
		}
		r.budgetTime, r.lastExamined[step.Author] = r.budgetTime.Add(r.options.StepInterval), now
		r.examineStep(step, false)
	}
	return r.nextScan
}

// examineSecondSpends needs no ParkedDelay and has its own budget, so that neither lag nor a flood delays it.
func (r *Resolver) examineSecondSpends(steps []issuer.ParkedStep) {
	for _, step := range steps {
		previous := r.attempts[step.Key]
		if previous.count >= urgentAttemptCount || r.host.IsAccused(step.Source) {
			continue
		}
		r.scheduleScan(scanInterval)
		if r.now >= previous.nextTime && r.urgentBudget.IsAvailable(r.now) && r.searchCount < 2*burstStepCount {
			r.examineStep(step, true)
		}
	}
}

func (r *Resolver) scheduleScan(delay time.Duration) {
	r.nextScan = min(r.nextScan, r.lastScan.Add(delay))
}

// selectStep adds step to selected, which keeps only the most urgent step of each author.
func (r *Resolver) selectStep(selected []issuer.ParkedStep, step issuer.ParkedStep) []issuer.ParkedStep {
	if r.attempts[step.Key].count == 0 {
		r.scheduleScan(scanInterval)
	}
	index := slices.IndexFunc(selected, func(other issuer.ParkedStep) bool { return other.Author == step.Author })
	if index < 0 {
		return append(selected, step)
	}
	if r.isMoreUrgent(&step, &selected[index]) {
		selected[index] = step
	}
	return selected
}

// selectSteps continues the scan, and returns each author's least examined due step.
func (r *Resolver) selectSteps(now clock.Instant, registry Registry) (selected []issuer.ParkedStep) {
	remaining := scanStepCount
	visit := func(step issuer.ParkedStep) bool {
		remaining--
		r.scheduleScan(idleScanInterval)
		if r.blockTime.Sub(step.ParkedAt) < r.options.ParkedDelay {
			r.scheduleScan(scanInterval)
		} else if previous := r.attempts[step.Key]; now < previous.nextTime {
			r.scheduleScan(max(previous.nextTime.Sub(now), scanInterval))
		} else if r.isExplainedByLag(&step, registry) || (previous.count > 0 && !r.retryBudget.IsAvailable(now)) {
			r.scheduleScan(scanInterval)
		} else {
			remaining -= computeLookupCost(step.Kind)
			if r.needsExamination(step, registry) {
				selected = r.selectStep(selected, step)
			}
		}
		return remaining > 0
	}
	var isDone bool
	r.cursor, isDone = registry.ScanParkedSteps(r.cursor, visit)
	if isDone {
		r.cursor = 0
		if r.isMidScan {
			r.scheduleScan(idleScanInterval)
		}
	}
	r.isMidScan, remaining = !isDone, scanStepCount/spilledStepCost
	if registry.ScanSpilledSteps(r.spilledCursor, func(step issuer.ParkedStep) bool {
		r.spilledCursor = step.Key[:]
		return visit(step)
	}) {
		r.spilledCursor = nil
	}
	slices.SortStableFunc(selected, func(a, b issuer.ParkedStep) int {
		return cmp.Compare(r.lastExamined[a.Author], r.lastExamined[b.Author])
	})
	return selected
}

// isMoreUrgent orders one author's steps. Its Exports usually just follow its other
// parked steps, and an earlier step is the likelier cause of a later one.
func (r *Resolver) isMoreUrgent(step, other *issuer.ParkedStep) bool {
	return cmp.Or(
		cmp.Compare(r.attempts[step.Key].count, r.attempts[other.Key].count),
		cmp.Compare(other.Kind, step.Kind), // KindExport is the lowest.
		cmp.Compare(step.ParkedAt, other.ParkedAt),
	) < 0
}

// needsExamination is false for an Export whose author is already accused, and
// for a step that only waits for another parked step.
func (r *Resolver) needsExamination(step issuer.ParkedStep, registry Registry) bool {
	if r.archive.Keyring.RetiredLedgers().Contains(step.Source) {
		return false // A retired ledger's statements are final, so none can be relayed.
	}
	if step.Kind == message.KindExport {
		return !r.host.IsAccused(step.Author)
	}
	key := issuer.StepKey{byte(message.KindExport)}
	copy(key[1:], step.Missing[:])
	_, isExportParked := registry.FindParkedStep(key)
	return !isExportParked
}

// computeLookupCost returns how many visits of a scan needsExamination is worth. Its lookup may read the disk.
func computeLookupCost(kind message.Kind) int {
	if kind == message.KindExport {
		return 0
	}
	return spilledStepCost
}

// computeBlockLimit starts small: most conflicts are recent, and a busy receipt is in hundreds of blocks.
// It ends without a limit, because a liar can put any number of blocks under an index key.
func computeBlockLimit(attempt int) int {
	if attempt > maxBackoffDoublings {
		return math.MaxInt
	}
	return 8 << (2 * attempt)
}

func (r *Resolver) examineStep(step issuer.ParkedStep, isUrgent bool) {
	if len(r.attempts) == maxTrackedSteps {
		clear(r.attempts)
	}
	attempt := r.attempts[step.Key].count
	r.attempts[step.Key] = attempts{attempt + 1, r.now.Add(retryDelay << min(attempt, maxBackoffDoublings))}
	current := examination{step, attempt, isUrgent}
	if !r.host.IsAccused(step.Author) && step.Kind != message.KindRestore {
		r.searchForEvidence(current, func(archive Archive) *proof.Evidence {
			return archive.findStepConflict(&step, computeBlockLimit(attempt))
		})
	}
	// An Export consumes what its own author produced. An honest author has sent
	// that statement earlier on the same channel, and a dishonest one would not answer.
	if step.Kind != message.KindExport {
		r.requestProducer(current)
	}
}

// getSubject returns what a statement of the given kind decides about the input of step.
func getSubject(kind message.Kind, step *issuer.ParkedStep) proof.Subject {
	if kind == message.KindExport {
		return proof.Subject{Receipt: step.Input.ID, Version: step.Input.Version}
	}
	return proof.Subject{Order: step.OrderID}
}

func (r *Resolver) searchForEvidence(current examination, find func(Archive) *proof.Evidence) {
	var evidence *proof.Evidence
	r.searchCount++
	r.runSearch(func(archive Archive) { evidence = find(archive) }, func(readBytes int) {
		r.chargeAttempt(current, readBytes)
		r.searchCount--
		if evidence != nil {
			r.host.SubmitAccusation(evidence)
		}
	})
}
