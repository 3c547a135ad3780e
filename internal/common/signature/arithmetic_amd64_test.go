package signature

import (
	"bytes"
	"math"
	"math/big"
	"math/rand/v2"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"testing"

	"filippo.io/edwards25519"
)

// maxLimb and getMaxFloatLimb are the bounds that the generator assumes.
const maxLimb = limbMask + 19<<13

func getMaxFloatLimb(limb int) float64 { return getPowerOfTwo(getFloatOffset(limb+1)-1) * 129 / 128 }

func convertLittleEndian(encoded []byte) *big.Int {
	reversed := slices.Clone(encoded)
	slices.Reverse(reversed)
	return new(big.Int).SetBytes(reversed)
}

func convertUint256(value uint256) *big.Int {
	encoded := make([]byte, 32)
	value.encodeInto(encoded)
	return convertLittleEndian(encoded)
}

func convertLane(t *testing.T, b *backend, v *elementVector, lane int) *big.Int {
	value := new(big.Int)
	if b.laneCount == avx2LaneCount {
		for index, limbs := range v.getFloats() {
			if math.Abs(limbs[lane]) > getMaxFloatLimb(index) || math.Mod(limbs[lane], getPowerOfTwo(getFloatOffset(index))) != 0 {
				t.Fatalf("%s: limb %d is %x, expected a multiple of 2^%d up to %x", b.name, index, limbs[lane], getFloatOffset(index), getMaxFloatLimb(index))
			}
			limb, _ := big.NewFloat(limbs[lane]).Int(nil)
			value.Add(value, limb)
		}
		return value
	}
	for index, limbs := range slices.Backward(v[:]) {
		if limbs[lane] > maxLimb {
			t.Fatalf("%s: limb %d is %#x, limit is %#x", b.name, index, limbs[lane], maxLimb)
		}
		value.Add(value.Lsh(value, limbBits), new(big.Int).SetUint64(limbs[lane]))
	}
	return value
}

// generateVector uses extreme limbs, which signatures almost never produce.
func generateVector(b *backend, random *rand.Rand) (v elementVector) {
	for lane := range b.laneCount {
		choiceCount := 1 + random.IntN(8)
		if b.laneCount != avx2LaneCount {
			for index := range v {
				v[index][lane] = []uint64{limbMask, limbMask - 18, maxLimb, 0, limbMask - 19, 1, limbMask + 1, random.Uint64N(maxLimb)}[random.IntN(choiceCount)]
			}
			continue
		}
		sign := float64(1 - 2*random.IntN(2))
		for index := range avx2LimbCount {
			weight := getPowerOfTwo(getFloatOffset(index))
			limit := getMaxFloatLimb(index) / weight
			nearLimit, anyLimb := limit-float64(random.IntN(1<<20)), math.Round(limit*(2*random.Float64()-1))
			v.getFloats()[index][lane] = sign * weight * []float64{nearLimit, 0, -nearLimit, -1, limit, 19, limit / 129 * 128, anyLimb}[random.IntN(choiceCount)]
		}
	}
	return v
}

