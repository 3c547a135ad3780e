package sim

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/receipt"
)

// The splits fit in one block, whose budget covers only some of them. The pool must keep the others.
func TestRequestsPastTheBlockBudgetNeedNoRetry(t *testing.T) {
	t.Parallel()
	const orderCount, maxDelay = 60, 800 * time.Millisecond
	runScenario(t, DefaultOptions(1), func(s scenario) {
		var calls []*Call
		states := s.Issue(issuer, orderCount)
		s.RunFor(2 * time.Second) // Soon after a small request, a block takes only two splits.
		for _, state := range states {
			calls = append(calls, s.submitMilligramSplit(state, issuer, receipt.MaxOutputs-1))
		}
		delay := s.measure(func() {
			for _, call := range calls {
				s.expectSaved(call)
			}
		})
		s.expect(delay <= maxDelay, "the orders took %v, expected at most %v", delay, maxDelay)
	})
}
