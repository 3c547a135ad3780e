package signature

import (
	"bytes"
	"math/big"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"sync"
	"testing"

	"filippo.io/edwards25519"
)

const maxLimb = 1<<limbBits + 19<<13 - 1

func requireIFMA(t testing.TB) {
	if !hasIFMA {
		t.Skip("the processor has no AVX-512 IFMA")
	}
}

func convertLane(v *elementVector, lane int) *big.Int {
	value := new(big.Int)
	for _, limbs := range slices.Backward(v[:]) {
		value.Add(value.Lsh(value, limbBits), new(big.Int).SetUint64(limbs[lane]))
	}
	return value
}

// FuzzFieldArithmetic uses extreme limbs, which signatures almost never produce.
func FuzzFieldArithmetic(f *testing.F) {
	requireIFMA(f)
	for seed := range uint64(1000) {
		f.Add(seed)
	}
	modulus := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	square := func(out, a, _ *elementVector) { *out = *a; squareElements(out, 1, 1) }
	f.Fuzz(func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		generateVector := func() (v elementVector) {
			for lane := range laneCount {
				for limb := range v {
					choices := []uint64{limbMask, limbMask - 18, 0, maxLimb, limbMask - 19, 1, limbMask + 1, random.Uint64N(maxLimb)}
					v[limb][lane] = choices[random.IntN(lane+1)]
				}
			}
			return v
		}
		a, b := generateVector(), generateVector()
		for name, operation := range map[string]struct {
			actual   func(out, a, b *elementVector)
			expected func(out, a, b *big.Int) *big.Int
		}{
			"add":      {addElements, (*big.Int).Add},
			"subtract": {subtractElements, (*big.Int).Sub},
			"multiply": {multiplyElements, (*big.Int).Mul},
			"square":   {square, func(out, a, _ *big.Int) *big.Int { return out.Mul(a, a) }},
			"copy":     {func(out, a, _ *elementVector) { *out = *a }, func(out, a, _ *big.Int) *big.Int { return out.Set(a) }},
		} {
			var result elementVector
			operation.actual(&result, &a, &b)
			for _, limbs := range result {
				if largest := slices.Max(limbs[:]); largest > maxLimb {
					t.Fatalf("%s: limb is %#x, limit is %#x", name, largest, maxLimb)
				}
			}
			zeroLanes := result.findZeroLanes()
			for lane := range laneCount {
				expected := operation.expected(new(big.Int), convertLane(&a, lane), convertLane(&b, lane))
				expected.Mod(expected, modulus)
				if actual := convertLane(&result, lane); actual.Cmp(expected) != 0 || (zeroLanes>>lane&1 == 1) != (expected.Sign() == 0) {
					t.Fatalf("%s: lane %d is %x, zero lanes are %08b; expected %x", name, lane, actual, zeroLanes, expected)
				}
			}
		}
	})
}

// FuzzDecodePoint tests decoding directly: a point off the curve would almost always
// fail the equation too, so verdicts cannot show a missing check.
func FuzzDecodePoint(f *testing.F) {
	requireIFMA(f)
	for number := range byte(40) {
		random, small, nearModulus := hashNumber(uint64(number)), [32]byte{number / 2}, bytes.Repeat([]byte{0xff}, 32)
		nearModulus[0] -= number / 2
		for _, encoded := range [][]byte{random[:], small[:], nearModulus} {
			encoded[31] ^= number << 7
			f.Add(encoded, number)
		}
	}
	f.Fuzz(func(t *testing.T, input []byte, position uint8) {
		w, index := new(workspace), int(position)%maxDecodedPoints
		copy(w.encodings[index][:], input)
		vector, lane := index/laneCount, index%laneCount
		expected, err := new(edwards25519.Point).SetBytes(w.encodings[index][:])
		if isValid := w.decodePoints(vector + 1)[vector]>>lane&1 == 1; isValid != (err == nil) {
			t.Fatalf("%x: valid is %t, the reference's error is %v", input, isValid, err)
		}
		if err == nil {
			expectedX, _, _, _ := expected.ExtendedCoordinates()
			reduceElement(&w.points[vector].x)
			if actualX := w.points[vector].x.encodeLane(lane); actualX != [32]byte(expectedX.Bytes()) {
				t.Fatalf("%x: x is %x, expected %x", input, actualX, expectedX.Bytes())
			}
		}
	})
}

