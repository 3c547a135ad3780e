package signature

import (
	"crypto/sha512"
	"flag"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"

	"github.com/tevora-clearing/tessera/signing"
)

var differentialBatchCount = flag.Int("batches", 40, "number of batches of TestExtremeEncodingsMatchSpecification")

// verifyBySpecification is ZIP-215 on a library that no verifier uses for points.
func verifyBySpecification(item signing.Item) bool {
	key, keyError := new(edwards25519.Point).SetBytes(item.PublicKey[:])
	commitment, commitmentError := new(edwards25519.Point).SetBytes(item.Signature[:32])
	response, err := edwards25519.NewScalar().SetCanonicalBytes(item.Signature[32:])
	if keyError != nil || commitmentError != nil || err != nil {
		return false
	}
	digest := sha512.Sum512(slices.Concat(item.Signature[:32], item.PublicKey[:], item.Digest[:]))
	challenge, _ := edwards25519.NewScalar().SetUniformBytes(digest[:])
	sum := new(edwards25519.Point).VarTimeDoubleScalarBaseMult(challenge, key.Negate(key), response)
	return sum.MultByCofactor(sum.Subtract(sum, commitment)).Equal(edwards25519.NewIdentityPoint()) == 1
}

// drawBitRuns returns long runs of equal bits, which cause the longest carries.
func drawBitRuns(random *rand.Rand, bitCount int) (encoded [32]byte) {
	bit, runLength := byte(random.IntN(2)), 8<<random.IntN(6)
	for index := range bitCount {
		if random.IntN(runLength) == 0 {
			bit ^= 1
		}
		encoded[index/8] |= bit << (index % 8)
	}
	return encoded
}

func generateExtremeItem(random *rand.Rand, smallOrder [][32]byte, keyNumber uint64) (item signing.Item) {
	if random.IntN(2) == 0 {
		item = generateItem(random, keyNumber)
	} else {
		// With a key of small order, every s is valid for R = s*B.
		encoded := drawBitRuns(random, 252)
		response, _ := edwards25519.NewScalar().SetCanonicalBytes(encoded[:])
		if random.IntN(2) == 0 {
			response.Negate(response)
		}
		commitment := new(edwards25519.Point).ScalarBaseMult(response)
		item = signing.Item{PublicKey: smallOrder[random.IntN(len(smallOrder))], Digest: hashNumber(random.Uint64())}
		item.Signature = [64]byte(append(commitment.Add(commitment, getTorsionPoint(random.IntN(2)*random.IntN(8))).Bytes(), response.Bytes()...))
	}
	switch extreme := drawBitRuns(random, 256); random.IntN(12) {
	case 0:
		item.PublicKey = extreme
	case 1:
		copy(item.Signature[:32], extreme[:])
	case 2:
		copy(item.Signature[32:], extreme[:])
	}
	return item
}

// The verifiers outlive the batches, so each key is met without a table, with a narrow one and with a wide one.
func TestExtremeEncodingsMatchSpecification(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 0))
	keys, smallOrder, verifiers := rand.NewZipf(random, 1.05, 1, 100_000), listSmallOrderEncodings(), newVerifiers()
	verdictCounts := map[bool]int{}
	for range *differentialBatchCount {
		var items []signing.Item
		isValid, hasOnlyValidItems := map[signing.Item]bool{}, random.IntN(3) == 0
		for range 1 + random.IntN(1<<random.IntN(10)) {
			item := generateExtremeItem(random, smallOrder, keys.Uint64())
			isValid[item] = verifyBySpecification(item)
			if isValid[item] || !hasOnlyValidItems {
				items = append(items, item)
				verdictCounts[isValid[item]]++
			}
		}
		for _, verifier := range verifiers {
			checkVerdicts(t, verifier, items, func(item signing.Item) bool { return isValid[item] })
		}
	}
	t.Logf("%d verifiers checked %d valid and %d invalid signatures", len(verifiers), verdictCounts[true], verdictCounts[false])
}
