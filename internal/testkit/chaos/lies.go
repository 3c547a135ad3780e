package chaos

import (
	"fmt"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	collusionLie = "collusion"
	floodLie     = "parked_step_flood"
)

// lieScripts maps each value of Fault.Lie to its script.
var lieScripts = map[string]func(*lieScript){
	"fork":                (*lieScript).runFork,
	"double_spend":        (*lieScript).runDoubleSpend,
	"issuer_double_spend": (*lieScript).runIssuerDoubleSpend,
	"issuer_version_gap":  (*lieScript).runIssuerVersionGap,
	"unconfirmed_copies":  (*lieScript).runUnconfirmedCopies,
	"settle_and_return":   (*lieScript).runSettleAndReturn,
	"theft":               (*lieScript).runTheft,
	"invented_state":      (*lieScript).runInventedState,
	"false_confirm":       func(s *lieScript) { s.runFalseNotice(message.KindConfirm) },
	"false_dispute":       func(s *lieScript) { s.runFalseNotice(message.KindDispute) },
	"edited_label":        (*lieScript).runEditedLabel,
	"withheld_statements": (*lieScript).runWithheldStatements,
	floodLie:              (*lieScript).runFlood,
	collusionLie:          (*lieScript).runCollusion,
}

// liesUnderRequireConfirmed are those whose scripts need no honest ledger to save an unconfirmed copy.
var liesUnderRequireConfirmed = []string{"unconfirmed_copies", "issuer_version_gap", "settle_and_return", floodLie}

// spendReceipt returns a state that the liar has exported, and the first buyer's confirmed copy.
func (s *lieScript) spendReceipt() (spent, firstCopy receipt.State) {
	spent = s.acquireReceipt()
	firstCopy = s.transferReceipt(spent, firstBuyer).State
	s.waitForConfirmation(firstCopy)
	if s.Client.Manifest().Ledgers[firstBuyer].Policies.ManualEndorsement { // The liar would stay in the label and taint the copy.
		s.runAsOperator(s.Client.BuildEndorse(firstBuyer, []receipt.ID{firstCopy.ID}, lieOptions))
	}
	return spent, firstCopy
}

// forgeTransfer sends the Export of order to its destination only, and returns the saved copy.
func (s *lieScript) forgeTransfer(order *client.Request) receipt.State {
	s.sendForgeries(forgeExport(order, order.Order.Header.Destination))
	return s.watchUntilSaved(order).State
}

// forgeAndDisclose withholds the forged Export of order from the issuer until the fault ends.
func (s *lieScript) forgeAndDisclose(order *client.Request) {
	forgedCopy := s.forgeTransfer(order)
	s.waitForFaultEnd()
	s.sendForgeries(forgeExport(order, honestIssuer))
	s.waitForTaint(forgedCopy)
}

func (s *lieScript) runDoubleSpend() {
	spent, firstCopy := s.spendReceipt()
	s.forgeAndDisclose(s.signTransfer(spent, secondBuyer))
	s.waitForConfirmation(firstCopy)
}

func (s *lieScript) runTheft() {
	order := s.signTransfer(s.acquireReceipt(), secondBuyer)
	for index := range order.Signatures {
		order.Signatures[index].Signature[0]++
	}
	s.forgeAndDisclose(order)
}

// runFork releases the second branch when the fault ends.
func (s *lieScript) runFork() {
	spent, firstCopy := s.spendReceipt()
	s.waitForFaultEnd()
	order := s.signTransfer(spent, secondBuyer)
	s.commitLie(s.liar, byzantine.NewFork(&order.Request, order.InputStates, firstBuyer))
	s.waitForTaint(s.watchUntilSaved(order).State)
	s.waitForConfirmation(firstCopy)
}

// runIssuerDoubleSpend releases the second Export when the fault ends. Only an auditor sees both.
func (s *lieScript) runIssuerDoubleSpend() {
	spent := s.issueReceipt(s.liar)
	firstCopy := s.transferReceipt(spent, firstBuyer).State
	s.waitForFaultEnd()
	s.waitForTaint(s.forgeTransfer(s.signTransfer(spent, secondBuyer)))
	s.waitForTaint(firstCopy)
}

func (s *lieScript) runSettleAndReturn() {
	exported := s.transferReceipt(s.issueReceipt(honestIssuer), firstBuyer).State
	s.commitLie(s.liar, byzantine.Lie{Policy: &byzantine.Policy{WithholdFrom: label.NewSet(firstBuyer)}})
	order := s.signTransfer(exported, s.liar)
	s.submitUntilSaved(order)
	s.waitForFaultEnd()
	s.sendForgeries(byzantine.ForgeStatement(message.KindReturn, &order.Request, order.InputStates, label.NewSet(firstBuyer)))
	s.waitForTaint(exported)
}

func (s *lieScript) inventState() receipt.State {
	return byzantine.InventState(s.liar, honestIssuer, s.Owner.PublicKey(), 0)
}

func (s *lieScript) runInventedState() {
	s.waitForDispute(s.forgeTransfer(s.signTransfer(s.inventState(), secondBuyer)))
}

// runFalseNotice sends a Confirm or Dispute that only the issuer may send, before and after the settlement.
func (s *lieScript) runFalseNotice(kind message.Kind) {
	invented := s.inventState()
	order := s.signTransfer(invented, secondBuyer)
	notice := byzantine.ForgeNotice(kind, order.ID, &invented, label.NewSet(secondBuyer))
	s.sendForgeries(notice, forgeExport(order, secondBuyer), notice)
	s.waitForDispute(s.watchUntilSaved(order).State)
}

func (s *lieScript) runEditedLabel() {
	acquired := s.acquireReceipt()
	s.commitLie(s.liar, byzantine.Lie{Policy: &byzantine.Policy{EraseLabels: true, WithholdFrom: label.NewSet(honestIssuer)}})
	saved := s.transferReceipt(acquired, firstBuyer)
	if expected := label.NewSet(honestIssuer, s.liar, firstBuyer); s.err == nil && saved.Label.Ledgers() != expected {
		s.err = fmt.Errorf("saved label is %v, expected ledgers %v", saved.Label, expected)
	}
}

func (s *lieScript) runWithheldStatements() {
	s.commitLie(s.liar, byzantine.Lie{Policy: &byzantine.Policy{WithholdFrom: label.NewSet(honestIssuer)}})
	sold := s.transferReceipt(s.acquireReceipt(), firstBuyer).State
	s.waitForFaultEnd()
	s.commitLie(s.liar, byzantine.Lie{Policy: new(byzantine.Policy), Disclose: true})
	s.waitForConfirmation(sold)
}

func (s *lieScript) runFlood() {
	s.commitLie(s.liar, byzantine.Lie{Flood: byzantine.Flood{Issuer: honestIssuer, Destination: secondBuyer, Count: s.floodCount}})
	s.waitForFaultEnd()
	bought := s.transferReceipt(s.issueReceipt(honestIssuer), secondBuyer).State
	s.waitForConfirmation(s.transferReceipt(bought, firstBuyer).State)
}

// runCollusion double-spends to the colluder, which erases the liar from the label and sells the copy.
func (s *lieScript) runCollusion() {
	spent, firstCopy := s.spendReceipt()
	s.commitLie(s.colluder, byzantine.Lie{Policy: &byzantine.Policy{EraseLabels: true, WithholdFrom: label.NewSet(honestIssuer)}})
	secondCopy := s.forgeTransfer(s.signTransfer(spent, s.colluder))
	s.waitForDispute(s.transferReceipt(secondCopy, secondBuyer).State)
	s.waitForConfirmation(firstCopy)
}
