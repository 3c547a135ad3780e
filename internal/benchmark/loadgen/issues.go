package loadgen

import (
	"strconv"

	"github.com/tevora-clearing/tessera/internal/benchmark/workload"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// issueBatchSize is the largest number of set-up issues in one task and request.
const issueBatchSize = 1000

// issue is one line of an issue task. Its receipt is at the same index of task.records.
type issue struct {
	owner         *owner
	kindIndex     uint16
	quantityGrams uint64
	lineNumber    int
}

func (r *runner) addIssue(t *task, operation *workload.Operation) error {
	kindIndex, err := r.model.internKind(operation.Commodity, operation.Grade)
	if err != nil {
		return newTraceError(operation.LineNumber, "%v", err)
	}
	t.issues = append(t.issues, issue{r.model.getOwner(operation.Owner), kindIndex, operation.QuantityGrams, operation.LineNumber})
	t.weight = int64(len(t.issues))
	return nil
}

// canBatchIssue reports whether operation is a set-up issue that waits for no other line.
func (r *runner) canBatchIssue(operation *workload.Operation) bool {
	return operation.Type == workload.Issue && !operation.IsTimed() && !r.hasTimedTask &&
		r.model.findOrCreateRecord(operation.Receipt).lastTaskID.Load() == 0
}

func (r *runner) addToIssueBatch(operation *workload.Operation) error {
	batch := r.issueBatches[operation.Ledger]
	if batch == nil {
		batch = r.newTask(operation)
		batch.issues = make([]issue, 0, issueBatchSize)
		batch.records, batch.numbers = make([]*record, 0, issueBatchSize), make([]int64, 0, issueBatchSize)
		r.issueBatches[operation.Ledger] = batch
	}
	if err := r.addReceipts(batch, operation); err != nil {
		return err
	}
	batch.records[len(batch.records)-1].lastTaskID.Store(batch.id)
	if len(batch.issues) == issueBatchSize && r.flushIssueBatch(operation.Ledger) >= maxWeight {
		r.waitForWeight(maxWeight * 3 / 4)
	}
	return nil
}

func (s *scheduler) flushIssueBatch(ledger int) (totalWeight int64) {
	batch := s.issueBatches[ledger]
	delete(s.issueBatches, ledger)
	totalWeight = s.weight.Add(batch.weight)
	s.removeBlocker(batch)
	s.ready.pushTasks(batch)
	return totalWeight
}

func (r *runner) buildWarrants(issues []issue) []message.Warrant {
	warrants := make([]message.Warrant, len(issues))
	for index, line := range issues {
		warrants[index] = message.Warrant{
			Number:   r.warrantPrefix + strconv.Itoa(line.lineNumber),
			Kind:     r.model.kinds.getElement(int(line.kindIndex)),
			Owner:    line.owner.ensureKey().publicKey,
			Quantity: line.quantityGrams * receipt.Gram,
		}
	}
	return warrants
}
