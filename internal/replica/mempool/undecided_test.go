package mempool

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/internal/testkit/sim/symbolic"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// confirmingLedger decides no request.
type confirmingLedger struct {
	Ledger
	isConfirmed bool
}

func (l *confirmingLedger) HasUnconfirmedInput([]byte) bool { return !l.isConfirmed }

func (f *fixture) commitQueue() {
	requests, _ := f.SelectRequests(blockdata.MaxRequestWeight)
	f.MarkCommitted(requests)
	f.RemoveCommitted(true)
	f.admitAll()
}

// startUndecidedOrder submits one order twice, and commits each copy without a decision.
func startUndecidedOrder(t *testing.T) (*fixture, *confirmingLedger) {
	f := newFixture(t, 0, 1<<20)
	state := &confirmingLedger{Ledger: f.config.Ledger}
	f.config.Ledger = state
	input := prooftest.NewState(0, 0)
	request := message.Request{Kind: message.RequestOrder, Order: receipt.Order{
		Header: receipt.OrderHeader{Deadline: f.loop.WallTime().Add(time.Minute)}, Items: []receipt.Item{receipt.NewTransfer(&input, input.Owner)},
	}}
	request.Order.SetIssuers([]receipt.State{input})
	request.Signatures = []message.OwnerSignature{{Owner: input.Owner, Signature: symbolic.Signer(input.Owner).Sign(request.ComputeID(prooftest.Network))}}
	for range 2 {
		f.HandleSubmit(f.client.Reply, request.AppendTo(nil))
		f.admitAll()
		f.commitQueue()
	}
	if f.Len() != 1 || f.QueuedCount() != 0 {
		t.Fatalf("the pool has %d requests and queues %d, expected 1 and 0", f.Len(), f.QueuedCount())
	}
	return f, state
}

func TestUndecidedOrderIsProposedAgainAfterTheBlockThatConfirmsItsInput(t *testing.T) {
	f, state := startUndecidedOrder(t)
	state.isConfirmed = true
	f.commitQueue()
	if f.Len() != 1 || f.QueuedCount() != 1 || f.watchCount != 2 {
		t.Errorf("the pool has %d requests and queues %d after %d watches, expected 1, 1 and 2", f.Len(), f.QueuedCount(), f.watchCount)
	}
}

func TestUndecidedOrderIsDroppedAtItsDeadline(t *testing.T) {
	f, _ := startUndecidedOrder(t)
	f.host.AdvanceTime(2 * time.Minute)
	f.Sweep()
	if pendingBytes := f.client.Sessions.PendingBytes(); f.Len() != 0 || pendingBytes != 0 {
		t.Errorf("the pool has %d requests and %d bytes, expected 0", f.Len(), pendingBytes)
	}
}
