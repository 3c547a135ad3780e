package chaos

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// versionGapPartCount is the number of receipts into which each buyer splits its copy.
const versionGapPartCount = 1000

// runIssuerVersionGap sells version 1 of the liar's own receipt, and version 3 when the fault ends.
// No two of its statements conflict.
func (s *lieScript) runIssuerVersionGap() {
	spent := s.transferReceipt(s.issueReceipt(s.liar), s.liar).State
	// A fast split could settle before its confirmation, and its event would then prove no confirmed copy.
	confirmedOptions := lieOptions
	confirmedOptions.Fast = false
	firstParts := s.splitCopy(s.transferReceipt(spent, firstBuyer).State, confirmedOptions)
	s.waitForFaultEnd()
	lieTime := time.Now()
	lie, order := s.buildLie(byzantine.VersionGap, byzantine.LieContext{Victim: secondBuyer, State: spent})
	for _, forgery := range slices.Backward(lie.Messages) { // The ConfirmExport precedes the Export, so the copy is never unconfirmed.
		s.sendForgeries(forgery)
	}
	secondParts := s.splitCopy(s.watchUntilSaved(order).State, lieOptions)
	s.waitForOverdueChallenge(firstParts...)
	s.waitForOverdueChallenge(secondParts...)
	if s.err == nil {
		s.printProgress("all %d descendants are disputed and refused %.1f s after the second export", 2*versionGapPartCount, time.Since(lieTime).Seconds())
	}
}

// forgeConfirm makes the liar confirm the only input of order, whatever its registry holds.
func (s *lieScript) forgeConfirm(order *client.Request) *client.Request {
	if s.err == nil {
		s.sendForgeries(byzantine.ForgeNotice(message.KindConfirmExport, order.ID, &order.InputStates[0], label.NewSet(order.Order.Header.Destination)))
	}
	return order
}

func (s *lieScript) forgeConfirmedTransfer(state receipt.State, destination label.LedgerID) receipt.State {
	return s.forgeTransfer(s.forgeConfirm(s.signTransfer(state, destination)))
}

// splitCopy splits a receipt that the liar has issued.
func (s *lieScript) splitCopy(state receipt.State, options client.Options) (parts []receipt.State) {
	if s.err != nil {
		return nil
	}
	quantities := slices.Repeat([]uint64{state.Backing.Total() / versionGapPartCount}, versionGapPartCount-1)
	order, err := s.Client.BuildSplit(state, quantities, options)
	if err != nil {
		s.err = err
		return nil
	}
	order.Sign(s.Owner)
	parts, s.err = receipt.ApplyOrder(order.ID, &order.Order, order.InputStates)
	s.submitUntilSaved(s.forgeConfirm(order))
	return parts
}

// waitForOverdueChallenge requires that states, which have one controller, become disputed because of the liar, and that an order refuses them.
func (s *lieScript) waitForOverdueChallenge(states ...receipt.State) {
	if s.err != nil {
		return
	}
	isDisputed := func(view *message.ReceiptView) bool { return view.Label.DisputedBy == label.NewSet(s.liar) }
	s.waitForView(states[0], "disputed because of the liar only", isDisputed)
	var ids []receipt.ID
	for _, state := range states {
		ids = append(ids, state.ID)
	}
	var views []message.ReceiptView
	if s.err == nil {
		views, s.err = s.Client.Read(s.ctx, states[0].Controller, ids...)
	}
	for index := range views {
		if !isDisputed(&views[index]) {
			s.err = fmt.Errorf("ledger %d shows %+v, expected it to be disputed", states[0].Controller, views[index])
		}
	}
	s.waitForDisputeAlert(states[0])
	order := s.signTransferWithOptions(states[0], honestIssuer, client.Options{Lifetime: lieOptions.Lifetime})
	if s.err != nil {
		return
	}
	outcome, err := s.Client.Submit(s.ctx, order)
	s.err = err
	if err == nil && outcome.Reason != message.ReasonDisputed {
		s.err = fmt.Errorf("order %v is %v with reason %v, expected reason disputed", order.ID, outcome.Status, outcome.Reason)
	}
}

// waitForDisputeAlert requires that the owner of state is alerted of the liar's overdue challenge.
func (s *lieScript) waitForDisputeAlert(state receipt.State) {
	reader, position := client.NewAlertReader(s.Client), client.AlertPosition{}
	isExpected := func(alert client.Alert) bool {
		return alert.Receipt.State.ID == state.ID && alert.DisputedBy.Contains(s.liar)
	}
	for ; s.err == nil; time.Sleep(100 * time.Millisecond) {
		alerts := reader.ReadAlerts(s.ctx, client.Owner{PublicKey: state.Owner, Signer: s.Owner}, label.NewSet(state.Controller), position, math.MaxInt)
		if slices.ContainsFunc(alerts, isExpected) {
			return
		}
		if s.ctx.Err() != nil {
			s.err = fmt.Errorf("the owner of receipt %v has no alert of its dispute: %w", state.ID, s.ctx.Err())
		}
	}
}
