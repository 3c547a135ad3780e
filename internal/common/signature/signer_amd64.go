package signature

import (
	"crypto/ed25519"
	"crypto/sha512"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/tevora-clearing/tessera/internal/common/hashing"
	"github.com/tevora-clearing/tessera/signing"
)

// maxSigningGroupSize is how many signatures share one inversion.
const maxSigningGroupSize = 64

// vectorSigner produces RFC 8032 signatures. No branch and no memory address
// depends on a secret.
type vectorSigner struct {
	backend     *backend
	publicKey   [32]byte
	secret      scalar.Scalar
	noncePrefix [32]byte
}

func newPlatformSigner(privateKey ed25519.PrivateKey) signing.Signer {
	if len(backends) == 0 {
		return newLibrarySigner(privateKey)
	}
	return newVectorSigner(backends[0], privateKey)
}

func newVectorSigner(b *backend, privateKey ed25519.PrivateKey) *vectorSigner {
	expanded := sha512.Sum512(privateKey.Seed())
	expanded[0] &= 248
	expanded[31] = expanded[31]&127 | 64
	signer := &vectorSigner{backend: b, publicKey: [32]byte(privateKey[ed25519.SeedSize:]), noncePrefix: [32]byte(expanded[32:])}
	_, _ = signer.secret.SetBytesModOrder(expanded[:32]) // fails only for a wrong length
	return signer
}

func (s *vectorSigner) PublicKey() [32]byte { return s.publicKey }

func (s *vectorSigner) Sign(digest [32]byte) [64]byte {
	items := []signing.Item{{Digest: digest}}
	signGroup([]signing.Signer{s}, items)
	return items[0].Signature
}

func signPlatformBatch(signers []signing.Signer, items []signing.Item) {
	for _, signer := range signers {
		if _, isVector := signer.(*vectorSigner); !isVector {
			signSerially(signers, items)
			return
		}
	}
	for group := range slices.Chunk(items, maxSigningGroupSize) {
		signGroup(signers, group)
		signers = signers[len(group):]
	}
}

func newSigningWorkspace(b *backend) *workspace {
	w := newWorkspace(b)
	w.secretEntries = make([]combEntry, signingShape.blockCount*signingShape.spacing*b.laneCount)
	return w
}

func signGroup(signers []signing.Signer, items []signing.Item) {
	pool := &signers[0].(*vectorSigner).backend.signerPool
	w := pool.Get().(*workspace)
	defer pool.Put(w)
	var nonces [maxSigningGroupSize]uint256
	w.sums = w.sums[:0]
	for start := 0; start < len(items); start += w.laneCount {
		w.commitToNonces(nonces[start:], signers[start:], items[start:min(start+w.laneCount, len(items))])
	}
	w.normalizePoints(w.sums)
	for vector := range w.sums {
		start := vector * w.laneCount
		w.completeSignatures(&w.sums[vector], nonces[start:], signers[start:], items[start:min(start+w.laneCount, len(items))])
	}
}

// commitToNonces sets the nonce r of one item per lane, and appends R = r*B to w.sums.
func (w *workspace) commitToNonces(nonces []uint256, signers []signing.Signer, items []signing.Item) {
	var messages [maxLaneCount][96]byte
	var digests [maxLaneCount][64]byte
	for lane := range items {
		copy(messages[lane][:], signers[lane].(*vectorSigner).noncePrefix[:])
		copy(messages[lane][32:], items[lane].Digest[:])
	}
	hashing.Sum512Batch(digests[:], messages[:len(items)], 64)
	var terms [maxLaneCount]combTerm
	for lane := range items {
		nonces[lane] = reduceWide(&digests[lane])
		terms[lane] = combTerm{combTable: w.getSigningTable(), scalar: nonces[lane]}
	}
	w.appendSums(terms[:len(items)])
}

// completeSignatures sets the key and signature of one item per lane, given the normalized R.
func (w *workspace) completeSignatures(commitments *pointVector, nonces []uint256, signers []signing.Signer, items []signing.Item) {
	var messages [maxLaneCount][96]byte
	var digests [maxLaneCount][64]byte
	for lane := range items {
		commitment := w.encodePoint(commitments, lane)
		commitment.encodeInto(items[lane].Signature[:32])
		items[lane].PublicKey = signers[lane].(*vectorSigner).publicKey
		messages[lane] = encodeChallengeInput(&items[lane])
	}
	hashing.Sum512Batch(digests[:], messages[:len(items)], len(messages[0]))
	for lane := range items {
		challenge, nonce := convertScalar(reduceWide(&digests[lane])), convertScalar(nonces[lane])
		response := challenge.Add(challenge.Mul(&challenge, &signers[lane].(*vectorSigner).secret), &nonce)
		*(*[32]byte)(items[lane].Signature[32:]) = encodeScalar(*response)
	}
}

func convertScalar(value uint256) (converted scalar.Scalar) {
	var encoded [32]byte
	value.encodeInto(encoded[:])
	_, _ = converted.SetBits(encoded[:]) // fails only for a wrong length
	return converted
}
