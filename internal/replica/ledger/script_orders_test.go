package ledger_test

import (
	"slices"
	"strings"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

type scriptOrder struct {
	id      receipt.OrderID
	request *message.Request
	states  []receipt.State
}

// createOrder builds transfers, then a merge, then a split. An input may name
// its new owner, as in transfer=r1:bob. The outputs of a split look like s1:A4+B2.
func (s *script) createOrder(a *arguments) {
	name, created := a.values[0], new(scriptOrder)
	order := receipt.Order{Header: receipt.OrderHeader{
		Reference: name, Destination: a.getLedger("destination"), Deadline: s.now.Add(a.parseDuration(a.getString("deadline", "30s"))),
		Trusted: a.getLedgers("trusted"), AllowTainted: a.getBool("allow-tainted"),
	}}
	addInput := func(reference string) (*receipt.State, receipt.PublicKey) {
		reference, ownerName, hasOwner := strings.Cut(reference, ":")
		state := s.findState(reference)
		created.states = append(created.states, state)
		if hasOwner {
			return &state, s.getOwner(ownerName)
		}
		return &state, state.Owner
	}
	for _, reference := range a.getList("transfer") {
		order.Items = append(order.Items, receipt.NewTransfer(addInput(reference)))
	}
	outputNames := map[receipt.Position]string{}
	if references := a.getList("merge"); len(references) > 0 {
		for _, reference := range references {
			addInput(reference)
		}
		states := created.states[len(order.Items):]
		outputNames[receipt.Position{Item: len(order.Items)}] = a.getString("output", "")
		order.Items = append(order.Items, receipt.NewMerge(states, states[0].Owner))
	}
	if reference := a.getString("split", ""); reference != "" {
		state, owner := addInput(reference)
		var outputs []receipt.Output
		for index, output := range a.getList("outputs") {
			outputName, backing, _ := strings.Cut(output, ":")
			outputNames[receipt.Position{Item: len(order.Items), Index: index}] = outputName
			outputs = append(outputs, receipt.Output{Owner: owner, Backing: a.parseBacking(backing)})
		}
		order.Items = append(order.Items, receipt.NewSplit(state, outputs))
	}
	if alias := a.getString("input-id", ""); alias != "" {
		order.Items[0].Inputs[0].ID = s.receiptIDs[alias]
	}
	if owner := a.getString("input-owner", ""); owner != "" {
		order.Items[0].Inputs[0].Owner = s.getOwner(owner)
	}
	if a.getString("mode", order.DefaultMode().String()) == "fast" {
		order.Header.Mode = receipt.ModeFast
	}
	created.id, created.request = signOrder(&order)
	switch a.getString("signature", "valid") {
	case "missing":
		created.request.Signatures = created.request.Signatures[1:]
	case "invalid":
		created.request.Signatures[0].Signature[0]++
	default:
		s.checker.RecordSignedOrder(created.id, &order, created.states)
	}
	for position, outputName := range outputNames {
		s.nameReceipt(outputName, receipt.DeriveID(created.id, position))
	}
	s.orders[name], s.names[created.id] = created, name
}

// submitOrder creates the order unless it exists, and submits it to its sources or to the given ledgers.
func (s *script) submitOrder(a *arguments) {
	if s.orders[a.values[0]] == nil {
		s.createOrder(a)
	}
	request, ledgers := s.orders[a.values[0]].request, a.getLedgers("ledger")
	if ledgers.IsEmpty() {
		ledgers = request.Order.Sources()
	}
	for id := range ledgers.All() {
		s.submitAndReport(id, request)
	}
}

// buildMessage takes a kind and an order. The states are those of the option
// source, which defaults to the author for an Export or Restore and otherwise to all.
func (s *script) buildMessage(a *arguments) []byte {
	order, author := s.orders[a.values[1]], a.getLedger("from")
	built := message.Message{
		OrderID: order.id, Order: receipt.PartialOrder{Order: order.request.Order},
		Signatures: order.request.Signatures, Reason: message.ReasonUntrusted, ReceiptID: order.states[0].ID,
		Transit: receipt.TransitDigest(order.states[0].Digest(), order.id, receipt.Position{}),
		Source:  order.states[0].Controller, InputCount: len(order.states),
	}
	for built.Kind.String() != a.values[0] {
		built.Kind++
	}
	states, sources := order.states, a.getLedgers("source")
	if a.getBool("first-item-only") {
		built.Order, states = (&receipt.ItemSelector{Order: &order.request.Order}).SelectItems([]int{0}), states[:1]
	}
	if sources.IsEmpty() && (built.Kind == message.KindExport || built.Kind == message.KindRestore) {
		sources.Add(author)
	}
	var sentLabel label.Label
	sentLabel.AddLedgers(a.getLedgers("label"))
	for _, state := range states[:a.getInteger("state-count", uint64(len(states)))] {
		if sources.IsEmpty() || sources.Contains(state.Controller) {
			built.States, built.Labels = append(built.States, state), append(built.Labels, sentLabel)
		}
	}
	// A dishonest ledger can put any state in the position of an input.
	built.Order.Items = slices.Clone(built.Order.Items)
	built.Order.Items[0].Inputs = slices.Clone(built.Order.Items[0].Inputs)
	built.Order.Items[0].Inputs[0].ID = states[0].ID
	return built.AppendTo(nil)
}

func (s *script) forgeMessage(a *arguments) {
	from := a.getLedger("from")
	if s.honest[from] != nil {
		s.t.Fatalf("ledger %s is honest and cannot forge a message", formatLedger(from))
	}
	sendTime := s.now.Add(a.parseDuration(a.getString("send-time-offset", "0s")))
	for to := range a.getLedgers("to").All() {
		s.enqueueMessage(from, sentMessage{to: to, encoded: s.buildMessage(a), sendTime: sendTime})
	}
}

func (s *script) relayStatement(a *arguments) {
	s.submitToLedger(a, buildRelay(a.getLedger("from"), s.buildMessage(a)))
}

// buildRelay returns a Relay request whose proof decodes but does not verify.
func buildRelay(author label.LedgerID, encoded []byte) *message.Request {
	relay := proof.Relay{Statements: []proof.StatementProof{newUncertifiedProof(author, encoded)}}
	return &message.Request{Kind: message.RequestRelay, Payload: relay.AppendTo(nil)}
}

func newUncertifiedProof(author label.LedgerID, encoded []byte) proof.StatementProof {
	statement := proof.StatementProof{Message: encoded}
	statement.Certified.Header = proof.Header{Network: networkID, Ledger: author, Height: 1}
	statement.MessagePath.LeafCount, statement.LeafPath.LeafCount = 1, 1
	for index := range uint8(proof.QuorumSize) {
		statement.Certified.Certificate.AddSignature(index, [64]byte{})
	}
	return statement
}
