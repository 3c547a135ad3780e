package signature

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"encoding/hex"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/tevora-clearing/tessera/signing"
)

// cachingRepetitions is enough verifications of a key for any verifier to cache it.
const cachingRepetitions = 72

func hashNumber(number uint64) [32]byte {
	return sha256.Sum256(binary.BigEndian.AppendUint64(nil, number))
}

func deriveKey(number uint64) ed25519.PrivateKey {
	seed := hashNumber(number)
	return ed25519.NewKeyFromSeed(seed[:])
}

func signItem(keyNumber, digestNumber uint64) signing.Item {
	signer, digest := newLibrarySigner(deriveKey(keyNumber)), hashNumber(digestNumber)
	return signing.Item{PublicKey: signer.PublicKey(), Digest: digest, Signature: signer.Sign(digest)}
}

type implementation struct {
	newVerifier func() signing.Verifier
	newSigner   func(ed25519.PrivateKey) signing.Signer
}

// implementations also gets each vector backend that the processor supports.
var implementations = map[string]implementation{"library": {
	newVerifier: func() signing.Verifier { return newLibraryVerifier() },
	newSigner:   func(privateKey ed25519.PrivateKey) signing.Signer { return newLibrarySigner(privateKey) },
}}

func newVerifiers() map[string]signing.Verifier {
	verifiers := map[string]signing.Verifier{}
	for name, tested := range implementations {
		verifiers[name] = tested.newVerifier()
	}
	return verifiers
}

func verifyWithReference(item signing.Item) bool {
	return voi.VerifyWithOptions(item.PublicKey[:], item.Digest[:], item.Signature[:], &voi.Options{Verify: voi.VerifyOptionsZIP_215})
}

func checkVerdicts(t *testing.T, verifier signing.Verifier, items []signing.Item, getExpected func(signing.Item) bool) {
	t.Helper()
	valid := make([]bool, len(items))
	verifier.VerifyBatch(items, valid)
	for index, item := range items {
		if expected := getExpected(item); valid[index] != expected {
			t.Errorf("%T: item %d of %d: valid is %t, expected %t: %x", verifier, index, len(items), valid[index], expected, item)
			return
		}
	}
}

// getTorsionPoint returns factor times a point of order 8.
func getTorsionPoint(factor int) *edwards25519.Point {
	encoded, _ := hex.DecodeString("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a")
	generator, _ := new(edwards25519.Point).SetBytes(encoded)
	point := edwards25519.NewIdentityPoint()
	for range factor {
		point.Add(point, generator)
	}
	return point
}

func addToLittleEndian(encoded []byte, addend *big.Int) {
	slices.Reverse(encoded)
	new(big.Int).Add(new(big.Int).SetBytes(encoded), addend).FillBytes(encoded)
	slices.Reverse(encoded)
}

// listSmallOrderEncodings returns the 8 canonical and 6 non-canonical encodings.
func listSmallOrderEncodings() (encodings [][32]byte) {
	modulus := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	addBothSigns := func(encoded [32]byte) {
		encodings = append(encodings, encoded)
		encoded[31] |= 0x80
		encodings = append(encodings, encoded)
	}
	for factor := range 5 {
		y := [32]byte(getTorsionPoint(factor).Bytes())
		y[31] &= 0x7f
		addBothSigns(y)
		addToLittleEndian(y[:], modulus)
		if y[31] < 0x80 {
			addBothSigns(y)
		}
	}
	return encodings
}

// signWithTorsion signs with small-order components added to A and R.
func signWithTorsion(keyNumber, digestNumber uint64, keyTorsion, nonceTorsion int) signing.Item {
	deriveScalar := func(message []byte) *edwards25519.Scalar {
		digest := sha512.Sum512(message)
		result, _ := edwards25519.NewScalar().SetUniformBytes(digest[:])
		return result
	}
	encodePoint := func(factor *edwards25519.Scalar, torsion int) []byte {
		point := new(edwards25519.Point).ScalarBaseMult(factor)
		return point.Add(point, getTorsionPoint(torsion)).Bytes()
	}
	digest := hashNumber(digestNumber)
	secret, nonce := deriveScalar(deriveKey(keyNumber)), deriveScalar(digest[:])
	publicKey, commitment := encodePoint(secret, keyTorsion), encodePoint(nonce, nonceTorsion)
	response := deriveScalar(slices.Concat(commitment, publicKey, digest[:]))
	response.MultiplyAdd(response, secret, nonce)
	return signing.Item{PublicKey: [32]byte(publicKey), Digest: digest, Signature: [64]byte(append(commitment, response.Bytes()...))}
}

