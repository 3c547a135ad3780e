package signature

import (
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/tevora-clearing/tessera/internal/common/hashing"
	"github.com/tevora-clearing/tessera/signing"
)

// maxVectorBatchSize is how many items share one inversion.
const maxVectorBatchSize = 256

// vectorVerifier computes s*B - k*A for one signature per lane, and compares it with R.
// There is no combined batch equation, so an invalid signature costs only one more
// square root, and no other signature is verified again.
type vectorVerifier struct {
	*backend
	keys *keyCache
}

func newPlatformVerifier() signing.Verifier {
	if len(backends) == 0 {
		return newLibraryVerifier()
	}
	return &vectorVerifier{backends[0], newKeyCache(maxNarrowTables, maxWideTables)}
}

// vectorBatch is the state of one call of VerifyBatch.
type vectorBatch struct {
	*workspace
	keys [maxVectorBatchSize]itemKey
	// indexes lists the well-formed items in the order of their lanes.
	indexes []int

	// These describe the distinct keys that are not cached.
	newKeys    []uint256
	newTables  []combTable
	newEntries []combEntry
}

func (v *vectorVerifier) VerifyBatch(items []signing.Item, valid []bool) {
	b := v.verifierPool.Get().(*vectorBatch)
	defer v.verifierPool.Put(b)
	for group := range slices.Chunk(items, maxVectorBatchSize) {
		v.keys.pinKeys(group, b.keys[:])
		b.buildMissingTables(group)
		b.verifyItems(group, valid)
		if promoted := v.keys.unpinKeys(group, b.keys[:], valid); len(promoted) > 0 {
			b.buildPromotedTables(promoted)
			v.keys.publishKeys(promoted)
		}
		// The pool must not keep addresses in the cache, whose memory is freed with v.
		clear(b.keys[:len(group)])
		valid = valid[len(group):]
	}
}

func (b *vectorBatch) buildMissingTables(items []signing.Item) {
	var tableIndexes [maxVectorBatchSize]uint8
	b.newKeys, b.newTables = b.newKeys[:0], b.newTables[:0]
	for index := range items {
		if b.keys[index].cached == nil {
			key := decodeUint256(items[index].PublicKey[:])
			tableIndex := slices.Index(b.newKeys, key)
			if tableIndex < 0 {
				tableIndex, b.newKeys = len(b.newKeys), append(b.newKeys, key)
			}
			tableIndexes[index] = uint8(tableIndex)
		}
	}
	entryCount := len(b.newKeys) * narrowShape.countEntries()
	b.newEntries = slices.Grow(b.newEntries[:0], entryCount)[:entryCount]
	for entries := range slices.Chunk(b.newEntries, narrowShape.countEntries()) {
		b.newTables = append(b.newTables, combTable{narrowShape, entries})
	}
	b.buildTables(b.newTables, b.newKeys)
	for index := range items {
		if b.keys[index].cached == nil {
			b.keys[index].combTable = b.newTables[tableIndexes[index]]
		}
	}
}

func (b *vectorBatch) buildPromotedTables(keys []itemKey) {
	tables, encodings := make([]combTable, len(keys)), make([]uint256, len(keys))
	for index, key := range keys {
		tables[index], encodings[index] = key.combTable, decodeUint256(key.cached.publicKey[:])
	}
	b.buildTables(tables, encodings)
}

func (b *vectorBatch) verifyItems(items []signing.Item, valid []bool) {
	clear(valid[:len(items)])
	// A vector takes as long as its narrowest table, so equal shapes go together.
	b.indexes, b.sums = b.indexes[:0], b.sums[:0]
	for _, shape := range []*combShape{narrowShape, wideShape} {
		for index := range items {
			if b.keys[index].shape == shape && scalar.ScMinimalVartime(items[index].Signature[32:]) {
				b.indexes = append(b.indexes, index)
			}
		}
	}
	for lanes := range slices.Chunk(b.indexes, b.laneCount) {
		b.appendCommitments(items, lanes)
	}
	b.normalizePoints(b.sums)
	sums := b.sums
	for lanes := range slices.Chunk(b.indexes, b.laneCount) {
		var commitments [maxLaneCount]uint256
		for lane, index := range lanes {
			commitments[lane] = decodeUint256(items[index].Signature[:32])
		}
		isEqual := b.compareCommitments(&sums[0], commitments[:len(lanes)])
		for lane, index := range lanes {
			valid[index] = isEqual[lane]
		}
		sums = sums[1:]
	}
}

// appendCommitments appends s*B - k*A, with k = SHA-512(R, A, digest), to b.sums.
func (b *vectorBatch) appendCommitments(items []signing.Item, lanes []int) {
	var messages [maxLaneCount][96]byte
	var digests [maxLaneCount][64]byte
	for lane, index := range lanes {
		messages[lane] = encodeChallengeInput(&items[index])
	}
	hashing.Sum512Batch(digests[:], messages[:len(lanes)], len(messages[0]))
	var keyTerms, baseTerms [maxLaneCount]combTerm
	baseTable := b.getBaseTable()
	for lane, index := range lanes {
		keyTerms[lane] = combTerm{combTable: b.keys[index].combTable, scalar: reduceWide(&digests[lane]), isNegated: true}
		baseTerms[lane] = combTerm{combTable: baseTable, scalar: decodeUint256(items[index].Signature[32:])}
	}
	b.appendSums(keyTerms[:len(lanes)], baseTerms[:len(lanes)])
}

// compareCommitments returns the lanes in which the encoded R is on the curve and
// 8 * (expected - R) is the identity. expected is normalized. It overwrites both arguments.
func (w *workspace) compareCommitments(expected *pointVector, commitments []uint256) (isEqual [maxLaneCount]bool) {
	// An honest signer's R is the canonical encoding of expected, and needs no decoding.
	for lane := range commitments {
		isEqual[lane] = w.encodePoint(expected, lane) == commitments[lane]
		commitments[lane][3] ^= signBit
	}
	if !slices.Contains(isEqual[:len(commitments)], false) {
		return isEqual
	}
	isOnCurve := w.decodePoints(&w.point, commitments)
	expected.z = w.one
	w.multiplyElements(&expected.t, &expected.x, &expected.y)
	w.addPoint(expected, &w.point)
	// The points with x = 0 are those of order 1 and 2, so two doublings are enough.
	w.doublePoint(expected, 2)
	for lane := range commitments {
		isEqual[lane] = isOnCurve[lane] && w.isZeroLane(&expected.x, lane)
	}
	return isEqual
}