func FuzzFieldArithmetic(f *testing.F) {
	for seed := range uint64(1000) {
		f.Add(seed)
	}
	modulus := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	f.Fuzz(func(t *testing.T, seed uint64) {
		for _, b := range requireBackends(t) {
			random := rand.New(rand.NewPCG(seed, 0))
			x, y := generateVector(b, random), generateVector(b, random)
			for name, operation := range map[string]struct {
				actual   func(out, x, y *elementVector)
				expected func(out, x, y *big.Int) *big.Int
			}{
				"add":      {b.addElements, (*big.Int).Add},
				"subtract": {b.subtractElements, (*big.Int).Sub},
				"multiply": {b.multiplyElements, (*big.Int).Mul},
				"square":   {func(out, _, _ *elementVector) { b.squareElement(out, 1) }, func(out, x, _ *big.Int) *big.Int { return out.Mul(x, x) }},
				"reduce":   {func(_, _, _ *elementVector) {}, func(out, x, _ *big.Int) *big.Int { return out.Set(x) }},
			} {
				result := x
				operation.actual(&result, &result, &y)
				for lane := range b.laneCount {
					expected := operation.expected(new(big.Int), convertLane(t, b, &x, lane), convertLane(t, b, &y, lane))
					expected.Mod(expected, modulus)
					actual, reduced := convertLane(t, b, &result, lane), convertUint256(b.getLane(&result, lane))
					if actual.Mod(actual, modulus).Cmp(expected) != 0 || reduced.Cmp(expected) != 0 {
						t.Fatalf("%s: %s: lane %d is %x, reduced to %x; expected %x", b.name, name, lane, actual, reduced, expected)
					}
				}
			}
		}
	})
}

// The formulas multiply sums that have had no carry, which FuzzFieldArithmetic cannot produce.
// A rounded or overflowing limb would make the result depend on the limbs that represent a value.
func FuzzPointFormulas(f *testing.F) {
	for seed := range uint64(1000) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		for _, b := range requireBackends(t) {
			random := rand.New(rand.NewPCG(seed, 1))
			var extreme, reduced [2]pointVector
			for index := range extreme {
				for coordinate, vector := range listCoordinates(&extreme[index]) {
					*vector = generateVector(b, random)
					for lane := range b.laneCount {
						b.setLane(listCoordinates(&reduced[index])[coordinate], lane, b.getLane(vector, lane))
					}
				}
			}
			for _, points := range []*[2]pointVector{&extreme, &reduced} {
				b.addPoint(&points[0], &points[1])
				b.doublePoint(&points[1], 1)
			}
			for index, name := range []string{"sum", "double"} {
				for coordinate, vector := range listCoordinates(&extreme[index]) {
					for lane := range b.laneCount {
						convertLane(t, b, vector, lane) // It checks the bounds of the limbs.
						if actual, expected := b.getLane(vector, lane), b.getLane(listCoordinates(&reduced[index])[coordinate], lane); actual != expected {
							t.Fatalf("%s: coordinate %d of the %s is %x, expected %x", b.name, coordinate, name, actual, expected)
						}
					}
				}
			}
		}
	})
}

func listCoordinates(p *pointVector) [4]*elementVector {
	return [...]*elementVector{&p.x, &p.y, &p.z, &p.t}
}

func FuzzReduceWide(f *testing.F) {
	modulus := convertUint256(groupOrder)
	f.Add(bytes.Repeat([]byte{math.MaxUint8}, 64))
	// A remainder of at least 2^252 gives the largest quotient in the next step.
	for _, value := range []uint256{groupOrder, {groupOrder[0] - 1, groupOrder[1], 0, 1 << 60}, {3: 1 << 60}} {
		for offset := range 33 {
			for _, filler := range []byte{0, math.MaxUint8} {
				encoded := append(bytes.Repeat([]byte{filler}, offset), make([]byte, 32)...)
				value.encodeInto(encoded[offset:])
				f.Add(encoded)
			}
		}
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		var encoded [64]byte
		copy(encoded[:], input)
		actual, expected := convertUint256(reduceWide(&encoded)), convertLittleEndian(encoded[:])
		if actual.Cmp(expected.Mod(expected, modulus)) != 0 {
			t.Fatalf("%x: remainder is %x, expected %x", encoded, actual, expected)
		}
	})
}

