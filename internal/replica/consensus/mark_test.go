package consensus

type memoryMarks struct {
	mark       []byte
	bindingErr error
}

func (m *memoryMarks) Mark() []byte        { return m.mark }
func (m *memoryMarks) CheckBinding() error { return m.bindingErr }

func (m *memoryMarks) WriteMark(mark []byte) error {
	*m = memoryMarks{mark: mark}
	return nil
}

// adoptDisk stops the node, and does what "replica adopt" does.
func (n *node) adoptDisk() error {
	n.core = nil
	state, mark, err := PlanAdoption(n.log, &n.marks, n.log.getCommitted(), 0)
	if err != nil {
		return err
	}
	n.log.AppendState(state.Encode())
	return n.marks.WriteMark(mark.Encode())
}

// rebuildNodes does what "replica rebuild" does.
func rebuildNodes(intact, lost []*node) error {
	var disks [2]Disk
	for index, n := range intact {
		disks[index], _ = ReadDisk(n.log, n.log.getCommitted())
	}
	sourceIndex, state, err := PlanRebuild(disks)
	if err != nil {
		return err
	}
	for _, n := range intact {
		n.log.AppendState(state.Encode())
		n.log.syncedCount = len(n.log.records)
	}
	for _, n := range lost {
		n.log, n.marks = intact[sourceIndex].log.clone(), memoryMarks{}
	}
	return nil
}
