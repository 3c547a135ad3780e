package identifier

import "testing"

func TestSpellingsPastTheLimitAreNotEnumerated(t *testing.T) {
	const maxAllocationCount = 8
	allocationCount := testing.AllocsPerRun(10, func() { ListHomoglyphSpellings(ComputeSkeleton("ANTWERP-TIN-123456")) })
	if allocationCount > maxAllocationCount {
		t.Errorf("allocationCount is %v, expected at most %d", allocationCount, maxAllocationCount)
	}
}
