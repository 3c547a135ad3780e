package signature

import (
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"golang.org/x/sys/cpu"

	"github.com/tevora-clearing/tessera/internal/hashing"
)

// maxVectorBatchSize is how many items are sorted into cached and uncached at once.
const maxVectorBatchSize = 256

// hasIFMA is false under GODEBUG=cpu.avx512ifma=off, which selects the library.
var hasIFMA = cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512IFMA

var workspacePool = sync.Pool{New: func() any { return new(workspace) }}

// vectorVerifier checks 8 * (R + k*A - s*B) = 0 for eight signatures at a time, one
// per AVX-512 lane. There is no combined batch equation, so an invalid signature
// costs the same as a valid one and has no effect on the others.
type vectorVerifier struct {
	keys *keyCache
}

func newPlatformVerifier() Verifier {
	if !hasIFMA {
		return newLibraryVerifier()
	}
	return &vectorVerifier{keys: newKeyCache(maxCachedKeys)}
}

// vectorBatch is the state of one call of VerifyBatch.
type vectorBatch struct {
	*workspace
	items []Item
	valid []bool
	keys  [maxVectorBatchSize]*cachedKey
}

func (v *vectorVerifier) VerifyBatch(items []Item, valid []bool) {
	w := workspacePool.Get().(*workspace)
	defer workspacePool.Put(w)
	for start := 0; start < len(items); start += maxVectorBatchSize {
		end := min(start+maxVectorBatchSize, len(items))
		batch := vectorBatch{workspace: w, items: items[start:end], valid: valid[start:end]}
		v.keys.pinKeys(batch.items, batch.keys[:])
		batch.verifyItems()
		for _, entry := range v.keys.unpinKeys(batch.items, batch.keys[:], batch.valid) {
			w.buildCombTable(entry.table[:], entry.publicKey)
			v.keys.publishKey(entry)
		}
	}
}

func countVectors(valueCount int) int { return (valueCount + laneCount - 1) / laneCount }

func (b *vectorBatch) verifyItems() {
	indexes := b.itemIndexes[:len(b.items)]
	uncachedCount, firstCached := 0, len(indexes)
	for index := range b.items {
		if b.keys[index] == nil {
			indexes[uncachedCount] = uint8(index)
			uncachedCount++
		} else {
			firstCached--
			indexes[firstCached] = uint8(index)
		}
	}
	// The spare lanes of the last uncached vector take cached items at no cost.
	boundary := min(countVectors(uncachedCount)*laneCount, len(indexes))
	for group := range slices.Chunk(indexes[:boundary], maxDecodedPoints/2) {
		b.verifyUncached(group)
	}
	for group := range slices.Chunk(indexes[boundary:], maxDecodedPoints) {
		b.verifyCached(group)
	}
}

func getLanes[T any](values []T, vector int) []T {
	return values[vector*laneCount : min((vector+1)*laneCount, len(values))]
}

func (b *vectorBatch) verifyCached(indexes []uint8) {
	vectorCount := countVectors(len(indexes))
	for position, index := range indexes {
		b.encodings[position] = [32]byte(b.items[index].Signature[:32])
	}
	validLanes := b.decodePoints(vectorCount)
	for vector := range vectorCount {
		lanes := getLanes(indexes, vector)
		layout := b.setBaseRows(lanes)
		challenges := b.computeChallenges(lanes)
		for lane, index := range lanes {
			b.setRows(layout, lane, keyComb, b.keys[index].table[:], &challenges[lane])
		}
		b.sumRows(layout, keyComb)
		b.checkEquation(lanes, &b.points[vector], validLanes[vector])
	}
}

func (b *vectorBatch) verifyUncached(indexes []uint8) {
	vectorCount := countVectors(len(indexes))
	for position, index := range indexes {
		b.encodings[position] = [32]byte(b.items[index].Signature[:32])
		b.encodings[vectorCount*laneCount+position] = b.items[index].PublicKey
	}
	validLanes := b.decodePoints(2 * vectorCount)
	for vector := range vectorCount {
		lanes, otherTerms := getLanes(indexes, vector), &b.points[vector]
		b.sumRows(b.setBaseRows(lanes), baseComb)
		otherTerms.addPoint(&b.sum)
		challenges := b.computeChallenges(lanes)
		for lane := range lanes {
			b.setDigits(lane, challenges[lane])
		}
		computeMultiples(b.multiples[0][:], &b.points[vectorCount+vector])
		b.multiplyWindows(b.multiples[:], windowDigitCount)
		b.checkEquation(lanes, otherTerms, validLanes[vector]&validLanes[vectorCount+vector])
	}
}

// setBaseRows sets up the terms -s*B, and sets b.valid to whether s is canonical.
func (b *vectorBatch) setBaseRows(lanes []uint8) combLayout {
	layout, table := b.resetRows(len(lanes)), getBaseTable()
	for lane, index := range lanes {
		s := (*[32]byte)(b.items[index].Signature[32:])
		if b.valid[index] = scalar.ScMinimalVartime(s[:]); b.valid[index] {
			b.setRows(layout, lane, baseComb, table, s)
		}
	}
	return layout
}

// checkEquation clears b.valid unless 8 * (b.sum + otherTerms) is the identity. The
// points with x = 0 are those of order 1 and 2, so two doublings are enough.
func (b *vectorBatch) checkEquation(lanes []uint8, otherTerms *pointVector, validLanes uint8) {
	b.sum.addPoint(otherTerms)
	doublePoint(&b.sum, 2)
	validLanes &= b.sum.x.findZeroLanes()
	for lane, index := range lanes {
		b.valid[index] = b.valid[index] && validLanes>>lane&1 == 1
	}
}

// computeChallenges returns each lane's k = SHA-512(R, A, digest) modulo the group order.
func (b *vectorBatch) computeChallenges(lanes []uint8) (challenges [laneCount][32]byte) {
	var messages [laneCount][96]byte
	var digests [laneCount][64]byte
	for lane, index := range lanes {
		messages[lane] = b.items[index].encodeChallengeInput()
	}
	hashing.Sum512Batch(digests[:], messages[:len(lanes)])
	for lane := range lanes {
		challenges[lane] = encodeScalar(reduceDigest(digests[lane]))
	}
	return challenges
}
