package chaos

import (
	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// runSharedIDs leaves false records under the IDs of real receipts, in each arrangement that a link must tell apart.
func (s *lieScript) runSharedIDs() {
	// A forgery of 1 g is at firstBuyer before the real receipt. One of 2 g follows the real receipt there.
	first := s.issueReceipt(honestIssuer)
	s.forgeUnderID(first.ID, receipt.Gram, firstBuyer)
	s.transferReceipt(first, firstBuyer)
	second := s.transferReceipt(s.issueReceipt(honestIssuer), firstBuyer).State
	s.submitUntilSaved(s.forgeConfirm(s.signTransfer(s.forgeUnderID(second.ID, 2*receipt.Gram, secondBuyer), firstBuyer)))

	// The second copy of a double spend is split, and then the first copy returns to its issuer.
	spent, firstCopy := s.spendReceipt()
	order := s.tellLie(byzantine.DoubleSpend, spent)
	secondCopy := s.watchUntilSaved(order).State
	part := s.runStep(func() ([]message.ReceiptView, error) {
		split, err := s.Client.BuildSplit(secondCopy, []uint64{3 * receipt.Gram}, lieOptions)
		if err != nil {
			return nil, err
		}
		split.Sign(s.Owner)
		return s.RequireSaved(s.ctx, split)
	}).State
	s.transferReceipt(firstCopy, honestIssuer)

	s.waitForFaultEnd()
	s.sendForgeries(forgeExport(order, honestIssuer))
	s.waitForTaint(part)
}

// forgeUnderID returns a receipt of the liar's metal that destination has saved under id.
func (s *lieScript) forgeUnderID(id receipt.ID, quantity uint64, destination label.LedgerID) receipt.State {
	forged := byzantine.InventState(s.liar, s.liar, s.Owner.PublicKey(), 0)
	forged.ID, forged.Backing[0].Quantity = id, quantity
	return s.forgeConfirmedTransfer(forged, destination)
}
