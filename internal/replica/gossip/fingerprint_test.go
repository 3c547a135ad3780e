package gossip

import (
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/proof"
)

func TestFingerprintEqualsBigIntegerPolynomial(t *testing.T) {
	random, modulus := rand.NewChaCha8([32]byte{}), new(big.Int).SetUint64(fingerprintModulus)
	for range 1000 {
		var hash proof.Hash
		_, _ = random.Read(hash[:])
		salt, expected := random.Uint64(), new(big.Int)
		for offset := 0; offset < len(hash); offset += 8 {
			expected.Mul(expected, new(big.Int).SetUint64(salt)).Add(expected, new(big.Int).SetBytes(hash[offset:offset+8]))
		}
		if actual := computeFingerprint(hash, salt); actual != expected.Mod(expected, modulus).Uint64() {
			t.Fatalf("fingerprint of %x at %d is %d, expected %d", hash, salt, actual, expected)
		}
	}
}

func TestEachNewHeadGetsNewSalt(t *testing.T) {
	network, chain := newTestNetwork(t), prooftest.Chain{Ledger: thirdParty}
	replica, usedSalts := network.replicas[0], map[uint64]bool{}
	for range 5 {
		network.deliverBlock(&chain, 0)
		heads := replica.appendHeads(nil, &peer{id: proof.ReplicaID{Ledger: 1}})
		if len(heads) != 1 || usedSalts[heads[0].salt] {
			t.Fatalf("heads are %v, expected one with none of the salts %v", heads, usedSalts)
		}
		usedSalts[heads[0].salt] = true
	}
}
