package auditor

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
}

// exportedVersions is a set of receipt versions, at one bit each. When it has
// evicted a receipt's old bitmap, it takes all versions in it to be exported.
type exportedVersions struct {
	receipts recentMap[versionRange]
	chunks   recentMap[uint64]
}

// addVersion reports whether version of the receipt may have been added before.
// receiptKey must be unpredictable. isOld is as for recentMap.setValue.
func (e *exportedVersions) addVersion(receiptKey, version uint64, isOld bool) (mayBeRepeated bool) {
	chunk, bit := version/chunkSize, uint64(1)<<(version%chunkSize)
	known, found := e.receipts.getValue(receiptKey)
	if !found {
		known = versionRange{lowestChunk: chunk, highestChunk: chunk}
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
		if bitmap, found = e.chunks.getValue(key); !found && chunk >= known.lowestChunk && e.chunks.hasDropped {
			bitmap = ^uint64(0)
		}
		e.chunks.setValue(key, bitmap|bit, isOld)
		known.lowestChunk = min(known.lowestChunk, chunk)
	}
	e.receipts.setValue(receiptKey, known, isOld)
	return bitmap&bit != 0
}

func makeChunkKey(receiptKey, chunk uint64) uint64 { return receiptKey + chunk }
