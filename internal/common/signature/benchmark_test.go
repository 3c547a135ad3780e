package signature

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/signing"
)

// BenchmarkVerify reports the time per signature.
func BenchmarkVerify(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 0))
	drawReplica := func() uint64 { return random.Uint64N(160) }
	drawOwner := rand.NewZipf(random, 1.2, 1, 9999).Uint64
	for _, workload := range []struct {
		name            string
		drawKey         func() uint64
		invalidInterval int
		batchSizes      []int
	}{
		{"replicas", drawReplica, 0, []int{1, 2, 3, 100}},
		{"owners", drawOwner, 0, []int{20, 200, 2000}},
		{"owners_one_invalid", drawOwner, 200, []int{200}},
		{"invalid_uncached", random.Uint64, 1, []int{1, 200}},
	} {
		b.Run(workload.name, func(b *testing.B) {
			items := make([]signing.Item, 30_000)
			for index := range items {
				items[index] = signItem(workload.drawKey(), uint64(index))
				if workload.invalidInterval > 0 && index%workload.invalidInterval == 0 {
					items[index].Digest[0]++
				}
			}
			valid := make([]bool, len(items))
			for name, verifier := range newVerifiers() {
				verifier.VerifyBatch(items, valid)
				for _, size := range workload.batchSizes {
					b.Run(fmt.Sprintf("%s/batch=%d", name, size), func(b *testing.B) {
						for start := 0; start < b.N; start += size {
							verifier.VerifyBatch(items[start%len(items):][:size], valid)
						}
					})
				}
			}
		})
	}
}

func BenchmarkSign(b *testing.B) {
	for name, tested := range implementations {
		signer := tested.newSigner(deriveKey(1))
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				signer.Sign([32]byte{1})
			}
		})
	}
}

// BenchmarkSignBatch reports the time per signature.
func BenchmarkSignBatch(b *testing.B) {
	for _, size := range []int{2, 8, 64} {
		signers, items := slices.Repeat([]signing.Signer{NewSigner(deriveKey(1))}, size), make([]signing.Item, size)
		b.Run(fmt.Sprint("batch=", size), func(b *testing.B) {
			for start := 0; start < b.N; start += size {
				SignBatch(signers, items)
			}
		})
	}
}
