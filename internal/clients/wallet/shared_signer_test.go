package wallet

import (
	"crypto/ed25519"
	"sync"
	"testing"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/identity"
)

func TestConcurrentCallersGetTheirOwnSignatures(t *testing.T) {
	var queue signingQueue
	var callers sync.WaitGroup
	for index := range 10 * maxSigningGroupSize {
		key, digest := identity.GenerateKey(), [32]byte{byte(index)}
		callers.Go(func() {
			signer := queuedSigner{client.NewSigner(key), &queue}
			for range 10 {
				if actual, expected := signer.Sign(digest), [64]byte(ed25519.Sign(key, digest[:])); actual != expected {
					t.Errorf("signature %d is %x, expected %x", index, actual, expected)
				}
			}
		})
	}
	callers.Wait()
}
