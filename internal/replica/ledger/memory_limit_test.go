package ledger_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/replica/storage/overflow"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// useDiskOverflow recreates an empty ledger on Pebble. The result measures the bytes of its tables that are in memory.
func (n *network) useDiskOverflow(id label.LedgerID, memoryBytes int) (measureResidentBytes func() int64) {
	const overflowPrefixSize = 8
	spilled, err := overflow.New(n.t.TempDir())
	n.requireNoError(err)
	n.t.Cleanup(func() { n.requireNoError(spilled.Close()) })
	n.replaceNode(id, memoryBytes, 0, table.Options{Overflow: spilled})
	store := n.nodes[id].store
	return func() int64 {
		size := store.SizeBytes()
		scan, release := spilled.NewView()
		defer release()
		n.requireNoError(scan([]byte{0}, bytes.Repeat([]byte{0xff}, overflowPrefixSize), func(key, value []byte) bool {
			size -= int64(len(key) - overflowPrefixSize + len(value))
			return true
		}))
		return size
	}
}

func TestMessageFloodUsesBoundedMemory(t *testing.T) {
	const issuer, liar, victim, floodSize, blockSize, memoryBytes, maxResidentBytes = 0, 1, 2, 3000, 10, 512, 32 << 10
	n := newNetwork(t, make([]proof.Policies, 3), label.NewSet(liar), 0)
	measureResidentBytes := n.useDiskOverflow(victim, memoryBytes)
	n.blocked[route{victim, liar}] = true

	// Each order has its own due time, and waits for a second source that never exports.
	var flood [][]byte
	for number := range uint64(floodSize) {
		states := []receipt.State{
			byzantine.InventState(liar, liar, receipt.PublicKey{2}, number),
			byzantine.InventState(issuer, liar, receipt.PublicKey{2}, floodSize+number),
		}
		order := n.buildOrderWithHeader(receipt.OrderHeader{Destination: victim, Deadline: n.now.Add(time.Minute + time.Duration(number*7%floodSize)*time.Second)}, states)
		// The order of the ConfirmExport has no Export at all.
		confirm := message.Message{Kind: message.KindConfirmExport, OrderID: receipt.NewOrderID(order.id.Deadline(), states[0].Digest())}
		flood = append(flood, confirm.AppendTo(nil), order.buildExport(states[0]).AppendTo(nil))
		if number%2 == 0 {
			decline := message.Message{Kind: message.KindDecline, Order: receipt.PartialOrder{Order: order.request.Order}, Reason: message.ReasonExpired}
			flood = append(flood, decline.AppendTo(nil))
		}
	}
	// The second pass must find the spilled records, and so add none. Each repeated Export of a refused order is returned.
	for pass := range 2 {
		for index, encoded := range flood {
			n.enqueueMessage(liar, sentMessage{to: victim, encoded: encoded, sendTime: n.now})
			if (index+1)%blockSize == 0 {
				n.deliverMessages()
			}
		}
		expected := ledger.RecordCounts{WaitingOrders: floodSize + floodSize/2, Decisions: floodSize / 2}
		expectedReturnCount := (pass + 1) * floodSize / 2
		if counts, returnCount := n.nodes[victim].CountRecords(), len(n.queues[route{victim, liar}]); counts != expected || returnCount != expectedReturnCount {
			t.Fatalf("pass %d: records are %+v with %d Returns, expected %+v with %d", pass, counts, returnCount, expected, expectedReturnCount)
		}
		if size := measureResidentBytes(); size > maxResidentBytes {
			t.Fatalf("pass %d: tables have %d bytes in memory, expected at most %d", pass, size, maxResidentBytes)
		}
	}
	n.settleOrder(victim, n.issueStates(issuer, 1))

	n.onEvent = func(_ label.LedgerID, event *message.Event) {
		if delay := n.now.Sub(event.ID.Deadline()); event.Kind != message.EventRefused || delay <= 0 || delay >= time.Second {
			t.Fatalf("event %v is %v after its deadline, expected a refusal within 1s", event.Kind, delay)
		}
	}
	n.advanceTime(message.MaxLifetime, label.Set{}, n.deliverMessages)
	n.enqueueMessage(liar, sentMessage{to: victim, encoded: (&message.Message{Kind: message.KindTick}).AppendTo(nil), sendTime: n.now})
	n.deliverMessages()
	n.advanceTime(2*message.MaxLifetime, label.Set{}, n.deliverMessages)
	if counts, returnCount := n.nodes[victim].CountRecords(), len(n.queues[route{victim, liar}]); counts != (ledger.RecordCounts{Receipts: 1}) || returnCount != 3*floodSize/2 {
		t.Errorf("after pruning, records are %+v with %d Returns, expected 1 receipt and %d Returns", counts, returnCount, 3*floodSize/2)
	}
}
