package auditor

import (
	"slices"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
)

const (
	// Sizes of the tracker's tables of orders and of batches.
	maxTrackedOrders  = 1 << 21
	maxTrackedBatches = 1 << 19
)

// suspect is an observation whose class is not observationNew.
type suspect struct {
	auditquery.Observation
	class observationClass
	// feeds is set for observationConflicting.
	feeds feedPair
}

// tracker finds the observations that may conflict with an earlier one. It is safe for concurrent
// use. Each table has its own mutex, so the blocks of several ledgers pass through them as in a pipeline.
type tracker struct {
	// seed is secret, so that no ledger can choose IDs whose keys collide.
	seed     hashKey
	batches  recentMap[struct{}]
	exports  exportedVersions
	outcomes recentMap[message.Kind]
	paths    *pathTracker

	batchesMutex, exportsMutex, outcomesMutex sync.Mutex
}

// keyedObservation has the key of an observation in its table, and the route of an Export.
type keyedObservation struct {
	auditquery.Observation
	key   uint64
	route exportRoute
}

// blockScratch holds the new observations of one block.
type blockScratch struct{ exports, outcomes []keyedObservation }

var scratchPool = sync.Pool{New: func() any { return new(blockScratch) }}

// blockCounts holds the number of new observations of a block, and of the Returns among them.
type blockCounts struct{ observationCount, returnCount int }

func newTracker(maxReceipts int) *tracker {
	return &tracker{
		seed: newHashKey(), batches: newRecentMap[struct{}](maxTrackedBatches), outcomes: newRecentMap[message.Kind](maxTrackedOrders),
		exports: exportedVersions{newRecentMap[versionRange](maxReceipts), newRecentMap[uint64](maxTrackedChunks)},
		paths:   newPathTracker(maxReceipts),
	}
}

// addBlock adds the observations of one block of receiver, and returns those that may conflict. isOld marks a block of the backfill.
func (t *tracker) addBlock(receiver label.LedgerID, block []byte, isOld bool) (counts blockCounts, suspects []suspect, err error) {
	scratch := scratchPool.Get().(*blockScratch)
	defer scratchPool.Put(scratch)
	scratch.exports, scratch.outcomes = scratch.exports[:0], scratch.outcomes[:0]
	isNewBatch := func(encoded []byte) bool { return t.addBatch(receiver, encoded) }
	err = auditquery.VisitObservations(block, isNewBatch, func(observation auditquery.Observation) {
		switch {
		case observation.Author == receiver: // No ledger has a channel to itself, so it has invented this.
		case observation.Kind == message.KindExport:
			key, route := t.hashExport(receiver, &observation)
			scratch.exports = append(scratch.exports, keyedObservation{observation, key, route})
		default:
			key := t.seed.hashBytes(observation.Subject.Order[:]) + uint64(observation.Author)
			scratch.outcomes = append(scratch.outcomes, keyedObservation{Observation: observation, key: key})
			if observation.Kind == message.KindReturn {
				counts.returnCount++
			}
		}
	})
	counts.observationCount = len(scratch.exports) + len(scratch.outcomes)
	t.paths.addExports(receiver, scratch.exports, isOld, time.Now())
	return counts, append(t.addExports(receiver, scratch.exports, isOld), t.addOutcomes(scratch.outcomes, isOld)...), err
}

func (t *tracker) addBatch(receiver label.LedgerID, encoded []byte) (isNew bool) {
	key := t.seed.hashBytes(encoded) + uint64(receiver)
	t.batchesMutex.Lock()
	defer t.batchesMutex.Unlock()
	return t.batches.addKey(key)
}

func (t *tracker) addExports(receiver label.LedgerID, exports []keyedObservation, isOld bool) (suspects []suspect) {
	t.exportsMutex.Lock()
	defer t.exportsMutex.Unlock()
	for chunk := range slices.Chunk(exports, prefetchCount) {
		for index := range chunk {
			t.exports.receipts.prefetchKey(chunk[index].key)
		}
		for index := range chunk {
			export := &chunk[index]
			switch class := t.exports.addVersion(export.key, export.Subject.Version, export.route, isOld); class {
			case observationNew:
			case observationConflicting:
				suspects = append(suspects, suspect{export.Observation, class, feedPair{t.exports.findOtherDestination(export.key, export.route), receiver}})
			default:
				suspects = append(suspects, suspect{Observation: export.Observation, class: class})
			}
		}
	}
	return suspects
}

func (t *tracker) addOutcomes(outcomes []keyedObservation, isOld bool) (suspects []suspect) {
	t.outcomesMutex.Lock()
	defer t.outcomesMutex.Unlock()
	for chunk := range slices.Chunk(outcomes, prefetchCount) {
		for index := range chunk {
			t.outcomes.prefetchKey(chunk[index].key)
		}
		for index := range chunk {
			outcome := &chunk[index]
			previous, found := t.outcomes.getValue(outcome.key)
			t.outcomes.setValue(outcome.key, outcome.Kind, isOld)
			if found && previous != outcome.Kind {
				suspects = append(suspects, suspect{Observation: outcome.Observation, class: observationSuspect})
			}
		}
	}
	return suspects
}

func (t *tracker) countEvictedReceipts() uint64 {
	t.exportsMutex.Lock()
	defer t.exportsMutex.Unlock()
	return t.exports.receipts.evictedCount
}

func (t *tracker) hashExport(receiver label.LedgerID, observation *auditquery.Observation) (receiptKey uint64, route exportRoute) {
	receiptKey = t.seed.hashBytes(observation.Subject.Receipt[:])
	hash := t.seed.hashWords(receiptKey, observation.Subject.Version, uint64(observation.Author))
	return receiptKey, exportRoute(hash<<ledgerBits) | exportRoute(receiver)
}