// The busy keys change faster than a tiny cache can hold them, so tables are
// evicted and rebuilt while other goroutines verify.
func TestEvictionUnderConcurrentUse(t *testing.T) {
	requireIFMA(t)
	const capacity, keyCount = 2, 6
	verifier := &vectorVerifier{keys: newKeyCache(capacity)}
	var group sync.WaitGroup
	for worker := range uint64(4) {
		group.Go(func() {
			for round := range uint64(100) {
				valid, invalid := signItem((worker+round)%keyCount, round), signItem(round%keyCount, round)
				invalid.Digest[0]++
				checkVerdicts(t, verifier, slices.Repeat([]Item{valid, invalid}, 50), func(item Item) bool { return item == valid })
				verifier.keys.mutex.Lock()
				verifier.keys.halveCounts()
				verifier.keys.mutex.Unlock()
			}
		})
	}
	group.Wait()
	busy := signItem(keyCount, 0)
	checkVerdicts(t, verifier, slices.Repeat([]Item{busy}, agingInterval), func(Item) bool { return true })
	entry := verifier.keys.entriesByKey[busy.PublicKey]
	if entry == nil || !entry.isBuilt || entry.pinCount != 0 || entry.useCount > agingInterval*2/3 {
		t.Errorf("expected a built, unpinned and aged entry for the busiest key, found %+v", entry)
	}
	if count := len(verifier.keys.entriesByKey); count != capacity {
		t.Errorf("the cache has %d keys, expected %d", count, capacity)
	}
}

func TestEquationRejectsLanesThatFailedDecoding(t *testing.T) {
	requireIFMA(t)
	batch := vectorBatch{workspace: &workspace{sum: curve.identity}, valid: []bool{true, true}}
	batch.checkEquation([]uint8{0, 1}, &curve.identity, 0b10)
	if !slices.Equal(batch.valid, []bool{false, true}) {
		t.Errorf("valid is %v, expected only the decoded lane", batch.valid)
	}
}

func TestPinnedKeyIsNotEvicted(t *testing.T) {
	cache := newKeyCache(1)
	countUses := func(item Item, count int) []*cachedKey {
		return cache.unpinKeys(slices.Repeat([]Item{item}, count), make([]*cachedKey, count), slices.Repeat([]bool{true}, count))
	}
	first := signItem(1, 0)
	cache.publishKey(countUses(first, minUseCount)[0])
	cache.pinKeys([]Item{first}, make([]*cachedKey, 1))
	if admitted := countUses(signItem(2, 0), 100*minUseCount); len(admitted) != 0 {
		t.Error("a key replaced a table that is being read")
	}
}

func TestOnlyValidSignaturesAdmitKeys(t *testing.T) {
	requireIFMA(t)
	verifier := &vectorVerifier{keys: newKeyCache(maxCachedKeys)}
	valid, invalid := signItem(1, 1), signItem(2, 2)
	invalid.Digest[0]++
	checkVerdicts(t, verifier, slices.Repeat([]Item{valid, invalid}, cachingRepetitions), verifyWithReference)
	if keys := verifier.keys.entriesByKey; len(keys) != 1 || keys[valid.PublicKey] == nil {
		t.Errorf("the cache has %d keys, expected only the valid signer's", len(keys))
	}
}

func TestAssemblyMatchesGenerator(t *testing.T) {
	expected, err := exec.CommandContext(t.Context(), "go", "run", "./generator").Output()
	if err != nil {
		t.Fatal(err)
	}
	actual, err := os.ReadFile("arithmetic_amd64.s")
	if err != nil {
		t.Fatal(err)
	}
	// The first line names the generator's arguments.
	if !bytes.Equal(actual[bytes.IndexByte(actual, '\n'):], expected[bytes.IndexByte(expected, '\n'):]) {
		t.Error("arithmetic_amd64.s is out of date; run go generate")
	}
}
