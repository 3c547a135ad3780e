// Package signature signs and verifies 32-byte digests with Ed25519.
//
// Verification follows ZIP-215, under which a signature's validity does not
// depend on the batch it is checked in or on the implementation that checks it.
// Replicas need that to agree on signatures crafted by a malicious signer.
package signature

import (
	"crypto/ed25519"
	"slices"
)

// Item is one signature to verify.
type Item struct {
	PublicKey [32]byte
	Digest    [32]byte
	Signature [64]byte
}

// Verifier checks signatures synchronously. It is safe for concurrent use.
type Verifier interface {
	// VerifyBatch sets valid[i] to whether items[i] is valid.
	// len(valid) must be at least len(items).
	VerifyBatch(items []Item, valid []bool)
}

// Signer signs digests with one key. It is safe for concurrent use.
type Signer interface {
	PublicKey() [32]byte
	Sign(digest [32]byte) [64]byte
}

// NewVerifier returns the fastest Verifier for this processor. A Verifier
// caches public keys, so a process should share one.
func NewVerifier() Verifier {
	return newPlatformVerifier()
}

// NewSigner returns a Signer for privateKey, which must have
// ed25519.PrivateKeySize bytes.
func NewSigner(privateKey ed25519.PrivateKey) Signer {
	return newPlatformSigner(privateKey)
}

// Verify reports whether item is valid.
func Verify(verifier Verifier, item Item) bool {
	return VerifyAll(verifier, []Item{item})
}

// VerifyAll reports whether every one of items is valid.
func VerifyAll(verifier Verifier, items []Item) bool {
	valid := make([]bool, len(items))
	verifier.VerifyBatch(items, valid)
	return !slices.Contains(valid, false)
}

// SignBatch signs items[i].Digest with signers[i], and sets the item's PublicKey and
// Signature. It can be several times faster than separate calls of Sign.
func SignBatch(signers []Signer, items []Item) { signPlatformBatch(signers[:len(items)], items) }

func signSerially(signers []Signer, items []Item) {
	for index, signer := range signers {
		items[index].PublicKey, items[index].Signature = signer.PublicKey(), signer.Sign(items[index].Digest)
	}
}
