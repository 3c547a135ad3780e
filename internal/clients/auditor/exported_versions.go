package auditor

import "github.com/tevora-clearing/tessera/label"

const (
	// chunkSize is the number of consecutive versions that share a bitmap.
	chunkSize = 64
	// maxTrackedChunks bounds the bitmaps besides each receipt's highest.
	maxTrackedChunks = 1 << 22
)

// versionRange covers the exported versions of one receipt.
type versionRange struct {
	lowestChunk, highestChunk uint64
	// bitmap is that of highestChunk.
	bitmap uint64
	// firstRoute and lastRoute are those of the first and the last new version that was added.
	firstRoute, lastRoute exportRoute
}

// exportRoute is 24 bits of an unpredictable hash of an Export's version and author, then its destination.
type exportRoute uint32

// conflictsWith reports whether one author exported one version to two destinations, and so under two orders.
func (r exportRoute) conflictsWith(other exportRoute) bool {
	return r != other && r>>ledgerBits == other>>ledgerBits
}

// observationClass says how an observation relates to the earlier ones.
type observationClass uint8

const (
	observationNew observationClass = iota
	// observationSuspect may conflict. A ledger can send any number of these without leaving evidence.
	observationSuspect
	// observationConflicting is evidence against its author, barring a hash collision.
	observationConflicting
)

// exportedVersions is a set of receipt versions, at one bit each. When it has
// evicted a receipt's old bitmap, it takes all versions in it to be exported.
type exportedVersions struct {
	receipts recentMap[versionRange]
	chunks   recentMap[uint64]
}

// addVersion reports whether version of the receipt may have been added before.
// receiptKey must be unpredictable. isOld is as for recentMap.setValue.
func (e *exportedVersions) addVersion(receiptKey, version uint64, route exportRoute, isOld bool) observationClass {
	chunk, bit := version/chunkSize, uint64(1)<<(version%chunkSize)
	known, found := e.receipts.getValue(receiptKey)
	if !found {
		known = versionRange{lowestChunk: chunk, highestChunk: chunk, firstRoute: route}
	}
	if chunk > known.highestChunk {
		e.chunks.setValue(makeChunkKey(receiptKey, known.highestChunk), known.bitmap, isOld)
		known.highestChunk, known.bitmap = chunk, 0
	}
	bitmap := known.bitmap
	if chunk == known.highestChunk {
		known.bitmap |= bit
	} else {
		key := makeChunkKey(receiptKey, chunk)
		bitmap, found = e.chunks.getValue(key)
		if !found && chunk >= known.lowestChunk && e.chunks.evictedCount > 0 {
			bitmap = ^uint64(0)
		}
		e.chunks.setValue(key, bitmap|bit, isOld)
		known.lowestChunk = min(known.lowestChunk, chunk)
	}
	class := observationSuspect
	if bitmap&bit == 0 {
		class, known.lastRoute = observationNew, route
	} else if route.conflictsWith(known.firstRoute) || route.conflictsWith(known.lastRoute) {
		class = observationConflicting
	}
	e.receipts.setValue(receiptKey, known, isOld)
	return class
}

// findOtherDestination takes a route for which addVersion has just returned observationConflicting.
func (e *exportedVersions) findOtherDestination(receiptKey uint64, route exportRoute) label.LedgerID {
	known, _ := e.receipts.getValue(receiptKey)
	if route.conflictsWith(known.firstRoute) {
		return label.LedgerID(known.firstRoute)
	}
	return label.LedgerID(known.lastRoute)
}

func makeChunkKey(receiptKey, chunk uint64) uint64 { return receiptKey + chunk }
