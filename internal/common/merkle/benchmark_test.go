package merkle

import "testing"

func BenchmarkComputeRoot(b *testing.B) {
	leaves := make([]Hash, 100)
	for b.Loop() {
		ComputeRoot(leaves)
	}
}
