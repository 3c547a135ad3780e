// Package signing declares how Tessera signs and verifies 32-byte digests with
// Ed25519, so that a program can supply its own implementation, such as a key in
// a hardware module.
package signing

import "context"

// Item is one signature to verify.
type Item struct {
	PublicKey [32]byte
	Digest    [32]byte
	Signature [64]byte
}

// Verifier checks signatures synchronously, by the rules of ZIP-215, which the
// replicas use too. It is safe for concurrent use.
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

// FallibleSigner is a Signer that can fail or be slow, such as one in another process.
type FallibleSigner interface {
	Signer
	// SignContext is Sign, but should return when ctx ends.
	SignContext(ctx context.Context, digest [32]byte) ([64]byte, error)
}
