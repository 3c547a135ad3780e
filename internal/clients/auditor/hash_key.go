package auditor

import (
	"math/rand/v2"

	"github.com/dchest/siphash"
)

// hashKey is the secret key of a hash function. Unlike a maphash.Seed, it can be saved.
type hashKey [2]uint64

// newHashKey uses the runtime's generator, which is ChaCha8 with a seed from the operating system.
func newHashKey() hashKey { return hashKey{rand.Uint64(), rand.Uint64()} }

func (k hashKey) hashBytes(input []byte) uint64 { return siphash.Hash(k[0], k[1], input) }

func (k hashKey) hashWords(words ...uint64) uint64 {
	return k.hashBytes(appendWords(make([]byte, 0, 32), words...))
}
