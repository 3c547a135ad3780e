package wallet

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/receipt"
)

// countAllocations measures work independently of the machine's load.
func countAllocations(run func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return after.Mallocs - before.Mallocs
}

func TestCacheMissesShareOneReadOfTheKeys(t *testing.T) {
	profile, cache := identity.Profile{Directory: t.TempDir()}, &keyCache{}
	for index := range 100 {
		_, err := profile.CreateKey("key" + strconv.Itoa(index))
		requireNoError(t, err)
	}
	path, err := profile.KeyPath("key0")
	requireNoError(t, errors.Join(err, os.Chtimes(filepath.Dir(path), time.Time{}, time.Now().Add(-time.Hour))))
	readCost := countAllocations(func() { _, err = profile.ListKeys() })
	requireNoError(t, err)
	missCost := countAllocations(func() {
		var lookups sync.WaitGroup
		for range 200 {
			lookups.Go(func() { _, _ = cache.findSigner(profile, receipt.PublicKey{1}) })
		}
		lookups.Wait()
	})
	if missCost > 20*readCost {
		t.Errorf("200 misses cost as much as %d reads of all keys, expected at most 20", missCost/readCost)
	}
	added, err := profile.CreateKey("added")
	requireNoError(t, err)
	_, err = cache.findSigner(profile, identity.GetPublicKey(added))
	requireNoError(t, err)
}
