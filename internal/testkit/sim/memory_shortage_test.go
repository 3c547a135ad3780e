package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// limitReceiptMemory gives the replicas of one ledger the memory for receiptCount receipts.
func limitReceiptMemory(ledger label.LedgerID, receiptCount int64) Options {
	const receiptBytes = 320
	options := DefaultOptions(1)
	options.ConfigureReplica = func(node *Node, config *replica.Config, host replica.Host) replica.Host {
		if node.ID.Ledger == ledger {
			config.Options.Detection.ReceiptMemoryBytes = receiptCount * receiptBytes
		}
		return host
	}
	return options
}

// submitMilligramSplit splits state into its remainder and milligramCount receipts of 1 mg.
func (s scenario) submitMilligramSplit(state receipt.State, destination label.LedgerID, milligramCount int) *Call {
	backings, err := state.Backing.Divide(append([]uint64{state.Backing.Total() - uint64(milligramCount)}, slices.Repeat([]uint64{1}, milligramCount)...))
	s.expect(err == nil, "divide the backing: %v", err)
	var outputs []receipt.Output
	for _, backing := range backings {
		outputs = append(outputs, receipt.Output{Owner: Owner(1), Backing: backing})
	}
	return s.SubmitOrder(destination, time.Hour, []receipt.State{state}, receipt.NewSplit(&state, outputs))
}

func TestSplitsAreShedBeforeTheIssuersQuota(t *testing.T) {
	t.Parallel()
	runScenario(t, limitReceiptMemory(destination, 220), func(s scenario) {
		states := s.Issue(issuer, 3)
		parts := s.expectSaved(s.submitMilligramSplit(states[0], destination, 100))
		s.RunFor(3 * time.Second)
		shed := []*Call{
			s.submitMilligramSplit(parts[0], destination, 1), s.submitMilligramSplit(states[1], destination, 1), s.SubmitTransfer(states[2], destination, time.Hour),
		}
		s.RunFor(20 * time.Second)
		s.expect(!slices.ContainsFunc(shed, (*Call).IsDone), "expected no outcome for the orders that add receipts")
		s.expectStatus(issuer, states[1].ID, message.StatusActive)
		for _, node := range s.Replicas(destination) {
			status := node.Status()
			s.expect(status.LimitedIssuers == label.NewSet(issuer) && status.OversizedIssuers.IsEmpty(), "expected replica %s to limit the issuer within its quota", node)
		}
		s.moveReceipt(parts[1], destination)
		s.moveReceipt(parts[2], source)
		s.moveReceipt(s.issueReceipt(source), destination)

		s.expectSaved(s.SubmitOrder(destination, time.Minute, parts[3:], receipt.NewMerge(parts[3:], Owner(1))))
		s.RunFor(time.Minute)
		s.expect(slices.ContainsFunc(shed, (*Call).IsSaved), "expected a shed order to be saved after the merge")
	})
}

func TestSplitsAreShedWhileTheirIssuersRegistryIsFull(t *testing.T) {
	t.Parallel()
	runScenario(t, limitReceiptMemory(issuer, 20), func(s scenario) {
		parts := s.expectSaved(s.submitMilligramSplit(s.issueReceipt(issuer), source, 100))
		s.RunFor(3 * time.Second)
		shed := s.submitMilligramSplit(parts[0], source, 1)
		s.RunFor(20 * time.Second)
		s.expect(!shed.IsDone(), "expected no outcome for the second split")
		inputs := []receipt.State{s.moveReceipt(parts[1], destination), s.issueReceipt(destination)}
		merged := s.expectSaved(s.SubmitOrder(destination, time.Minute, inputs, receipt.NewMerge(inputs, Owner(1))))
		separation := receipt.NewSplit(&merged[0], []receipt.Output{{Owner: Owner(1), Backing: inputs[0].Backing}, {Owner: Owner(1), Backing: inputs[1].Backing}})
		s.expectSaved(s.SubmitOrder(destination, time.Minute, merged, separation))

		s.expectSaved(s.SubmitOrder(source, time.Minute, parts[2:], receipt.NewMerge(parts[2:], Owner(1))))
		s.expectSaved(shed)
	})
}
