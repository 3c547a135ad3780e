package signature

import (
	"crypto/ed25519"
	"slices"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// librarySigner is the portable Signer.
type librarySigner struct {
	privateKey voi.PrivateKey
}

func newLibrarySigner(privateKey ed25519.PrivateKey) *librarySigner {
	return &librarySigner{privateKey: voi.PrivateKey(slices.Clone(privateKey))}
}

func (s *librarySigner) PublicKey() [32]byte {
	return [32]byte(s.privateKey[ed25519.SeedSize:])
}

func (s *librarySigner) Sign(digest [32]byte) [64]byte {
	return [64]byte(voi.Sign(s.privateKey, digest[:]))
}
