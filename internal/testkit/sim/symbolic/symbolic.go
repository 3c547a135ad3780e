// Package symbolic replaces Ed25519 in simulations and tests. A signature is
// the public key followed by the digest, so anyone could forge one; simulated
// liars sign only through their own Signer.
package symbolic

import (
	"crypto/sha256"

	"github.com/tevora-clearing/tessera/signing"
)

// Signer is a signing.Signer whose value is its public key.
type Signer [32]byte

// NewSigner returns the Signer that name identifies.
func NewSigner(name string) Signer { return sha256.Sum256([]byte(name)) }

// PublicKey implements signing.Signer.
func (s Signer) PublicKey() [32]byte { return s }

// Sign implements signing.Signer.
func (s Signer) Sign(digest [32]byte) (signed [64]byte) {
	copy(signed[:], s[:])
	copy(signed[len(s):], digest[:])
	return signed
}

// Verifier is the signing.Verifier for Signer.
type Verifier struct{}

// VerifyBatch implements signing.Verifier.
func (Verifier) VerifyBatch(items []signing.Item, valid []bool) {
	for index := range items {
		valid[index] = Signer(items[index].PublicKey).Sign(items[index].Digest) == items[index].Signature
	}
}
