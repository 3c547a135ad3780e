package signature

import (
	"crypto/ed25519"
	"slices"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/cache"
)

const (
	// maxLibraryCachedKeys bounds the cache of expanded public keys.
	maxLibraryCachedKeys = 1024
	// maxLibraryBatchSize bounds how many signatures the library checks again,
	// one by one, because of one invalid signature.
	maxLibraryBatchSize = 64
)

var zip215Options = &voi.Options{Verify: voi.VerifyOptionsZIP_215}

// libraryVerifier is the portable Verifier, built on curve25519-voi.
type libraryVerifier struct {
	keys *cache.Verifier
}

func newLibraryVerifier() *libraryVerifier {
	return &libraryVerifier{keys: cache.NewVerifier(cache.NewLRUCache(maxLibraryCachedKeys))}
}

func (v *libraryVerifier) VerifyBatch(items []Item, valid []bool) {
	if len(items) == 1 {
		item := &items[0]
		valid[0] = v.keys.VerifyWithOptions(item.PublicKey[:], item.Digest[:], item.Signature[:], zip215Options)
		return
	}
	for group := range slices.Chunk(items, maxLibraryBatchSize) {
		batch := voi.NewBatchVerifierWithCapacity(len(group))
		for index := range group {
			item := &group[index]
			v.keys.AddWithOptions(batch, item.PublicKey[:], item.Digest[:], item.Signature[:], zip215Options)
		}
		_, results := batch.Verify(nil)
		valid = valid[copy(valid, results):]
	}
}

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
