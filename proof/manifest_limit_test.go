package proof_test

import (
	"errors"
	"runtime"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/proof"
)

func TestUnsignedManifestIsRefusedInBoundedMemory(t *testing.T) {
	for _, element := range []string{"0", "{}"} {
		encoded := []byte(`{"ledgers":[` + strings.Repeat(element+",", 1<<20) + element + `]}`)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := proof.ParseManifest(encoded)
		runtime.ReadMemStats(&after)
		if allocatedMiB := (after.TotalAlloc - before.TotalAlloc) >> 20; !errors.Is(err, proof.ErrInvalidManifest) || allocatedMiB > 128 {
			t.Errorf("a list of %s allocated %d MiB with error %v, expected at most 128 MiB and a refusal", element, allocatedMiB, err)
		}
	}
}
