package loadgen

import (
	"slices"
	"testing"
)

func TestShedTasksAreRepeatedInOrderAndOnlyUntilOneIsShedAgain(t *testing.T) {
	const taskCount, admittedPerPause = 10_000, 500
	var queue shedQueue
	for index := range taskCount {
		if needsDrain := queue.pushTask(&task{lineNumber: index}); needsDrain != (index == 0) {
			t.Fatalf("needsDrain is %v for task %d", needsDrain, index)
		}
	}
	var admitted []int
	freeCount, shedCount := 0, 0
	queue.drainTasks(func(tasks []*task) {
		for _, current := range tasks {
			if freeCount == 0 {
				shedCount++
				queue.pushTask(current)
				continue
			}
			admitted, freeCount = append(admitted, current.lineNumber), freeCount-1
		}
	}, func() { freeCount = admittedPerPause })
	if len(admitted) != taskCount || !slices.IsSorted(admitted) {
		t.Errorf("%d tasks were admitted, expected all %d in order", len(admitted), taskCount)
	}
	if limit := taskCount / admittedPerPause * maxDrainCount; shedCount > limit {
		t.Errorf("shedCount is %d, expected at most %d", shedCount, limit)
	}
	if !queue.pushTask(new(task)) {
		t.Error("a task after the end of the drain starts no new one")
	}
}
