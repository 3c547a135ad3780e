package signature

import (
	"crypto/sha512"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	edwards "github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/tevora-clearing/tessera/internal/common/hashing"
	"github.com/tevora-clearing/tessera/signing"
)

const (
	// maxDecodedKeys is the size of the direct-mapped cache of decoded public keys.
	maxDecodedKeys = 8192
	// maxEquationSize bounds the signatures of one equation, and so the work that
	// an invalid one causes.
	maxEquationSize = 256
	// weightSize is the size of a signature's weight in the equation, in bytes.
	weightSize = 16
)

// libraryVerifier is the portable Verifier, on curve25519-voi's arithmetic. It checks
// 8 * sum(z * (R + k*A - s*B)) = 0 with unpredictable weights z. Unlike the library's
// batch verifier, it has one term per distinct key A, and bisects a failed batch.
type libraryVerifier struct {
	seed maphash.Seed
	keys [maxDecodedKeys]atomic.Pointer[decodedKey]
}

type decodedKey struct {
	encoded [32]byte
	point   edwards.EdwardsPoint
}

// decodedItem is a well-formed item. Once it has a weight, k and s include it.
type decodedItem struct {
	index        int
	key          *decodedKey
	r            edwards.EdwardsPoint
	k, s, weight scalar.Scalar
}

// equation holds the buffers of one call of VerifyBatch.
type equation struct {
	items      []decodedItem
	transcript []byte
	points     []*edwards.EdwardsPoint
	factors    []*scalar.Scalar
	keyFactors [maxEquationSize]scalar.Scalar
	keyIndexes map[*decodedKey]int
}

var equationPool = sync.Pool{New: func() any { return &equation{keyIndexes: map[*decodedKey]int{}} }}

func newLibraryVerifier() *libraryVerifier { return &libraryVerifier{seed: maphash.MakeSeed()} }

func (v *libraryVerifier) VerifyBatch(items []signing.Item, valid []bool) {
	e := equationPool.Get().(*equation)
	defer equationPool.Put(e)
	clear(valid[:len(items)])
	for group := range slices.Chunk(items, maxEquationSize) {
		e.items = e.items[:0]
		for index := range group {
			if decoded := (decodedItem{index: index}); v.decodeItem(&decoded, &group[index]) {
				e.items = append(e.items, decoded)
			}
		}
		if len(e.items) == 1 {
			valid[e.items[0].index] = e.items[0].verifyAlone()
		} else {
			e.applyWeights()
			e.markValidItems(e.items, e.sumItems(e.items), valid)
		}
		valid = valid[len(group):]
	}
}

// decodePoint accepts the non-canonical encodings that ZIP-215 requires.
func decodePoint(point *edwards.EdwardsPoint, encoded []byte) bool {
	_, err := point.SetCompressedY((*edwards.CompressedEdwardsY)(encoded))
	return err == nil
}

func (v *libraryVerifier) decodeItem(decoded *decodedItem, item *signing.Item) bool {
	if _, err := decoded.s.SetCanonicalBytes(item.Signature[32:]); err != nil || !decodePoint(&decoded.r, item.Signature[:32]) {
		return false
	}
	slot := &v.keys[maphash.Bytes(v.seed, item.PublicKey[:])%maxDecodedKeys]
	decoded.key = slot.Load()
	if decoded.key == nil || decoded.key.encoded != item.PublicKey {
		decoded.key = (&decodedKey{encoded: item.PublicKey})
		if !decodePoint(&decoded.key.point, item.PublicKey[:]) {
			return false
		}
		slot.Store(decoded.key)
	}
	challengeInput := encodeChallengeInput(item)
	decoded.k = reduceDigest(sha512.Sum512(challengeInput[:]))
	return true
}

// verifyAlone uses a routine with half the doublings, which computes k*(-A) + s*B - R.
func (d *decodedItem) verifyAlone() bool {
	var point edwards.EdwardsPoint
	return new(edwards.EdwardsPoint).TripleScalarMulBasepointVartime(&d.k, point.Neg(&d.key.point), &d.s, &d.r).IsSmallOrder()
}

// applyWeights derives the weights from every k and s, as BIP 340 does. k commits to
// the rest of its item, so no item can be chosen after its weight is known.
func (e *equation) applyWeights() {
	e.transcript = e.transcript[:0]
	for index := range e.items {
		k, s := encodeScalar(e.items[index].k), encodeScalar(e.items[index].s)
		e.transcript = append(append(e.transcript, k[:]...), s[:]...)
	}
	generator := rand.NewChaCha8(hashing.Sum256(e.transcript))
	var encoded [32]byte
	for index := range e.items {
		item := &e.items[index]
		_, _ = generator.Read(encoded[:weightSize]) // never fails
		_, _ = item.weight.SetBits(encoded[:])      // fails only for a wrong length
		item.k.Mul(&item.k, &item.weight)
		item.s.Mul(&item.s, &item.weight)
	}
}

func (e *equation) sumItems(items []decodedItem) *edwards.EdwardsPoint {
	baseFactor := scalar.New()
	e.points, e.factors = append(e.points[:0], edwards.ED25519_BASEPOINT_POINT), append(e.factors[:0], baseFactor)
	clear(e.keyIndexes)
	for index := range items {
		item := &items[index]
		baseFactor.Sub(baseFactor, &item.s)
		e.points, e.factors = append(e.points, &item.r), append(e.factors, &item.weight)
		if keyIndex, found := e.keyIndexes[item.key]; found {
			e.keyFactors[keyIndex].Add(&e.keyFactors[keyIndex], &item.k)
			continue
		}
		keyIndex := len(e.keyIndexes)
		e.keyIndexes[item.key], e.keyFactors[keyIndex] = keyIndex, item.k
		e.points, e.factors = append(e.points, &item.key.point), append(e.factors, &e.keyFactors[keyIndex])
	}
	return new(edwards.EdwardsPoint).MultiscalarMulVartime(e.factors, e.points)
}

// markValidItems bisects items, given their sum. The second half's sum is a
// subtraction, so finding one invalid item costs about one more sum of all.
func (e *equation) markValidItems(items []decodedItem, sum *edwards.EdwardsPoint, valid []bool) {
	if sum.IsSmallOrder() {
		for index := range items {
			valid[items[index].index] = true
		}
	} else if half := len(items) / 2; half > 0 {
		firstSum := e.sumItems(items[:half])
		e.markValidItems(items[half:], sum.Sub(sum, firstSum), valid)
		e.markValidItems(items[:half], firstSum, valid)
	}
}
