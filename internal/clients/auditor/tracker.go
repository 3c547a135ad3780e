package auditor

import (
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

// tracker finds the observations that may conflict with an earlier one. It is safe for concurrent use.
type tracker struct {
	mutex sync.Mutex
	// seed is secret, so that no ledger can choose IDs whose keys collide.
	seed     hashKey
	batches  recentMap[struct{}]
	exports  exportedVersions
	outcomes recentMap[message.Kind]
	paths    *pathTracker
}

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
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isNewBatch := func(encoded []byte) bool {
		return t.batches.addKey(t.seed.hashBytes(encoded) + uint64(receiver))
	}
	now := time.Now()
	err = auditquery.VisitObservations(block, isNewBatch, func(observation auditquery.Observation) {
		if observation.Author == receiver {
			return // No ledger has a channel to itself, so it has invented this.
		}
		counts.observationCount++
		switch observation.Kind {
		case message.KindExport:
			t.paths.addMove(observation.Subject.Receipt, newMove(observation.Subject.Version, false, observation.Author, receiver), isOld, now)
		case message.KindReturn:
			counts.returnCount++
		default:
		}
		added := suspect{Observation: observation, class: t.addObservation(receiver, &observation, isOld)}
		if added.class == observationConflicting {
			added.feeds = feedPair{t.exports.findOtherDestination(t.hashExport(receiver, &observation)), receiver}
		}
		if added.class != observationNew {
			suspects = append(suspects, added)
		}
	})
	return counts, suspects, err
}

func (t *tracker) countEvictedReceipts() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.exports.receipts.evictedCount
}

func (t *tracker) hashExport(receiver label.LedgerID, observation *auditquery.Observation) (receiptKey uint64, route exportRoute) {
	receiptKey = t.seed.hashBytes(observation.Subject.Receipt[:])
	hash := t.seed.hashWords(receiptKey, observation.Subject.Version, uint64(observation.Author))
	return receiptKey, exportRoute(hash<<ledgerBits) | exportRoute(receiver)
}

func (t *tracker) addObservation(receiver label.LedgerID, observation *auditquery.Observation, isOld bool) observationClass {
	if observation.Kind == message.KindExport {
		key, route := t.hashExport(receiver, observation)
		return t.exports.addVersion(key, observation.Subject.Version, route, isOld)
	}
	key := t.seed.hashBytes(observation.Subject.Order[:]) + uint64(observation.Author)
	previous, found := t.outcomes.getValue(key)
	t.outcomes.setValue(key, observation.Kind, isOld)
	if found && previous != observation.Kind {
		return observationSuspect
	}
	return observationNew
}
