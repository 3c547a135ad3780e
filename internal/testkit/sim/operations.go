package sim

import (
	"fmt"
	"time"

	"github.com/tevora-clearing/tessera/internal/testkit/sim/symbolic"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// LivenessTimeout is how long a network without faults may take to finish its work.
const LivenessTimeout = 2 * time.Minute

// Owner returns the key of the owner with the given number.
func Owner(number int) receipt.PublicKey {
	return symbolic.NewSigner(fmt.Sprint("owner ", number)).PublicKey()
}

// Await runs until call is done, and fails at LivenessTimeout.
func (s *Simulation) Await(call *Call) *Call {
	if !s.RunUntil(LivenessTimeout, call.IsDone) {
		s.Failf("%s request %x has no outcome\n%s", call.Request.Kind, call.ID[8:12], s.describeNodes())
	}
	return call
}

// Issue issues count receipts at ledger and waits for them.
func (s *Simulation) Issue(ledger label.LedgerID, count int) []receipt.State {
	return s.Await(s.submitIssue(ledger, count)).Outputs()
}

func (s *Simulation) submitIssue(ledger label.LedgerID, count int) *Call {
	request := message.Request{Kind: message.RequestIssue, Ledger: ledger}
	for index := range count {
		request.Warrants = append(request.Warrants, message.Warrant{
			Number: fmt.Sprint(len(s.Client.calls), "-", index), Kind: SelectKind(s.options.HasKinds, ledger), Quantity: 25 * receipt.Tonne, Owner: Owner(0),
			IsIndivisible: s.options.HasTerms && index%4 == 0,
		})
	}
	return s.Client.Submit(request, nil)
}

// NewOrder returns an order of inputs that expires after lifetime. It is a fast one if it
// consists of transfers, allows that, and the manifest's policy of destination is fast.
func (s *Simulation) NewOrder(destination label.LedgerID, lifetime time.Duration, inputs []receipt.State, items ...receipt.Item) message.Request {
	order := receipt.Order{Items: items, Header: receipt.OrderHeader{
		Reference: fmt.Sprint(len(s.Client.calls)), Destination: destination, Deadline: s.Now().Add(lifetime),
	}}
	order.SetIssuers(inputs)
	if order.AllowsFastMode() && !order.HasItemType(receipt.Split) && !s.Manifest.Ledgers[destination].Policies.RequireConfirmed {
		order.Header.Mode = receipt.ModeFast
	}
	return message.Request{Kind: message.RequestOrder, Order: order}
}

// SubmitOrder submits the result of NewOrder.
func (s *Simulation) SubmitOrder(destination label.LedgerID, lifetime time.Duration, inputs []receipt.State, items ...receipt.Item) *Call {
	return s.Client.Submit(s.NewOrder(destination, lifetime, inputs, items...), inputs)
}

// SubmitCancel asks the destination to cancel order, in the name of signer.
func (s *Simulation) SubmitCancel(order *receipt.Order, signer receipt.PublicKey) *Call {
	return s.Client.Submit(message.Request{Kind: message.RequestCancel, Ledger: order.Header.Destination, CancelledOrder: *order, Signer: signer}, nil)
}

// SubmitTransfer submits the transfer of state to another owner at destination.
func (s *Simulation) SubmitTransfer(state receipt.State, destination label.LedgerID, lifetime time.Duration) *Call {
	return s.SubmitOrder(destination, lifetime, []receipt.State{state}, receipt.NewTransfer(&state, Owner(1)))
}

// ReadReceipt reads one receipt at ledger and waits for the answer.
func (s *Simulation) ReadReceipt(ledger label.LedgerID, id receipt.ID) (view message.ReceiptView) {
	isDone := false
	s.Client.Read(ledger, []receipt.ID{id}, func(views []message.ReceiptView) { view, isDone = views[0], true })
	if !s.RunUntil(LivenessTimeout, func() bool { return isDone }) {
		s.Failf("the read of receipt %s at ledger %d has no answer\n%s", id, ledger, s.describeNodes())
	}
	return view
}

// RotateKeys submits new keys for nodes, which are of one ledger. Once the
// client has verified their epoch, each gets its key and the proof, and the running ones restart.
func (s *Simulation) RotateKeys(nodes ...*Node) *Call {
	ledger := nodes[0].ID.Ledger
	request := message.Request{
		Kind: message.RequestChangeReplicaKeys, Ledger: ledger, Epoch: 1, Keys: s.Manifest.Ledgers[ledger].GenesisKeys(),
	}
	for _, event := range s.Events(ledger) {
		if event.Kind == message.EventKeysChanged {
			request.Epoch, request.Keys = event.Epoch+1, event.Keys
		}
	}
	newSigner := func(node *Node) symbolic.Signer {
		return symbolic.NewSigner(fmt.Sprint("replica ", node, " epoch ", request.Epoch))
	}
	for _, node := range nodes {
		request.Keys[node.ID.Index] = newSigner(node).PublicKey()
	}
	s.hasRotated = true
	call := s.Client.Submit(request, nil)
	call.OnDone = func() {
		for _, node := range nodes {
			if key, _ := s.Client.keyring.CurrentKey(node.ID); key != newSigner(node).PublicKey() || key == node.Signer.PublicKey() {
				continue
			}
			node.keyProof = s.Client.keyring.EncodeEpochChain(ledger)
			node.Signer = newSigner(node)
			if node.IsRunning() {
				node.Kill()
				node.Start()
			}
		}
	}
	// The outcome can need a quorum, and the quorum can need the new keys.
	s.Client.retryUntil(call.IsDone, func(int) { call.OnDone() })
	return call
}
