package ledger_test

import (
	"testing"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
)

func TestOnlyAFaultyLedgersBytesAreCounted(t *testing.T) {
	n, tick := newProofNetwork(t), (&message.Message{Kind: message.KindTick}).AppendTo(nil)
	deliverTicks := func() {
		for _, sender := range []label.LedgerID{1, 2} {
			n.enqueueMessage(sender, sentMessage{to: 0, encoded: tick, sendTime: n.now})
			n.deliverRoute(route{sender, 0}, 1)
		}
	}
	deliverTicks()
	evidence, _ := listPaddedEvidence()
	n.requireNoError(n.submitPayload(message.RequestEvidence, evidence))
	deliverTicks()
	deliverTicks()
	actual, expected := [2]int{n.nodes[0].CountFaultyBytes(1), n.nodes[0].CountFaultyBytes(2)}, [2]int{2 * len(tick), 0}
	if actual != expected {
		t.Errorf("byte counts of ledgers 1 and 2 are %v, expected %v", actual, expected)
	}
}
