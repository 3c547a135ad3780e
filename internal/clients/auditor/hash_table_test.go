package auditor

import (
	"maps"
	"math/rand/v2"
	"testing"
)

func TestHashTableMatchesMap(t *testing.T) {
	for seed := range uint64(20) {
		random, table, expected := rand.New(rand.NewPCG(seed, 0)), newHashTable[uint64](), map[uint64]uint64{}
		table.multiplier = random.Uint64() | 1
		for step := range uint64(20_000) {
			key := random.Uint64N(200 * (seed + 1))
			table.prefetchKey(key)
			if stored, value := table.findValue(key), expected[key]; (stored == nil) != (value == 0) || stored != nil && *stored != value {
				t.Fatalf("seed %d, step %d: key %d has %v, expected %d", seed, step, key, stored, value)
			}
			switch choice := random.IntN(10_000); {
			case choice == 0:
				table.deleteAll()
				clear(expected)
			case choice < 3000:
				table.deleteKey(key)
				delete(expected, key)
			default:
				table.setValue(key, step+1)
				expected[key] = step + 1
			}
		}
		if actual := maps.Collect(table.listEntries()); !maps.Equal(actual, expected) || table.length != len(expected) {
			t.Fatalf("seed %d: the table has length %d and entries %v, expected %v", seed, table.length, actual, expected)
		}
	}
}
