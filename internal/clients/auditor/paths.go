package auditor

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// maxBrokenPaths bounds pathTracker.broken. Feeds that are a second apart break up to a second of transfers.
	maxBrokenPaths = 1 << 20
	// maxOldBrokenPaths bounds those that one backfill adds. A pruned archive breaks every path through its ledger.
	maxOldBrokenPaths = 1 << 12
)

// pathEnd is one end of a pathSpan. position orders a receipt's moves.
type pathEnd struct {
	position uint32
	ledger   label.LedgerID
}

// pathSpan holds where the lowest of some moves of a receipt starts, and where the highest one ends.
type pathSpan struct{ low, high pathEnd }

// newMove returns the span of one Export of version or, with isReturn, of the Return that followed it.
func newMove(version uint64, isReturn bool, from, to label.LedgerID) pathSpan {
	// No honest receipt reaches the limit. Moves at it count in the order of their arrival.
	position := 2 * uint32(min(version, math.MaxUint32/2))
	if isReturn {
		position++
	}
	return pathSpan{pathEnd{position, from}, pathEnd{position, to}}
}

// path summarizes moves of one receipt, added in any order. Each ledger has a random weight.
// imbalance sums the weights of the moves' destinations minus those of their sources, except
// for the span's two ends. So it is 0 if every move starts where another one ended.
type path struct {
	pathSpan
	imbalance uint64
}

// brokenPath is a receipt with a move that starts where no known move has ended.
type brokenPath struct {
	id receipt.ID
	// exporter is the source of the move that broke the path.
	exporter label.LedgerID
	isOld    bool
	// dueImbalance is the part of imbalance up to position ceiling, which was the highest at time since.
	// It tells a lasting gap from the changing ones of a receipt that moves faster than the feeds.
	imbalance, dueImbalance uint64
	ceiling                 uint32
	since                   time.Time
}

// pathTracker finds the receipts that a ledger exported without having received them. Its
// memory per receipt does not depend on the number of moves. It is safe for concurrent use.
type pathTracker struct {
	mutex sync.Mutex
	// seed and weights are secret, so that no ledger can make keys collide or imbalances cancel.
	seed    hashKey
	weights [label.MaxLedgers]uint64
	spans   recentMap[pathSpan]
	broken  map[uint64]brokenPath
	// oldPaths holds the backfill's moves. It reads the archives at different rates, so most of these are broken until it ends.
	oldPaths map[receipt.ID]path
	// resumedKeys holds the keys whose spans are not from the checkpoint. It is nil without one, and after joinOldPaths.
	resumedKeys map[uint64]bool
	// droppedCount counts the broken paths and old moves that exceeded a limit.
	droppedCount uint64
}

func newPathTracker(maxReceipts int) *pathTracker {
	t := &pathTracker{spans: newRecentMap[pathSpan](maxReceipts), broken: map[uint64]brokenPath{}, oldPaths: map[receipt.ID]path{}}
	t.setSeed(newHashKey())
	return t
}

func (t *pathTracker) setSeed(seed hashKey) {
	t.seed = seed
	for ledger := range t.weights {
		t.weights[ledger] = seed.hashWords(uint64(ledger))
	}
}

// joinPaths returns the union of two paths, and the ledger at which the later one starts.
func (t *pathTracker) joinPaths(known, added path) (joined path, exporter label.LedgerID) {
	outer, inner := pathSpan{known.low, added.high}, pathSpan{added.low, known.high}
	if inner.low.position < outer.low.position {
		outer.low, inner.low = inner.low, outer.low
	}
	if inner.high.position > outer.high.position {
		outer.high, inner.high = inner.high, outer.high
	}
	return path{outer, known.imbalance + added.imbalance + t.weights[inner.high.ledger] - t.weights[inner.low.ledger]}, inner.low.ledger
}

// addMove must be called once per move. isOld selects the backfill's table.
func (t *pathTracker) addMove(id receipt.ID, move pathSpan, isOld bool, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.addKeyedMove(t.seed.hashBytes(id[:]), id, move, isOld, now)
}

// addExports is addMove for the Exports that receiver has received.
func (t *pathTracker) addExports(receiver label.LedgerID, exports []keyedObservation, isOld bool, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var keys [prefetchCount]uint64
	for chunk := range slices.Chunk(exports, prefetchCount) {
		for index := range chunk {
			keys[index] = t.seed.hashBytes(chunk[index].Subject.Receipt[:])
		}
		for _, key := range keys[:len(chunk)] {
			t.spans.prefetchKey(key)
		}
		for index := range chunk {
			subject := &chunk[index].Subject
			t.addKeyedMove(keys[index], subject.Receipt, newMove(subject.Version, false, chunk[index].Author, receiver), isOld, now)
		}
	}
}

