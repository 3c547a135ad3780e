package signature

import (
	"crypto/ed25519"
	"slices"
	"sync"
	"testing"

	"github.com/tevora-clearing/tessera/signing"
)

func init() {
	for _, b := range backends {
		implementations[b.name] = implementation{
			newVerifier: func() signing.Verifier { return &vectorVerifier{b, newKeyCache(maxNarrowTables, maxWideTables)} },
			newSigner:   func(privateKey ed25519.PrivateKey) signing.Signer { return newVectorSigner(b, privateKey) },
		}
	}
}

func requireBackends(t testing.TB) []*backend {
	if len(backends) == 0 {
		t.Skip("the processor has no AVX2")
	}
	return backends
}

// The busy keys change faster than a tiny cache can hold them, so tables are
// evicted and rebuilt while other goroutines verify.
func TestEvictionUnderConcurrentUse(t *testing.T) {
	const narrowCapacity, wideCapacity, keyCount = 3, 2, 6
	verifier := &vectorVerifier{requireBackends(t)[0], newKeyCache(narrowCapacity, wideCapacity)}
	var group sync.WaitGroup
	for worker := range uint64(4) {
		group.Go(func() {
			for round := range uint64(100) {
				valid, invalid := signItem((worker+round/4)%keyCount, round), signItem(round%keyCount, round)
				invalid.Digest[0]++
				checkVerdicts(t, verifier, slices.Repeat([]signing.Item{valid, invalid}, 50), func(item signing.Item) bool { return item == valid })
				verifier.keys.mutex.Lock()
				verifier.keys.halveCounts()
				verifier.keys.mutex.Unlock()
			}
		})
	}
	group.Wait()
	for range 16 {
		verifier.keys.halveCounts()
	}
	busy := signItem(keyCount, 0)
	checkVerdicts(t, verifier, slices.Repeat([]signing.Item{busy}, agingInterval), func(signing.Item) bool { return true })
	if key := verifier.keys.wide.pinKey(&busy.PublicKey).cached; key == nil || key.pinCount != 1 || key.useCount > agingInterval*2/3 {
		t.Errorf("expected an aged wide table with one pin for the busiest key, found %+v", key)
	}
	if narrow, wide := len(verifier.keys.narrow.indexesByKey), len(verifier.keys.wide.indexesByKey); narrow != narrowCapacity || wide != wideCapacity {
		t.Errorf("the cache has %d narrow and %d wide tables, expected %d and %d", narrow, wide, narrowCapacity, wideCapacity)
	}
}

func TestPinnedKeyIsNotEvicted(t *testing.T) {
	cache, first := &newKeyCache(1, 1).narrow, [32]byte{1}
	cache.maybeAdmitKey(cachedKey{publicKey: first, isBuilt: true})
	cache.pinKey(&first)
	if cache.maybeAdmitKey(cachedKey{publicKey: [32]byte{2}, useCount: 100}).cached != nil {
		t.Error("a key replaced a table that is being read")
	}
}

func TestOnlyValidSignaturesAdmitKeys(t *testing.T) {
	verifier := &vectorVerifier{requireBackends(t)[0], newKeyCache(2, 2)}
	valid, invalid := signItem(1, 1), signItem(2, 2)
	invalid.Digest[0]++
	for _, cache := range []*tableCache{&verifier.keys.narrow, &verifier.keys.wide} {
		checkVerdicts(t, verifier, slices.Repeat([]signing.Item{valid, invalid}, cachingRepetitions), verifyWithReference)
		if len(cache.keys) != 1 || cache.keys[0].publicKey != valid.PublicKey {
			t.Errorf("shape %v: the cache has %d keys, expected only the valid signer's", *cache.shape, len(cache.keys))
		}
	}
}

// Every sum with the point (0, 0) has x = 0, so only the decoding can fail.
func TestComparisonRejectsLanesThatFailedDecoding(t *testing.T) {
	for _, b := range requireBackends(t) {
		if valid := newWorkspace(b).compareCommitments(new(pointVector), []uint256{{2}, {1}}); valid[0] || !valid[1] {
			t.Errorf("%s: valid is %v, expected only the decoded lane", b.name, valid)
		}
	}
}

func TestWideTablesAreBuiltTogether(t *testing.T) {
	verifier := &vectorVerifier{requireBackends(t)[0], newKeyCache(maxLaneCount, maxLaneCount)}
	for number := range uint64(maxLaneCount) {
		for range minWideUseCount + 1 {
			checkVerdicts(t, verifier, []signing.Item{signItem(number, 0)}, func(signing.Item) bool { return true })
		}
		if isBuilt, expected := verifier.keys.wide.keys[0].isBuilt, number == maxLaneCount-1; isBuilt != expected {
			t.Fatalf("after key %d: isBuilt of the first wide table is %t, expected %t", number, isBuilt, expected)
		}
	}
}
