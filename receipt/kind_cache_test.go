package receipt

import (
	"fmt"
	"testing"
)

func TestAlternatingKindsDoNotAllocate(t *testing.T) {
	first := []byte("copper/A")
	for number := range 2000 {
		second := fmt.Append(nil, "zinc/", number)
		allocationCount := testing.AllocsPerRun(20, func() {
			for range 2 { // the first call of the function is not measured, and may evict first
				if internKind(first) != string(first) || internKind(second) != string(second) {
					t.Fatalf("internKind changed %q or %q", first, second)
				}
			}
		})
		if allocationCount > 0 {
			t.Fatalf("4 calls for %q and %q allocate %v times", first, second, allocationCount)
		}
	}
}
