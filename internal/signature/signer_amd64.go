package signature

import (
	"crypto/ed25519"
	"crypto/sha512"
	"sync"

	"filippo.io/edwards25519"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

const digitsPerLane = windowDigitCount / laneCount

// getSigningTable returns the multiples of 2^(32 * lane) times the base point.
var getSigningTable = sync.OnceValue(func() *windowTable {
	w, table := new(workspace), new(windowTable)
	base := w.decodePoint([32]byte(edwards25519.NewGeneratorPoint().Bytes()))
	w.sum.spreadPowers(base, laneCount, digitsPerLane*windowBits)
	computeMultiples(table[:], &w.sum)
	return table
})

// vectorSigner produces RFC 8032 signatures, with 32 bits of the nonce in each
// lane. No branch and no memory address depends on a secret.
type vectorSigner struct {
	publicKey   [32]byte
	secret      scalar.Scalar
	noncePrefix [32]byte
}

func newPlatformSigner(privateKey ed25519.PrivateKey) Signer {
	if !hasIFMA {
		return newLibrarySigner(privateKey)
	}
	expanded := sha512.Sum512(privateKey.Seed())
	expanded[0] &= 248
	expanded[31] = expanded[31]&127 | 64
	signer := &vectorSigner{publicKey: [32]byte(privateKey[ed25519.SeedSize:]), noncePrefix: [32]byte(expanded[32:])}
	_, _ = signer.secret.SetBytesModOrder(expanded[:32]) // fails only for a wrong length
	return signer
}

func (s *vectorSigner) PublicKey() [32]byte { return s.publicKey }

func (s *vectorSigner) Sign(digest [32]byte) [64]byte {
	var message [64]byte
	copy(message[:], s.noncePrefix[:])
	copy(message[32:], digest[:])
	nonce := reduceDigest(sha512.Sum512(message[:]))

	item := Item{PublicKey: s.publicKey, Digest: digest}
	*(*[32]byte)(item.Signature[:32]) = multiplyBase(encodeScalar(nonce))
	challengeInput := item.encodeChallengeInput()
	response := reduceDigest(sha512.Sum512(challengeInput[:]))
	response.Add(response.Mul(&response, &s.secret), &nonce)
	*(*[32]byte)(item.Signature[32:]) = encodeScalar(response)
	return item.Signature
}

// multiplyBase returns the encoding of factor times the base point.
func multiplyBase(factor [32]byte) [32]byte {
	w := workspacePool.Get().(*workspace)
	defer workspacePool.Put(w)
	for position, digit := range recodeWindows(&factor) {
		w.digits[position%digitsPerLane][position/digitsPerLane] = int64(digit)
	}
	w.multiplyWindows(getSigningTable(), digitsPerLane)
	w.foldSum(1)

	p := &w.sum
	w.invertElement(&p.z)
	for _, coordinate := range []*elementVector{&p.x, &p.y} {
		multiplyElements(coordinate, coordinate, &p.z)
		reduceElement(coordinate)
	}
	encoded := p.y.encodeLane(0)
	encoded[31] |= byte(p.x[0][0]) << 7

	// The verifier, which is not constant-time, reuses the workspace.
	clear(w.digits[:digitsPerLane])
	w.sum, w.addend = pointVector{}, pointVector{}
	return encoded
}
