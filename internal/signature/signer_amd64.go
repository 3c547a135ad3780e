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
var getSigningTable = sync.OnceValue(func() []windowTable {
	w, tables := new(workspace), make([]windowTable, 1)
	base := w.decodePoint([32]byte(edwards25519.NewGeneratorPoint().Bytes()))
	w.sum.spreadPowers(base, laneCount, digitsPerLane*windowBits)
	computeMultiples(tables[0][:], &w.sum)
	return tables
})

// getBatchSigningTables returns one table per lane of getSigningTable, with that
// lane's points in all lanes.
var getBatchSigningTables = sync.OnceValue(func() []windowTable {
	source, tables := &getSigningTable()[0], make([]windowTable, laneCount)
	for sourceLane := range tables {
		for multiple := range source {
			for lane := range laneCount {
				tables[sourceLane][multiple].copyLane(lane, &source[multiple], sourceLane)
			}
		}
	}
	return tables
})

// vectorSigner produces RFC 8032 signatures. No branch and no memory address
// depends on a secret.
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
	items := []Item{{Digest: digest}}
	signGroup([]Signer{s}, items)
	return items[0].Signature
}

func signPlatformBatch(signers []Signer, items []Item) {
	for _, signer := range signers {
		if _, isVector := signer.(*vectorSigner); !isVector {
			signSerially(signers, items)
			return
		}
	}
	for start := 0; start < len(items); start += maxDecodedPoints {
		signGroup(signers[start:], items[start:min(start+maxDecodedPoints, len(items))])
	}
}

// signGroup signs up to maxDecodedPoints items with one field inversion.
func signGroup(signers []Signer, items []Item) {
	var nonces [maxDecodedPoints]scalar.Scalar
	for index := range items {
		var message [64]byte
		copy(message[:], signers[index].(*vectorSigner).noncePrefix[:])
		copy(message[32:], items[index].Digest[:])
		nonces[index] = reduceDigest(sha512.Sum512(message[:]))
	}
	w := workspacePool.Get().(*workspace)
	defer workspacePool.Put(w)
	w.encodeBaseMultiples(nonces[:len(items)])
	for index := range items {
		item, signer := &items[index], signers[index].(*vectorSigner)
		item.PublicKey = signer.publicKey
		copy(item.Signature[:], w.encodings[index][:])
		challengeInput := item.encodeChallengeInput()
		response := reduceDigest(sha512.Sum512(challengeInput[:]))
		response.Add(response.Mul(&response, &signer.secret), &nonces[index])
		*(*[32]byte)(item.Signature[32:]) = encodeScalar(response)
	}
}

// encodeBaseMultiples sets w.encodings[i] to factors[i] times the base point.
func (w *workspace) encodeBaseMultiples(factors []scalar.Scalar) {
	points := w.points[:countVectors(len(factors))]
	for vector := range points {
		if lanes := getLanes(factors, vector); len(lanes) == 1 {
			w.multiplyBaseAcrossLanes(lanes[0])
		} else {
			w.multiplyBasePerLane(lanes)
		}
		points[vector] = w.sum
	}
	w.normalizePoints(points)
	for vector := range points {
		p := &points[vector]
		reduceElement(&p.x)
		reduceElement(&p.y)
		for lane := range getLanes(factors, vector) {
			encoded := &w.encodings[vector*laneCount+lane]
			*encoded = p.y.encodeLane(lane)
			encoded[31] |= byte(p.x[0][lane]) << 7
		}
	}
	// The verifier, which is not constant-time, reuses the workspace.
	clear(w.digits[:])
	clear(points)
	w.sum, w.addend = pointVector{}, pointVector{}
}

// multiplyBaseAcrossLanes sets lane 0 of w.sum, with 32 bits of factor per lane.
func (w *workspace) multiplyBaseAcrossLanes(factor scalar.Scalar) {
	encoded := encodeScalar(factor)
	for position, digit := range recodeWindows(&encoded) {
		w.digits[position%digitsPerLane][position/digitsPerLane] = int64(digit)
	}
	w.multiplyWindows(getSigningTable(), digitsPerLane)
	w.foldSum(1)
}

// multiplyBasePerLane sets one lane of w.sum for each of factors.
func (w *workspace) multiplyBasePerLane(factors []scalar.Scalar) {
	for lane, factor := range factors {
		w.setDigits(lane, encodeScalar(factor))
	}
	w.multiplyWindows(getBatchSigningTables(), digitsPerLane)
}
