package consensus

import "github.com/tevora-clearing/tessera/proof"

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
	var committed proof.CertifiedHeader
	for _, record := range n.log.records {
		if record.certified != nil {
			committed, _ = proof.ParseCertifiedHeader(record.certified)
		}
	}
	state, mark, err := PlanAdoption(n.log, &n.marks, committed, 0)
	if err != nil {
		return err
	}
	n.log.AppendState(state.Encode())
	return n.marks.WriteMark(mark.Encode())
}
