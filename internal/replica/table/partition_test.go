package table

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/threads"
)

const (
	testPartitionCount = KeyRangeCount + 3
	// sharedTableIndex is the table of a fixture that partitions can only read.
	sharedTableIndex = 1
)

// testAccess reads a key, and then deletes it or replaces its value.
type testAccess struct {
	tableIndex int
	key, value []byte
	isDeletion bool
	// observed is the result of the read, or nil.
	observed []byte
}

type testStep struct {
	accesses   []testAccess
	start, end Mark
}

func generateStep(random *rand.Rand, layout *fixture, keyRange int) (step testStep) {
	for range 1 + random.IntN(3) {
		index, number := random.IntN(len(layout.maps)), random.IntN(modelKeyCount-KeyRangeCount)
		if keyRange < KeyRangeCount && random.IntN(10) > 0 {
			number += keyRange - number%KeyRangeCount
		}
		step.accesses = append(step.accesses, testAccess{
			tableIndex: index, key: makeModelKey(number), value: generateValue(random, layout.maps[index].valueSize), isDeletion: random.IntN(3) == 0,
		})
	}
	return step
}

// tryStep reports whether p has allowed all accesses of step.
func tryStep(p *Partition, step *testStep) (isApplied bool) {
	step.start = p.GetMark()
	defer func() {
		if cause := recover(); cause == ErrOutsidePartition { //nolint:errorlint // The value of the panic is never wrapped.
			p.RevertToMark(step.start)
		} else if cause != nil {
			panic(cause)
		}
	}()
	for index := range step.accesses {
		access := &step.accesses[index]
		view := p.tables[access.tableIndex]
		view.Prefetch(access.key)
		p.FinishPrefetches()
		value, found := view.Get(access.key)
		if found {
			access.observed = append([]byte{}, value...)
		}
		switch {
		case access.isDeletion:
			view.Delete(access.key)
		case found:
			view.Put(access.key, access.value)
		default:
			view.Insert(access.key, access.value)
		}
	}
	step.end = p.GetMark()
	return true
}

// runTestPartitions returns the steps that remain of each partition's, and the number of those with a stale read.
func runTestPartitions(partitions []*Partition, steps [][]testStep, runner *threads.Runner) (kept []testStep, staleCount int) {
	var validator Validator
	runner.RunParallel(len(partitions), func(index int) {
		partitions[index].Reset()
		var applied []testStep
		for _, step := range steps[index] {
			if tryStep(partitions[index], &step) {
				applied = append(applied, step)
			}
		}
		steps[index] = applied
		validator.AddPartition(partitions[index])
	})
	for index, p := range partitions {
		if first := slices.IndexFunc(steps[index], func(step testStep) bool { return p.HasStaleRead(step.end) }); first >= 0 {
			p.RevertToMark(steps[index][first].start)
			steps[index], staleCount = steps[index][:first], staleCount+1
		}
	}
	return slices.Concat(steps...), staleCount
}

func applyStepsToModel(t *testing.T, steps []testStep, expected model) {
	for _, step := range steps {
		for _, access := range step.accesses {
			records := expected.maps[access.tableIndex]
			if value, found := records[string(access.key)]; found != (access.observed != nil) || value != string(access.observed) {
				t.Fatalf("table %d: a partition has read %x under %x, expected the serial result %x", access.tableIndex, access.observed, access.key, value)
			}
			delete(records, string(access.key))
			if !access.isDeletion {
				records[string(access.key)] = string(access.value)
			}
		}
	}
}

// TestPartitionsMatchModel checks that the steps which partitions keep have read and written what they would in series.
// A store with more threads and with rollbacks must have the same write digests and checkpoints.
func TestPartitionsMatchModel(t *testing.T) {
	var stores [2]*fixture
	var partitions [2][]*Partition
	for side := range stores {
		stores[side] = newFixture()
		defer stores[side].Close()
		for index, partitioned := range stores[side].maps {
			if index != sharedTableIndex {
				partitioned.PartitionBy(1)
			}
		}
		for index := range testPartitionCount {
			partitions[side] = append(partitions[side], stores[side].NewPartition(index))
		}
	}
	disk, expected, totalStaleCount := newMemoryDisk(), model{}.cloneContents(), 0
	for round := range uint64(120) {
		var kept []testStep
		runRound := func(side int) [32]byte {
			random, store, runner := rand.New(rand.NewPCG(round, 0)), stores[side], &threads.Runner{ThreadCount: 1 + side*testPartitionCount}
			steps := make([][]testStep, testPartitionCount)
			for index := range steps {
				for range random.IntN(30) {
					steps[index] = append(steps[index], generateStep(random, store, index))
				}
			}
			return store.applyWrites(t, []func(*fixture){func(*fixture) {
				var staleCount int
				kept, staleCount = runTestPartitions(partitions[side], steps, runner)
				store.RunTasks(store.ListMergeTasks(partitions[side]), runner.RunParallel)
				totalStaleCount += staleCount
			}})
		}
		runRound(1)
		stores[1].Rollback()
		stores[1].checkContents(t, expected)
		if first, second := runRound(0), runRound(1); first != second {
			t.Fatalf("round %d: write digest is %x with more threads, expected %x", round, second, first)
		}
		applyStepsToModel(t, kept, expected)
		var checkpoints [2]storedCheckpoint
		for side, store := range stores {
			requireNoError(t, store.Commit())
			if round > 10 && round%3 == 0 {
				checkpoints[side] = disk.commitAndWrite(t, store.Store, func() {})
			}
			store.checkContents(t, expected)
		}
		if !reflect.DeepEqual(checkpoints[0], checkpoints[1]) {
			t.Fatalf("round %d: checkpoint differs with more threads", round)
		}
	}
	if first := stores[0]; totalStaleCount == 0 || first.maps[4].spilledCount == 0 || first.maps[5].coldCount == 0 {
		t.Errorf("there were %d stale reads, %d spilled and %d cold records, expected some of each", totalStaleCount, first.maps[4].spilledCount, first.maps[5].coldCount)
	}
}
