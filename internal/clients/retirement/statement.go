package retirement

import (
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/reclaim"
	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// witness is a record of ledger's archive, which is trusted only once ledger has proven it.
type witness struct {
	ledger label.LedgerID
	record reclaim.Record
	// isInferred replaces the record: an output or a source's state shows that the order was settled.
	isInferred bool
	// isVerified means that a retired ledger's replica has proven the record.
	isVerified bool
}

// origin is what a statement is built from: an archive's record and, if that is the request of an own export, the input's state.
type origin struct {
	record     *reclaim.Record
	inputState *receipt.State
}

// statement is a message that concerns a retired ledger.
type statement struct {
	*transition.Statement
	// One of witnesses must verify before the statement is relayed. A ProvenTrade's statement has none.
	witnesses []witness
	// isOpen means that the outcome of the statement's order may be undecided at an issuer.
	isOpen bool
	// origin is set for a statement of an archive, and isUsed if that has changed its scan.
	origin origin
	isUsed bool
	// requestHeight is, for an Export that the reader has rebuilt, the block of its order.
	requestHeight uint64
	// isHypothetical means that the statement stands for a SuppliedOrder, and is no evidence.
	isHypothetical bool
	// isFromRegistration means that an issuer has the statement in its state.
	isFromRegistration bool
	summary            *receipt.OrderSummary
}

// buildStatement returns author's statement of kind about states, which are inputs of order.
func buildStatement(kind message.Kind, author label.LedgerID, orderID receipt.OrderID, order receipt.PartialOrder, states []receipt.State,
	signatures []message.OwnerSignature,
) *statement {
	built := &transition.Statement{Author: author, Message: message.Message{Kind: kind, OrderID: orderID, Order: order, States: states, Signatures: signatures}}
	built.ComputeSteps()
	return &statement{Statement: built}
}

// newSummarySource returns the source of a candidate whose order has unknown items.
func newSummarySource(orderID receipt.OrderID, summary *receipt.OrderSummary) *statement {
	return &statement{Statement: &transition.Statement{Message: message.Message{OrderID: orderID}}, summary: summary}
}

func selectStatesAt(controller label.LedgerID, states []receipt.State) []receipt.State {
	return slices.DeleteFunc(slices.Clone(states), func(state receipt.State) bool { return state.Controller != controller })
}

func (s *statement) isSettlement() bool {
	return s.Kind == message.KindSettle && !s.isHypothetical || s.Kind == message.KindSettleNotice
}

// producesAny reports whether isSelected accepts a digest that s produces.
func (s *statement) producesAny(isSelected func(receipt.Digest) bool) bool {
	return slices.ContainsFunc(s.Steps, func(step transition.Step) bool { return slices.ContainsFunc(step.Produced, isSelected) })
}

// selectOutputWitnesses returns the witnesses of the digests that s produces.
func (s *statement) selectOutputWitnesses(byDigest map[receipt.Digest][]witness) (selected []witness) {
	for _, step := range s.Steps {
		for _, digest := range step.Produced {
			selected = append(selected, byDigest[digest]...)
		}
	}
	return selected
}

// isFromChannel reports whether a ledger has archived s as a message of its author's channel.
func (s *statement) isFromChannel() bool {
	record := s.origin.record
	return record != nil && record.Request == nil && record.SendTime != receipt.Never
}

// newPreimage copies state, so that the result does not keep s in memory.
func (s *statement) newPreimage(form reclaim.Form, state *receipt.State, position receipt.Position) *reclaim.Preimage {
	if form == reclaim.FormState {
		return &reclaim.Preimage{State: state.Clone()}
	}
	if s.summary == nil {
		summary, _ := s.Order.ComputeSummary() // The order has an ID, so it is well formed.
		s.summary = &summary
	}
	return &reclaim.Preimage{Form: form, State: state.Clone(), Order: s.summary, Position: position}
}

func collectIssuers(states []receipt.State) (issuers label.Set) {
	for index := range states {
		issuers = issuers.Union(states[index].Backing.Issuers())
	}
	return issuers
}
