package ledger_test

import (
	"errors"
	"slices"
	"strings"

	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/testkit/sim/symbolic"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

var dropErrors = []error{
	message.ErrMalformedRequest, ledger.ErrWrongLedger, ledger.ErrInvalidSignature, ledger.ErrInvalidProof,
	ledger.ErrUnknownLedger, ledger.ErrAlreadyDecided, ledger.ErrDeadlinePassed, ledger.ErrDeadlineTooFar,
}

func (s *script) submitAndReport(id label.LedgerID, request *message.Request) {
	// Relay proofs are the proof package's to test, so scripts leave them uncertified.
	err := s.submitRequest(id, request, request.Kind != message.RequestRelay && request.Kind != message.RequestContradiction)
	for _, sentinel := range dropErrors {
		if errors.Is(err, sentinel) {
			s.printLine(formatLedger(id)+":", "dropped:", sentinel.Error())
			return
		}
	}
	s.requireNoError(err)
}

func (s *script) submitToLedger(a *arguments, request *message.Request) {
	for id := range a.getLedgers("ledger").All() {
		s.addressRequest(id, request)
		if a.getBool("bad-signature") {
			request.OperatorSignature[0]++
		}
		s.submitAndReport(id, request)
	}
}

func (s *script) getOwner(name string) receipt.PublicKey {
	key := receipt.PublicKey(symbolic.NewSigner(name))
	s.names[key] = name
	return key
}

func (s *script) nameReceipt(name string, id receipt.ID) { s.names[id], s.receiptIDs[name] = name, id }

// findState resolves a defined state, a receipt at a ledger (r1@B), or the ACTIVE state of a receipt.
func (s *script) findState(reference string) receipt.State {
	if state, found := s.states[reference]; found {
		return state
	}
	if strings.Contains(reference, "@") {
		return s.readReference(reference).State
	}
	for _, holder := range s.nodes {
		if view := holder.ReadReceipt(s.receiptIDs[reference]); view.Status == message.StatusActive {
			return view.State
		}
	}
	s.t.Fatalf("receipt %q is not ACTIVE", reference)
	return receipt.State{}
}

func (s *script) issueReceipts(a *arguments) {
	request := &message.Request{Kind: message.RequestIssue}
	for _, name := range a.values {
		request.Warrants = append(request.Warrants, message.Warrant{
			Number: a.getString("warrant", name), Kind: a.getString("kind", "copper/A"),
			Quantity: a.getInteger("quantity", 10), Owner: s.getOwner(a.getString("owner", "alice")), IsIndivisible: a.getBool("indivisible"),
		})
	}
	states := s.addressIssuance(a.getLedger("ledger"), request)
	s.checker.RecordIssue(states)
	for index, name := range a.values {
		s.nameReceipt(name, states[index].ID)
	}
	s.submitToLedger(a, request)
}

func (s *script) redeemReceipt(a *arguments) {
	state := s.findState(a.values[0])
	request := &message.Request{Kind: message.RequestRedeem, Input: state.AsInput()}
	request.Input.Owner = s.getOwner(a.getString("owner", s.names[state.Owner]))
	if holder := a.getString("holder", ""); holder != "" {
		request.Holder = s.getOwner(holder)
	}
	id := s.addressRequest(state.Controller, request)
	request.OwnerSignature, request.HolderSignature = symbolic.Signer(request.Input.Owner).Sign(id), symbolic.Signer(request.Holder).Sign(id)
	if a.getBool("bad-holder-signature") {
		request.HolderSignature[0]++
	}
	if a.getBool("bad-signature") {
		request.OwnerSignature[0]++
	}
	s.submitAndReport(state.Controller, request)
}

func (s *script) submitReceiptIDs(kind message.RequestKind, a *arguments) {
	request := &message.Request{Kind: kind}
	for _, name := range a.values {
		request.ReceiptIDs = append(request.ReceiptIDs, s.receiptIDs[name])
	}
	s.submitToLedger(a, request)
}

func (s *script) declareFaulty(a *arguments) {
	declaration := proof.Declaration{Network: networkID, Ledger: parseLedger(a.values[0])}
	declaration.Sign(symbolic.NewSigner(a.getString("signer", "authority")))
	s.submitToLedger(a, &message.Request{Kind: message.RequestDeclareFaulty, Payload: declaration.AppendTo(nil)})
}

// admitLedger starts the next ledger with a manifest that the others have not adopted.
func (s *script) admitLedger(*arguments) {
	s.policies = append(s.policies, proof.Policies{})
	s.addLedger(newManifest(s.policies), true, 0)
}

func (s *script) updateManifest(a *arguments) {
	manifest := newManifest(s.policies)
	if a.getBool("replace-operator-key") {
		manifest.Ledgers[0].OperatorKey = s.getOwner("mallory")
	}
	manifest.Sign(symbolic.NewSigner(a.getString("signer", "authority")))
	s.submitToLedger(a, &message.Request{Kind: message.RequestUpdateManifest, Payload: manifest.Encode()})
}

func (s *script) changeKeys(a *arguments) {
	s.submitToLedger(a, &message.Request{
		Kind: message.RequestChangeReplicaKeys, Epoch: uint32(a.getInteger("epoch", 0)), Keys: message.ReplicaKeys{{1}, {2}, {3}, {4}},
	})
}

func (s *script) setPolicy(a *arguments) {
	s.submitToLedger(a, &message.Request{Kind: message.RequestSetPolicy, Policy: message.Policy{
		Version: a.getInteger("version", 1), ManualEndorsement: a.getBool("manual"),
		RequireConfirmed: a.getBool("require-confirmed"), AcceptedSources: a.getLedgers("accepted"),
	}})
}

// parseBacking parses shares such as A5+B7.
func (a *arguments) parseBacking(text string) (backing receipt.Backing) {
	for share := range strings.FieldsFuncSeq(text, func(character rune) bool { return character == '+' }) {
		backing = append(backing, receipt.Share{Issuer: parseLedger(share), Quantity: a.parseInteger(share[1:])})
	}
	return backing
}

// defineState names a copy of a state or the first output of an order, with changes, or an invented receipt.
func (s *script) defineState(a *arguments) {
	name := a.values[0]
	state := receipt.State{Kind: "copper/A", Owner: s.getOwner("mallory")}
	if original := a.getString("copy", ""); original != "" {
		state = s.findState(original)
	} else if orderName := a.getString("output-of", ""); orderName != "" {
		order := s.orders[orderName]
		corrected := receipt.Order{Header: order.request.Order.Header, Items: slices.Clone(order.request.Order.Items)}
		corrected.SetIssuers(order.states) // The script may have counted other states.
		outputs, err := receipt.ApplyOrder(order.id, &corrected, order.states)
		s.requireNoError(err)
		state = outputs[0]
	} else if sameID := a.getString("id", ""); sameID != "" {
		state.ID = s.receiptIDs[sameID]
	} else {
		copy(state.ID[:], name)
		s.nameReceipt(name, state.ID)
	}
	state.Version, state.Controller = a.getInteger("version", state.Version), parseLedger(a.getString("controller", formatLedger(state.Controller)))
	if backing := a.getString("backing", "unchanged"); backing != "unchanged" {
		state.Backing = a.parseBacking(backing)
	}
	if warrant := a.getString("indivisible", ""); warrant != "" {
		state.Terms = &receipt.Terms{Warrant: warrant}
	}
	if a.getBool("without-terms") {
		state.Terms = nil
	}
	if a.getBool("genuine") { // The checker knows only the outputs of whole orders.
		s.checker.RecordIssue([]receipt.State{state})
	}
	s.states[name] = state
}
