package table

import (
	"math/rand/v2"
	"reflect"
	"testing"
)

// TestSavepointsMatchModel compares a store that holds several savepoints and reverts
// some of them with a model, and with a store that commits each transaction at once.
func TestSavepointsMatchModel(t *testing.T) {
	type transaction struct {
		writes   []func(*fixture)
		digest   [32]byte
		expected model
	}
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 2))
		subject, reference, disk, referenceDisk := newFixture(), newFixture(), newMemoryDisk(), newMemoryDisk()
		// The first element is the committed state.
		window := []transaction{{expected: model{}.cloneContents()}}
		commitOldest := func() {
			window = window[1:]
			if digest := reference.applyWrites(t, window[0].writes); digest != window[0].digest {
				t.Fatalf("seed %d: write digest is %x, expected %x", seed, window[0].digest, digest)
			}
			requireNoError(t, reference.Commit())
			requireNoError(t, subject.Commit())
		}
		revertedSpillCount := 0
		for step := range 300 {
			switch choice := random.IntN(20); {
			case choice < 11:
				added := transaction{expected: window[len(window)-1].expected.cloneContents()}
				added.writes = generateTransaction(t, random, subject, &added.expected, step%100 >= 60)
				added.digest = subject.applyWrites(t, added.writes)
				requireNoError(t, subject.Finish())
				window = append(window, added)
			case len(window) == 1:
			case choice < 16:
				commitOldest()
			case choice < 19:
				for keptCount := 1 + random.IntN(len(window)-1); len(window) > keptCount; window = window[:len(window)-1] {
					revertedSpillCount += len(subject.savepoints[len(window)-2].spills)
					subject.Rollback()
				}
			default:
				for len(window) > 1 {
					commitOldest()
				}
				subject.Checkpoint()
				reference.Checkpoint()
				if !reflect.DeepEqual(disk.writeOldest(t, subject.Store), referenceDisk.writeOldest(t, reference.Store)) {
					t.Fatalf("seed %d, step %d: checkpoint differs from the reference store's", seed, step)
				}
			}
			subject.checkContents(t, window[len(window)-1].expected)
		}
		if revertedSpillCount == 0 {
			t.Fatalf("seed %d: the workload reverted no write to the overflow", seed)
		}
	}
}
