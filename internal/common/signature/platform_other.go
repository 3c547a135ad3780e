//go:build !amd64

package signature

import "crypto/ed25519"

func newPlatformVerifier() Verifier { return newLibraryVerifier() }

func newPlatformSigner(privateKey ed25519.PrivateKey) Signer { return newLibrarySigner(privateKey) }

func signPlatformBatch(signers []Signer, items []Item) { signSerially(signers, items) }
