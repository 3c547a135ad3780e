package loadgen

// taskTable allocates tasks and orders those that share a receipt. Only the
// goroutine that reads the trace uses it, so no task is reused while it links one.
type taskTable struct {
	// tasks holds the task with ID i at index i-1.
	tasks []*task
	free  []*task
}

// linkTask makes next a successor of the last unfinished task on each of its receipts.
func (table *taskTable) linkTask(next *task) {
	for _, stored := range next.records {
		id := stored.lastTaskID.Swap(next.id)
		if id != 0 {
			table.tasks[id-1].addSuccessor(next)
		}
	}
}

// continuesChain reports whether next and its predecessor have one receipt, so that
// next only replaces that task when it starts.
func (table *taskTable) continuesChain(next *task) bool {
	id := next.records[0].lastTaskID.Load()
	return len(next.records) == 1 && id != 0 && len(table.tasks[id-1].records) == 1 && table.tasks[id-1].issues == nil
}

func (t *task) addSuccessor(next *task) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if count := len(t.successors); !t.isUnlinked && (count == 0 || t.successors[count-1] != next) {
		t.successors = append(t.successors, next)
		next.blockerCount.Add(1)
	}
}

// unlinkTask returns the successors of t, which gets no more.
func (t *task) unlinkTask() []*task {
	for _, stored := range t.records {
		stored.lastTaskID.CompareAndSwap(t.id, 0)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isUnlinked = true
	return t.successors
}
