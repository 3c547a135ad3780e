package chaos

import (
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// These values of Fault.Lie name variants of a byzantine.LieKind.
const (
	issuerDoubleSpendLie = "issuer_double_spend"
	issuerVersionGapLie  = "issuer_version_gap"
	sharedIDsLie         = "shared_ids"
	unconfirmedCopiesLie = "unconfirmed_copies"
)

// lieScripts maps each value of Fault.Lie to the script that prepares it and checks its result.
var lieScripts = map[string]func(*lieScript){
	byzantine.Fork.Name:               (*lieScript).runFork,
	byzantine.DoubleSpend.Name:        (*lieScript).runDoubleSpend,
	issuerDoubleSpendLie:              (*lieScript).runIssuerDoubleSpend,
	issuerVersionGapLie:               (*lieScript).runIssuerVersionGap,
	sharedIDsLie:                      (*lieScript).runSharedIDs,
	unconfirmedCopiesLie:              (*lieScript).runUnconfirmedCopies,
	byzantine.SettleAndReturn.Name:    (*lieScript).runSettleAndReturn,
	byzantine.Theft.Name:              func(s *lieScript) { s.discloseToIssuer(s.tellLie(byzantine.Theft, s.acquireReceipt())) },
	byzantine.InventedState.Name:      (*lieScript).runInventedState,
	byzantine.FalseConfirm.Name:       func(s *lieScript) { s.runFalseNotice(byzantine.FalseConfirm) },
	byzantine.FalseDispute.Name:       func(s *lieScript) { s.runFalseNotice(byzantine.FalseDispute) },
	byzantine.EditedLabel.Name:        (*lieScript).runEditedLabel,
	byzantine.WithheldStatements.Name: (*lieScript).runWithheldStatements,
	byzantine.ParkedStepFlood.Name:    (*lieScript).runFlood,
	byzantine.Collusion.Name:          (*lieScript).runCollusion,
}

// liesUnderRequireConfirmed are those whose scripts need no honest ledger to save an unconfirmed copy.
var liesUnderRequireConfirmed = []string{unconfirmedCopiesLie, issuerVersionGapLie, byzantine.SettleAndReturn.Name, byzantine.ParkedStepFlood.Name}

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

// discloseToIssuer sends the issuer the forged Export of order when the fault ends.
func (s *lieScript) discloseToIssuer(order *client.Request) {
	forgedCopy := s.watchUntilSaved(order).State
	s.waitForFaultEnd()
	s.sendForgeries(forgeExport(order, honestIssuer))
	s.waitForTaint(forgedCopy)
}

func (s *lieScript) runDoubleSpend() {
	spent, firstCopy := s.spendReceipt()
	s.discloseToIssuer(s.tellLie(byzantine.DoubleSpend, spent))
	s.waitForConfirmation(firstCopy)
}

// runFork releases the second branch when the fault ends.
func (s *lieScript) runFork() {
	spent, firstCopy := s.spendReceipt()
	s.waitForFaultEnd()
	order := s.tellLie(byzantine.Fork, spent)
	s.waitForTaint(s.watchUntilSaved(order).State)
	s.waitForConfirmation(firstCopy)
}

// runIssuerDoubleSpend releases the second Export when the fault ends. Only an auditor sees both.
func (s *lieScript) runIssuerDoubleSpend() {
	spent := s.issueReceipt(s.liar)
	firstCopy := s.transferReceipt(spent, firstBuyer).State
	s.waitForFaultEnd()
	s.waitForTaint(s.watchUntilSaved(s.tellLie(byzantine.DoubleSpend, spent)).State)
	s.waitForTaint(firstCopy)
}

func (s *lieScript) adoptPolicy(liar label.LedgerID, kind byzantine.LieKind, victim label.LedgerID) {
	lie, _ := s.buildLie(kind, byzantine.LieContext{Victim: victim})
	s.commitLie(liar, lie)
}

func (s *lieScript) runSettleAndReturn() {
	exported := s.transferReceipt(s.issueReceipt(honestIssuer), firstBuyer).State
	s.adoptPolicy(s.liar, byzantine.WithheldStatements, firstBuyer)
	order := s.signTransfer(exported, s.liar)
	s.submitUntilSaved(order)
	s.waitForFaultEnd()
	lie, _ := s.buildLie(byzantine.SettleAndReturn, byzantine.LieContext{Earlier: convertForLie(order)})
	s.commitLie(s.liar, lie)
	s.waitForTaint(exported)
}

func (s *lieScript) runInventedState() {
	s.waitForDispute(s.watchUntilSaved(s.tellLie(byzantine.InventedState, receipt.State{})).State)
}

// runFalseNotice sends a ConfirmExport and a Confirm or Dispute, which only the issuer may send, before and after the settlement.
func (s *lieScript) runFalseNotice(kind byzantine.LieKind) {
	export, order := s.buildLie(byzantine.InventedState, byzantine.LieContext{Victim: secondBuyer})
	notice, _ := s.buildLie(kind, byzantine.LieContext{Victim: secondBuyer, Earlier: convertForLie(order)})
	reservation, _ := s.buildLie(byzantine.FalseConfirmExport, byzantine.LieContext{Earlier: convertForLie(order)})
	s.sendForgeries(slices.Concat(reservation.Messages, notice.Messages, export.Messages, reservation.Messages, notice.Messages)...)
	s.waitForDispute(s.watchUntilSaved(order).State)
}

func (s *lieScript) runEditedLabel() {
	acquired := s.acquireReceipt()
	s.adoptPolicy(s.liar, byzantine.EditedLabel, honestIssuer)
	saved := s.transferReceipt(acquired, firstBuyer)
	if expected := label.NewSet(honestIssuer, s.liar, firstBuyer); s.err == nil && saved.Label.Ledgers() != expected {
		s.err = fmt.Errorf("saved label is %v, expected ledgers %v", saved.Label, expected)
	}
}

func (s *lieScript) runWithheldStatements() {
	s.adoptPolicy(s.liar, byzantine.WithheldStatements, honestIssuer)
	sold := s.transferReceipt(s.acquireReceipt(), firstBuyer).State
	s.waitForFaultEnd()
	s.commitLie(s.liar, byzantine.Lie{Policy: new(byzantine.Policy), Disclose: true})
	s.waitForConfirmation(sold)
}

func (s *lieScript) runFlood() {
	s.tellLie(byzantine.ParkedStepFlood, receipt.State{})
	s.waitForFaultEnd()
	bought := s.transferReceipt(s.issueReceipt(honestIssuer), secondBuyer).State
	s.waitForConfirmation(s.transferReceipt(bought, firstBuyer).State)
}

// runCollusion double-spends to the colluder, which erases the liar from the label and sells the copy.
func (s *lieScript) runCollusion() {
	spent, firstCopy := s.spendReceipt()
	s.adoptPolicy(s.colluder, byzantine.EditedLabel, honestIssuer)
	secondCopy := s.watchUntilSaved(s.tellLie(byzantine.Collusion, spent)).State
	s.waitForDispute(s.transferReceipt(secondCopy, secondBuyer).State)
	s.waitForConfirmation(firstCopy)
}
