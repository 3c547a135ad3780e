// Package signature signs and verifies 32-byte digests with Ed25519.
//
// Verification follows ZIP-215, under which a signature's validity does not
// depend on the batch it is checked in or on the implementation that checks it.
// Replicas need that to agree on signatures crafted by a malicious signer.
package signature

import (
	"crypto/ed25519"
	"slices"

	"github.com/tevora-clearing/tessera/signing"
)

// NewVerifier returns the fastest Verifier for this processor. A Verifier
// caches public keys, so a process should share one.
func NewVerifier() signing.Verifier {
	return newPlatformVerifier()
}

// NewSigner returns a Signer for privateKey, which must have
// ed25519.PrivateKeySize bytes.
func NewSigner(privateKey ed25519.PrivateKey) signing.Signer {
	return newPlatformSigner(privateKey)
}

// Verify reports whether item is valid.
func Verify(verifier signing.Verifier, item signing.Item) bool {
	return VerifyAll(verifier, []signing.Item{item})
}

// VerifyAll reports whether every one of items is valid.
func VerifyAll(verifier signing.Verifier, items []signing.Item) bool {
	valid := make([]bool, len(items))
	verifier.VerifyBatch(items, valid)
	return !slices.Contains(valid, false)
}

// SignBatch signs items[i].Digest with signers[i], and sets the item's PublicKey and
// Signature. It can be several times faster than separate calls of Sign.
func SignBatch(signers []signing.Signer, items []signing.Item) {
	signPlatformBatch(signers[:len(items)], items)
}

func signSerially(signers []signing.Signer, items []signing.Item) {
	for index, signer := range signers {
		items[index].PublicKey, items[index].Signature = signer.PublicKey(), signer.Sign(items[index].Digest)
	}
}