func TestZIP215EdgeCases(t *testing.T) {
	var accepted, rejected []signing.Item
	for _, publicKey := range listSmallOrderEncodings() {
		for _, commitment := range listSmallOrderEncodings() {
			item := signing.Item{PublicKey: publicKey}
			copy(item.Signature[:], commitment[:])
			accepted = append(accepted, item)
		}
	}
	if len(accepted) != 196 {
		t.Fatalf("built %d small-order cases, expected the 196 of ZIP-215", len(accepted))
	}
	for torsion := range 64 {
		accepted = append(accepted, signWithTorsion(1, uint64(torsion), torsion/8, torsion%8))
	}
	groupOrder, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	offCurve := [32]byte{2}
	for _, item := range accepted {
		variants := slices.Repeat([]signing.Item{item}, 5)
		addToLittleEndian(variants[0].Signature[32:], groupOrder)
		addToLittleEndian(variants[1].Signature[32:], new(big.Int).Lsh(groupOrder, 3))
		addToLittleEndian(variants[2].Signature[32:], big.NewInt(1))
		copy(variants[3].Signature[:], offCurve[:])
		variants[4].PublicKey = offCurve
		rejected = append(rejected, variants...)
	}
	for _, verifier := range newVerifiers() {
		// Each key has at least 8 accepted cases, so the last round uses wide tables.
		for range 2 + cachingRepetitions/8 {
			checkVerdicts(t, verifier, rejected, func(signing.Item) bool { return false })
			checkVerdicts(t, verifier, accepted, func(signing.Item) bool { return true })
		}
	}
}

// generateItem returns a valid signature or, half of the time, a damaged one.
func generateItem(random *rand.Rand, keyNumber uint64) signing.Item {
	item := signWithTorsion(keyNumber, random.Uint64(), int(keyNumber%8), random.IntN(8))
	switch bit := byte(1) << random.IntN(8); random.IntN(10) {
	case 0:
		item.PublicKey[random.IntN(32)] ^= bit
	case 1:
		item.Digest[random.IntN(32)] ^= bit
	case 2:
		item.Signature[random.IntN(64)] ^= bit
	case 3:
		item.Signature[31] ^= 0x80
	case 4:
		item.PublicKey[31] ^= 0x80
	}
	return item
}

func TestBatchesOfEverySizeMatchReference(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	keys, verifiers := rand.NewZipf(random, 1.2, 1, 1000), newVerifiers()
	for size := 0; size < 600; size += 1 + size/40*30 {
		var mixed, fewKeys []signing.Item
		for range size {
			mixed = append(mixed, generateItem(random, keys.Uint64()))
			fewKeys = append(fewKeys, generateItem(random, random.Uint64N(2)))
		}
		for _, verifier := range verifiers {
			checkVerdicts(t, verifier, mixed, verifyWithReference)
			for group := range slices.Chunk(fewKeys, 1+size%9) {
				checkVerdicts(t, verifier, group, verifyWithReference)
			}
		}
	}
}

// A zero in the inversion that a batch shares would make the expected R of other items zero.
func TestZeroCommitmentIsRejectedAmongMalformedItems(t *testing.T) {
	forged := signItem(1, 1)
	clear(forged.Signature[:32])
	for _, verifier := range newVerifiers() {
		for count := range 40 {
			items := slices.Repeat([]signing.Item{forged}, count)
			checkVerdicts(t, verifier, items, func(signing.Item) bool { return false })
			checkVerdicts(t, verifier, append(items, signing.Item{PublicKey: [32]byte{2}}), func(signing.Item) bool { return false })
		}
	}
}

