package loadgen

import (
	"strconv"
	"strings"

	"github.com/tevora-clearing/tessera/internal/trace"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// issueBatchSize is the largest number of set-up issues in one task and request.
const issueBatchSize = 1000

// issue is one line of an issue task. Its receipt is at the same index of task.numbers.
type issue struct {
	commodity, grade string
	quantityGrams    uint64
	ownerNumber      int64
	lineNumber       int
}

func (t *task) addIssue(operation *trace.Operation) {
	t.numbers = append(t.numbers, operation.Receipt)
	t.issues = append(t.issues, issue{operation.Commodity, operation.Grade, operation.QuantityGrams, operation.Owner, operation.LineNumber})
	t.weight = int64(len(t.issues))
}

// addToIssueBatch reports whether operation is a set-up issue that can share a request, and if so admits it.
func (s *scheduler) addToIssueBatch(operation *trace.Operation) bool {
	isSetupIssue := operation.Type == trace.Issue && !operation.IsTimed() && !s.hasTimedTask
	// The trace's leading issues are independent while their numbers ascend. They
	// skip the dependency table, and the first other line waits for all of them instead.
	if !s.tracksDependencies && (!isSetupIssue || operation.Receipt < s.nextLeadingNumber) {
		s.waitForWeight(0)
		s.tracksDependencies = true
	}
	if !isSetupIssue {
		return false
	}
	batch := s.issueBatches[operation.Ledger]
	if batch == nil {
		batch = &task{operation: *operation, issues: make([]issue, 0, issueBatchSize)}
	}
	if s.nextLeadingNumber = operation.Receipt + 1; s.tracksDependencies && !s.dependencies.claimNumber(batch, operation.Receipt) {
		return false
	}
	s.issueBatches[operation.Ledger] = batch
	if batch.addIssue(operation); len(batch.issues) == issueBatchSize && s.flushIssueBatch(operation.Ledger) >= maxWeight {
		s.waitForWeight(maxWeight * 3 / 4)
	}
	return true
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
			Kind:     strings.TrimSuffix(line.commodity+"/"+line.grade, "/"),
			Quantity: line.quantityGrams * receipt.Gram,
		}
	}
	for index, line := range issues {
		warrants[index].Owner = r.model.getOwner(line.ownerNumber).publicKey
	}
	return warrants
}
