package ledger_test

import (
	"strings"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// createOrder builds transfers, then a merge, then a split. An input may name
// its new owner, as in transfer=r1:bob. The outputs of a split look like s1:A4+B2.
func (s *script) createOrder(a *arguments) {
	name := a.values[0]
	var inputs []receipt.State
	order := receipt.Order{Header: receipt.OrderHeader{
		Reference: name, Destination: a.getLedger("destination"), Deadline: s.now.Add(a.parseDuration(a.getString("deadline", "30s"))),
		Trusted: a.getLedgers("trusted"), AllowTainted: a.getBool("allow-tainted"),
	}}
	addInput := func(reference string) (*receipt.State, receipt.PublicKey) {
		reference, ownerName, hasOwner := strings.Cut(reference, ":")
		state := s.findState(reference)
		inputs = append(inputs, state)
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
		states := inputs[len(order.Items):]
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
	s.addTerms(a, &order, inputs)
	s.completeHeader(a, &order, inputs)
	created := signOrder(&order, inputs)
	switch a.getString("signature", "valid") {
	case "missing":
		created.request.Signatures = created.request.Signatures[1:]
	case "invalid":
		created.request.Signatures[0].Signature[0]++
	default:
		s.checker.RecordSignedOrder(created.id, &order, created.states)
	}
	for position, outputName := range outputNames {
		s.nameReceipt(outputName, order.Items[position.Item].DeriveOutputID(created.id, &order.Header, position))
	}
	s.orders[name], s.names[created.id] = created, name
}

// completeHeader sets the issuers and the mode. The option counted lists other inputs for a false header, which is empty for one of an earlier release.
func (s *script) completeHeader(a *arguments, order *receipt.Order, inputs []receipt.State) {
	if _, isFalse := a.options["counted"]; isFalse {
		inputs = nil
		for _, reference := range a.getList("counted") {
			inputs = append(inputs, s.findState(reference))
		}
	}
	if len(inputs) > 0 && !s.nodes[0].runsEarlierRules() {
		order.SetIssuers(inputs)
	}
	if mode := a.getString("mode", ""); mode == "fast" || mode == "" && s.mode == "fast" && order.AllowsFastMode() {
		order.Header.Mode = receipt.ModeFast
	}
}

// submitNamedOrder creates the order unless it exists, and submits it to its sources or to the given ledgers.
func (s *script) submitNamedOrder(a *arguments) {
	if s.orders[a.values[0]] == nil {
		s.createOrder(a)
	}
	request, ledgers := s.orders[a.values[0]].request, a.getLedgers("ledger")
	if ledgers.IsEmpty() {
		ledgers = request.Order.Sources()
	}
	for id := range ledgers.All() {
		sent := *request
		if encoded := request.EncodeAbbreviations()[parseLedger(a.getString("abbreviated-for", formatLedger(id)))]; encoded != nil {
			sent = message.Request{}
			s.requireNoError(sent.Parse(encoded))
		}
		s.submitAndReport(id, &sent)
	}
}

// buildMessage takes a kind and an order. The states are those of the option
// source, which defaults to the author for an Export or Restore and otherwise to all.
func (s *script) buildMessage(a *arguments) []byte {
	order, author := s.orders[a.values[1]], a.getLedger("from")
	built := message.Message{
		OrderID: order.id, Order: receipt.PartialOrder{Order: order.request.Order},
		Signatures: order.request.Signatures, Reason: message.ReasonUntrusted, ReceiptID: order.states[0].ID,
		Transit:  receipt.TransitDigest(order.states[0].Digest(), order.id, receipt.Position{}),
		OrderIDs: order.id[:],
	}
	for built.Kind.String() != a.values[0] {
		built.Kind++
	}
	states, sources := order.states, a.getLedgers("source")
	if a.getBool("first-item-only") {
		built.Order, states = order.selector.SelectItems([]int{0}), states[:1]
	}
	if items := a.getList("items"); len(items) > 0 { // Each item must have one input.
		var indexes []int
		states = nil
		for _, item := range items {
			indexes = append(indexes, int(a.parseInteger(item)))
			states = append(states, order.states[indexes[len(indexes)-1]])
		}
		built.Order = order.selector.SelectItems(indexes)
	}
	if sources.IsEmpty() && (built.Kind == message.KindExport || built.Kind == message.KindRestore) {
		sources.Add(author)
	}
	var sentLabel label.Label
	sentLabel.AddLedgers(a.getLedgers("label"))
	for _, state := range states[a.getInteger("first-state", 0):][:a.getInteger("state-count", uint64(len(states)))] {
		if sources.IsEmpty() || sources.Contains(state.Controller) {
			built.States, built.Labels = append(built.States, state), append(built.Labels, sentLabel)
		}
	}
	// A dishonest ledger can put any state in the position of an input.
	if built.Order.Items[0].Inputs[0].ID != states[0].ID {
		built.Order.Items = []receipt.Item{receipt.NewTransfer(&states[0], built.Order.Items[0].Owner)}
		built.Order.SetIssuers(states)
	}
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