func TestVerifyAllRequiresEveryItem(t *testing.T) {
	verifier, items := NewVerifier(), []signing.Item{signItem(1, 1), signItem(2, 2)}
	if !VerifyAll(verifier, items) {
		t.Error("valid items were rejected")
	}
	items[1].Digest[0]++
	if VerifyAll(verifier, items) || Verify(verifier, items[1]) || !Verify(verifier, items[0]) {
		t.Error("expected only the second item to be invalid")
	}
}

// FuzzVerify compares verdicts with the reference, before and after keys are cached.
func FuzzVerify(f *testing.F) {
	f.Add(uint64(0), uint8(0), []byte{})
	f.Add(uint64(77), uint8(3), []byte{1})
	f.Add(uint64(9), uint8(200), append(make([]byte, 63), 0x10))
	smallOrder := listSmallOrderEncodings()
	f.Fuzz(func(t *testing.T, seed uint64, shape uint8, damage []byte) {
		original := signWithTorsion(seed, seed, int(seed%8), int(seed/8%8))
		item := original
		if index := int(shape); index < len(smallOrder)*len(smallOrder) && index%3 == 0 {
			item.PublicKey, item.Signature = smallOrder[index/len(smallOrder)], [64]byte{}
			copy(item.Signature[:], smallOrder[index%len(smallOrder)][:])
		}
		for offset, mask := range damage[:min(len(damage), 96)] {
			if offset < 64 {
				item.Signature[offset] ^= mask
			} else {
				item.PublicKey[offset-64] ^= mask
			}
		}
		isValid, verifiers := verifyWithReference(item), newVerifiers()
		items := append(slices.Repeat([]signing.Item{original}, int(shape%10)), item)
		for _, batch := range [][]signing.Item{items, slices.Repeat([]signing.Item{original, item}, cachingRepetitions), items} {
			for _, verifier := range verifiers {
				checkVerdicts(t, verifier, batch, func(checked signing.Item) bool { return checked != item || isValid })
			}
		}
	})
}

func FuzzSign(f *testing.F) {
	for number := range uint64(500) {
		f.Add(number, number)
	}
	f.Fuzz(func(t *testing.T, keyNumber, digestNumber uint64) {
		privateKey, digest := deriveKey(keyNumber), hashNumber(digestNumber)
		expected := [64]byte(ed25519.Sign(privateKey, digest[:]))
		for name, tested := range implementations {
			signer := tested.newSigner(privateKey)
			if actual := signer.Sign(digest); actual != expected || signer.PublicKey() != [32]byte(privateKey[32:]) {
				t.Errorf("%s: signature is %x, expected %x", name, actual, expected)
			}
		}
	})
}

func TestSignBatchMatchesLibrary(t *testing.T) {
	for name, tested := range implementations {
		t.Run(name, func(t *testing.T) { checkSignBatch(t, tested.newSigner) })
	}
}

func checkSignBatch(t *testing.T, newSigner func(ed25519.PrivateKey) signing.Signer) {
	for size := range uint64(70) {
		var signers []signing.Signer
		var items, expected []signing.Item
		for number := range size {
			signers = append(signers, newSigner(deriveKey(number)))
			items, expected = append(items, signing.Item{Digest: hashNumber(size + number)}), append(expected, signItem(number, size+number))
		}
		if size == 50 {
			signers[3] = newLibrarySigner(deriveKey(3))
		}
		SignBatch(signers, items)
		if !slices.Equal(items, expected) {
			t.Fatalf("a batch of %d differs from the library's signatures", size)
		}
	}
}

// Errors of +1 and -1 in s cancel in a batch equation without distinct weights.
func TestCancellingErrorsAreRejected(t *testing.T) {
	items := []signing.Item{signItem(1, 1), signItem(1, 1)}
	addToLittleEndian(items[0].Signature[32:], big.NewInt(1))
	addToLittleEndian(items[1].Signature[32:], big.NewInt(-1))
	for _, verifier := range newVerifiers() {
		checkVerdicts(t, verifier, items, func(signing.Item) bool { return false })
	}
}
