package ledger_test

import (
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

// deliverInOneBlock applies the queued messages of senders, in that order, and requests.
func (n *network) deliverInOneBlock(receiver label.LedgerID, senders []label.LedgerID, requests ...*message.Request) {
	var batches []ledger.PreparedBatch
	for _, sender := range senders {
		batch := ledger.PreparedBatch{Sender: sender, SendTime: n.now, SenderHeight: n.nodes[sender].height}
		for _, sent := range n.queues[route{sender, receiver}] {
			batch.Encoded = append(batch.Encoded, sent.encoded)
		}
		batches, n.queues[route{sender, receiver}] = append(batches, batch), nil
	}
	n.nodes[receiver].PrepareBatches(batches)
	n.executeBlock(receiver, n.prepareRequests(receiver, requests), batches)
}

func TestConfirmExportsInTheBlockOfTheirExport(t *testing.T) {
	const firstIssuer, secondIssuer, source, destination, liar = 0, 1, 2, 3, 4
	settled, waiting := ledger.RecordCounts{Receipts: 2, Decisions: 1}, ledger.RecordCounts{WaitingOrders: 1}
	for name, test := range map[string]struct {
		senders  []label.LedgerID
		expected ledger.RecordCounts
	}{
		"after":              {[]label.LedgerID{source, firstIssuer, secondIssuer}, settled},
		"before":             {[]label.LedgerID{firstIssuer, secondIssuer, source}, settled},
		"one_is_missing":     {[]label.LedgerID{firstIssuer, source}, waiting},
		"one_is_from_a_liar": {[]label.LedgerID{firstIssuer, source, liar}, waiting},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, make([]proof.Policies, 5), label.NewSet(liar), 0)
			states := slices.Concat(n.issueStates(firstIssuer, 1), n.issueStates(secondIssuer, 1))
			states = n.settleOrder(source, states)
			for sender := range label.NewRangeSet(len(n.nodes)).All() {
				n.blocked[route{sender, destination}] = true
			}
			n.runOrder(n.buildOrder(destination, states))
			n.queues[route{liar, destination}] = slices.Clone(n.queues[route{secondIssuer, destination}])
			n.deliverInOneBlock(destination, test.senders)
			if counts := n.nodes[destination].CountRecords(); counts != test.expected {
				t.Errorf("records are %+v, expected %+v", counts, test.expected)
			}

			clear(n.blocked)
			n.deliverMessages()
			if view := n.nodes[destination].ReadReceipt(states[1].ID); view.Status != message.StatusActive || !view.Confirmed {
				t.Errorf("after all messages, the receipt is %+v, expected it ACTIVE and confirmed", view)
			}
		})
	}
}