// FuzzDecodePoint tests decoding directly: a point off the curve would almost always
// fail the equation too, so verdicts cannot show a missing check.
func FuzzDecodePoint(f *testing.F) {
	for number := range byte(40) {
		random, small, nearModulus := hashNumber(uint64(number)), [32]byte{number / 2}, bytes.Repeat([]byte{0xff}, 32)
		nearModulus[0] -= number / 2
		for _, encoded := range [][]byte{random[:], small[:], nearModulus} {
			encoded[31] ^= number << 7
			f.Add(encoded, number)
		}
	}
	f.Fuzz(func(t *testing.T, input []byte, position uint8) {
		input = slices.Concat(input, make([]byte, 32))[:32]
		expected, err := new(edwards25519.Point).SetBytes(input)
		for _, b := range requireBackends(t) {
			w, lane := newWorkspace(b), int(position)%b.laneCount
			encodings := append(make([]uint256, lane), decodeUint256(input))
			if isValid := w.decodePoints(&w.point, encodings)[lane]; isValid != (err == nil) {
				t.Fatalf("%s: %x: valid is %t, the reference's error is %v", b.name, input, isValid, err)
			}
			if err == nil {
				expectedX, _, _, _ := expected.ExtendedCoordinates()
				if actualX := b.getLane(&w.point.x, lane); actualX != decodeUint256(expectedX.Bytes()) {
					t.Fatalf("%s: %x: x is %x, expected %x", b.name, input, actualX, expectedX.Bytes())
				}
			}
			if isValid := w.buildTable(narrowShape, input).shape != nil; isValid != (err == nil) {
				t.Fatalf("%s: table of %x: valid is %t, the reference's error is %v", b.name, input, isValid, err)
			}
		}
	})
}

// FuzzCombMultiplication covers scalars that no hash produces, such as 0 and -1.
func FuzzCombMultiplication(f *testing.F) {
	for _, isNegated := range []bool{false, true} {
		for _, value := range []uint256{{}, {1}, {2}, {3: 1 << 60}, {groupOrder[0] - 1, groupOrder[1], 0, 1 << 60}, {math.MaxUint64, 0, math.MaxUint64}} {
			encoded := make([]byte, 32)
			value.encodeInto(encoded)
			f.Add(encoded, isNegated)
		}
	}
	f.Fuzz(func(t *testing.T, input []byte, isNegated bool) {
		factor, _ := edwards25519.NewScalar().SetUniformBytes(slices.Concat(input, make([]byte, 64))[:64])
		encodedPoint := deriveKey(uint64(len(input)))[32:]
		expected, _ := new(edwards25519.Point).SetBytes(encodedPoint)
		expected.ScalarMult(factor, expected)
		if isNegated {
			expected.Negate(expected)
		}
		for _, b := range requireBackends(t) {
			for _, shape := range []*combShape{narrowShape, wideShape, baseShape, signingShape} {
				w := newWorkspace(b)
				w.appendSums([]combTerm{{w.buildTable(shape, encodedPoint), decodeUint256(factor.Bytes()), isNegated}})
				w.normalizePoints(w.sums)
				if actual := b.encodePoint(&w.sums[0], 0); actual != decodeUint256(expected.Bytes()) {
					t.Fatalf("%s, shape %v: product is %x, expected %x", b.name, *shape, actual, decodeUint256(expected.Bytes()))
				}
			}
		}
	})
}

func TestAssemblyMatchesGenerator(t *testing.T) {
	for path, option := range map[string]string{"ifma_amd64.s": "-avx2=false", "avx2_amd64.s": "-avx2"} {
		expected, err := exec.CommandContext(t.Context(), "go", "run", "./generator", option).Output()
		if err != nil {
			t.Fatal(err)
		}
		actual, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		// The first line names the generator's arguments.
		if !bytes.Equal(actual[bytes.IndexByte(actual, '\n'):], expected[bytes.IndexByte(expected, '\n'):]) {
			t.Errorf("%s is out of date; run go generate", path)
		}
		// avo allocates the registers Y16 to Y31 without a warning.
		if found := regexp.MustCompile(`AVX512|\b[XY](1[6-9]|[23]\d)\b`).Find(actual); option == "-avx2" && found != nil {
			t.Errorf("%s uses %s, which needs AVX-512", path, found)
		}
	}
}