func (t *pathTracker) addKeyedMove(key uint64, id receipt.ID, move pathSpan, isOld bool, now time.Time) {
	added := path{pathSpan: move}
	if !isOld {
		t.addPath(key, id, added, false, now)
		return
	}
	known, found := t.oldPaths[id]
	switch {
	case found:
		t.oldPaths[id], _ = t.joinPaths(known, added)
	case len(t.oldPaths) < t.spans.capacity/2:
		t.oldPaths[id] = added
	default:
		t.droppedCount++
	}
}

// addPath needs the mutex. It takes the key of id, and reports whether the receipt's path has become broken.
func (t *pathTracker) addPath(key uint64, id receipt.ID, added path, isOld bool, now time.Time) (isNewlyBroken bool) {
	t.maybeDetachSpan(key, id)
	joined, exporter := added, added.low.ledger
	if known, found := t.spans.getValue(key); found {
		joined, exporter = t.joinPaths(path{pathSpan: known}, added)
	}
	t.spans.setValue(key, joined.pathSpan, isOld)
	if joined.imbalance == 0 {
		return false
	}
	broken, wasBroken := t.broken[key]
	broken.imbalance += joined.imbalance
	if wasBroken && added.low.position <= broken.ceiling {
		broken.dueImbalance += joined.imbalance
	}
	if broken.dueImbalance == 0 {
		broken = brokenPath{id, exporter, isOld, broken.imbalance, broken.imbalance, joined.high.position, now}
	}
	switch {
	case broken.imbalance == 0:
		delete(t.broken, key)
	case wasBroken || len(t.broken) < maxBrokenPaths:
		t.broken[key] = broken
		return !wasBroken
	default:
		t.droppedCount++
	}
	return false
}

// breakPath schedules an investigation of id, whose path an invented move in a feed may have connected.
func (t *pathTracker) breakPath(id receipt.ID, exporter label.LedgerID, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	key := t.seed.hashBytes(id[:])
	if _, isBroken := t.broken[key]; !isBroken && len(t.broken) < maxBrokenPaths {
		span, _ := t.spans.getValue(key)
		t.broken[key] = brokenPath{id, exporter, false, 1, 1, span.high.position, now}
	}
}

// joinOldPaths adds the backfill's paths to the others.
func (t *pathTracker) joinOldPaths(now time.Time) {
	t.mutex.Lock()
	oldPaths := t.oldPaths
	t.oldPaths, t.resumedKeys = map[receipt.ID]path{}, nil
	t.mutex.Unlock()
	brokenCount := 0
	for id, old := range oldPaths {
		t.mutex.Lock()
		key := t.seed.hashBytes(id[:])
		isNewlyBroken := t.addPath(key, id, old, true, now)
		if isNewlyBroken && brokenCount == maxOldBrokenPaths {
			delete(t.broken, key)
			t.droppedCount++
		} else if isNewlyBroken {
			brokenCount++
		}
		t.mutex.Unlock()
	}
}

// takeBrokenPath returns a path for which isDue holds, and sets its time to retryAt. It prefers new
// moves, and then the exporters in turn from firstExporter, so that one ledger's gaps hide no other's.
func (t *pathTracker) takeBrokenPath(firstExporter label.LedgerID, retryAt time.Time, isDue func(brokenPath) bool) (taken brokenPath, found bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	computeRank := func(broken brokenPath) int {
		if broken.isOld {
			return label.MaxLedgers + int(broken.exporter-firstExporter)
		}
		return int(broken.exporter - firstExporter)
	}
	for _, broken := range t.broken {
		if (!found || computeRank(broken) < computeRank(taken)) && isDue(broken) {
			taken, found = broken, true
		}
	}
	if found {
		taken.since = retryAt
		t.broken[t.seed.hashBytes(taken.id[:])] = taken
	}
	return taken, found
}

// finishBrokenPath discards the imbalance that the investigation of taken has covered. Later moves stay unchecked.
func (t *pathTracker) finishBrokenPath(taken brokenPath, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	key := t.seed.hashBytes(taken.id[:])
	broken, found := t.broken[key]
	if !found || !broken.since.Equal(taken.since) {
		return
	}
	remainder := broken.imbalance - broken.dueImbalance
	if remainder == 0 {
		delete(t.broken, key)
		return
	}
	span, _ := t.spans.getValue(key)
	t.broken[key] = brokenPath{broken.id, broken.exporter, false, remainder, remainder, span.high.position, now}
}

// takeDroppedCount returns droppedCount and resets it.
func (t *pathTracker) takeDroppedCount() (count uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	count, t.droppedCount = t.droppedCount, 0
	return count
}
