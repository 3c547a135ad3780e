//go:build !amd64

package signature

import (
	"crypto/ed25519"

	"github.com/tevora-clearing/tessera/signing"
)

func newPlatformVerifier() signing.Verifier { return newLibraryVerifier() }

func newPlatformSigner(privateKey ed25519.PrivateKey) signing.Signer {
	return newLibrarySigner(privateKey)
}

func signPlatformBatch(signers []signing.Signer, items []signing.Item) { signSerially(signers, items) }
