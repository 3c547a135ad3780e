package signature

import (
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/cache"
)

// maxLibraryCachedKeys bounds the cache of expanded public keys.
const maxLibraryCachedKeys = 1024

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
	batch := voi.NewBatchVerifierWithCapacity(len(items))
	for index := range items {
		item := &items[index]
		v.keys.AddWithOptions(batch, item.PublicKey[:], item.Digest[:], item.Signature[:], zip215Options)
	}
	_, results := batch.Verify(nil)
	copy(valid, results)
}
