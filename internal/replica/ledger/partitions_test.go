package ledger_test

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

// runPipelinedWorkload spends each receipt again as soon as its destination has it, alone or in a basket. So one block
// of its issuer or of an earlier source has messages about successive orders, of which only some have a partition.
func runPipelinedWorkload(t *testing.T, threadCount int) (outputs []blockOutput) {
	w := newWorkload(t, make([]proof.Policies, 4))
	w.usePartitions()
	w.runBlock = func(id label.LedgerID, execute func(ledger.Output) [32]byte) {
		var output blockOutput
		w.nodes[id].ThreadCount = threadCount
		output.writeDigest = execute(&output)
		outputs = append(outputs, output)
		for _, sent := range output.messages {
			w.receiveMessage(id, sent.to, sent.encoded)
		}
		for _, encoded := range output.events {
			event, err := message.ParseEvent(encoded)
			if err != nil || event.Kind == message.EventRefused || event.Kind == message.EventRejected {
				t.Fatalf("ledger %d has a %v event with reason %v and error %v, expected no refusal", id, event.Kind, event.Reason, err)
			}
		}
	}
	w.issueReceipts(3 * issueSize)
	for range 60 {
		w.now = w.now.Add(roundInterval)
		submitArrivedReceipts(w)
		for _, id := range w.random.Perm(len(w.nodes))[1:] {
			w.executeInputs(label.LedgerID(id))
		}
	}
	w.checkFinalStates()
	for id, target := range w.nodes {
		if target.ParallelInputCount == 0 || target.DiscardedInputCount == 0 {
			t.Errorf("the partitions of ledger %d executed %d inputs and discarded %d, expected some of both", id, target.ParallelInputCount, target.DiscardedInputCount)
		}
	}
	return outputs
}

func submitArrivedReceipts(w *workload) {
	var basket []int
	for index := range w.states {
		if view := w.nodes[w.states[index].Controller].ReadReceipt(w.states[index].ID); view.Status != message.StatusActive || !view.State.Equal(&w.states[index]) {
			continue
		}
		w.freeRounds[index] = 1
		if !w.drawOneIn(3) {
			w.submitTransfers(index)
		} else if len(basket) == 0 {
			basket = []int{index}
		} else {
			w.submitTransfers(basket[0], index)
			basket = nil
		}
	}
}

func TestPartitionsSettleDependentOrdersOnAnyThreads(t *testing.T) {
	t.Parallel()
	expected := runPipelinedWorkload(t, 1)
	for _, threadCount := range []int{2, ledger.PartitionCount} {
		t.Run(fmt.Sprint(threadCount), func(t *testing.T) {
			if !reflect.DeepEqual(runPipelinedWorkload(t, threadCount), expected) {
				t.Error("the effects of the blocks differ from those with one thread")
			}
		})
	}
}
