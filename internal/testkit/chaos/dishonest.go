package chaos

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/benchmark/driver"
	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// The roles of the honest ledgers in every lie.
const (
	honestIssuer label.LedgerID = iota
	firstBuyer
	secondBuyer
	minHonestLedgerCount = 3
)

// lieScript runs one DishonestLedger fault on receipts of its own, which are not
// in the history. After the first error, its methods have no effect.
type lieScript struct {
	driver.Driver
	ctx context.Context
	// colluder equals liar unless the fault has two target ledgers.
	liar, colluder label.LedgerID
	honestLedgers  label.Set
	printProgress  func(format string, arguments ...any)
	faultEnd       time.Time
	floodCount     uint32
	err            error
}

// runLie tells the lie of fault and returns an error unless the honest ledgers react as the protocol requires.
func (e *executor) runLie(ctx context.Context, fault Fault, liars []label.LedgerID) error {
	faultEnd := e.start.Add(fault.At.Duration + fault.Duration.Duration)
	ctx, cancel := context.WithDeadline(ctx, faultEnd.Add(recoveryTimeout))
	defer cancel()
	script := &lieScript{
		Driver: *driver.New(e.client, e.cluster.Directory), ctx: ctx,
		liar: liars[0], colluder: liars[len(liars)-1], faultEnd: faultEnd, floodCount: fault.ReceiptCount,
		honestLedgers: collectLedgers(e.cluster.ListReplicas()).Subtract(e.cluster.dishonest), printProgress: e.printProgress,
	}
	e.printProgress("begin %v", fault)
	lieScripts[fault.Lie](script)
	if script.err == nil {
		e.printProgress("end lie %s: the honest ledgers reacted as required", fault.Lie)
	}
	return script.err
}

// lieOptions keep a script's orders valid once the liar is suspected, and across overlapping faults.
// They are fast, because no default order of a copy is ever SAVED.
var lieOptions = client.Options{Fast: true, AllowTainted: true, Lifetime: 10 * time.Minute}

// runStep calls step unless the script has failed, and returns its first output, if any.
func (s *lieScript) runStep(step func() ([]message.ReceiptView, error)) message.ReceiptView {
	var outputs []message.ReceiptView
	if s.err == nil {
		outputs, s.err = step()
	}
	if s.err != nil || len(outputs) == 0 {
		return message.ReceiptView{}
	}
	return outputs[0]
}

func (s *lieScript) submitUntilSaved(request *client.Request) message.ReceiptView {
	return s.runStep(func() ([]message.ReceiptView, error) { return s.RequireSaved(s.ctx, request) })
}

// watchUntilSaved waits for an order that a forgery has carried to its destination.
func (s *lieScript) watchUntilSaved(order *client.Request) message.ReceiptView {
	return s.runStep(func() ([]message.ReceiptView, error) {
		outcome, err := s.Client.Watch(s.ctx, order)
		return outcome.Receipts, errors.Join(err, driver.CheckOutcome(order, outcome, client.Saved))
	})
}

func (s *lieScript) issueReceipt(issuer label.LedgerID) receipt.State {
	return s.runAsOperator(s.BuildIssue(issuer, 1, lieOptions))
}

func (s *lieScript) runAsOperator(request *client.Request) receipt.State {
	return s.runStep(func() ([]message.ReceiptView, error) { return s.SubmitAsOperator(s.ctx, request) }).State
}

func (s *lieScript) signTransfer(state receipt.State, destination label.LedgerID) *client.Request {
	return s.signTransferWithOptions(state, destination, lieOptions)
}

func (s *lieScript) signTransferWithOptions(state receipt.State, destination label.LedgerID, options client.Options) *client.Request {
	if s.err != nil {
		return new(client.Request)
	}
	request, err := s.SignTransfer([]receipt.State{state}, destination, options)
	s.err = err
	if err != nil {
		return new(client.Request)
	}
	return request
}

// transferReceipt repeats an order that its source has rejected because of an overlapping fault.
func (s *lieScript) transferReceipt(state receipt.State, destination label.LedgerID) message.ReceiptView {
	return s.runStep(func() ([]message.ReceiptView, error) {
		for {
			request, err := s.SignTransfer([]receipt.State{state}, destination, lieOptions)
			if err != nil {
				return nil, err
			}
			outcome, err := s.RequireOutcome(s.ctx, request, client.Saved)
			isUnresponsive := outcome.Reason == message.ReasonDestinationUnresponsive || outcome.Reason == message.ReasonIssuerUnresponsive
			if !isUnresponsive || outcome.Event().Kind != message.EventRejected || sleepFor(s.ctx, recoveryPollInterval) != nil {
				return outcome.Receipts, err
			}
		}
	})
}

// acquireReceipt returns a receipt of the honest issuer that the liar controls.
func (s *lieScript) acquireReceipt() receipt.State {
	return s.transferReceipt(s.issueReceipt(honestIssuer), s.liar).State
}

// commitLie returns once liar has saved the request of lie.
func commitLie(ctx context.Context, sdk *client.Client, liar label.LedgerID, lie byzantine.Lie, lifetime time.Duration) error {
	content, err := lie.BuildRequest(liar)
	if err != nil {
		return err
	}
	content.Deadline, content.Reference = receipt.NewTimestamp(time.Now().Add(lifetime)), rand.Text()
	_, err = (&driver.Driver{Client: sdk}).RequireSaved(ctx, client.NewRequest(sdk.Network(), content))
	return err
}

func (s *lieScript) commitLie(liar label.LedgerID, lie byzantine.Lie) {
	if s.err == nil {
		s.err = commitLie(s.ctx, s.Client, liar, lie, lieOptions.Lifetime)
	}
}

// buildLie returns the fixed form of kind, and the order that it forges, if any.
// parameters needs only Victim, and State or Earlier.
func (s *lieScript) buildLie(kind byzantine.LieKind, parameters byzantine.LieContext) (lie byzantine.Lie, forged *client.Request) {
	forged = new(client.Request)
	if s.err != nil {
		return lie, forged
	}
	parameters.Liar, parameters.Colluder, parameters.Issuer, parameters.Witness = s.liar, s.colluder, honestIssuer, firstBuyer
	parameters.Owner, parameters.FloodCount = s.Owner.PublicKey(), s.floodCount
	parameters.BuildOrder = func(destination label.LedgerID, state receipt.State, isAuthorized bool) byzantine.Order {
		forged = s.signTransfer(state, destination)
		for index := 0; index < len(forged.Signatures) && !isAuthorized; index++ {
			forged.Signatures[index].Signature[0]++
		}
		return convertForLie(forged)
	}
	lie = kind.Build(&parameters)
	return lie, forged
}

func convertForLie(order *client.Request) byzantine.Order {
	return byzantine.Order{ID: order.ID, Request: &order.Request, Inputs: order.InputStates}
}

// tellLie commits kind about state, with the second buyer as the victim, and returns the forged order.
func (s *lieScript) tellLie(kind byzantine.LieKind, state receipt.State) *client.Request {
	lie, forged := s.buildLie(kind, byzantine.LieContext{Victim: secondBuyer, State: state})
	s.commitLie(s.liar, lie)
	return forged
}

func (s *lieScript) sendForgeries(forgeries ...byzantine.Forgery) {
	s.commitLie(s.liar, byzantine.Lie{Messages: forgeries})
}

func forgeExport(order *client.Request, receivers ...label.LedgerID) byzantine.Forgery {
	return byzantine.ForgeStatement(message.KindExport, &order.Request, order.InputStates, label.NewSet(receivers...))
}

func (s *lieScript) waitForFaultEnd() {
	if s.err == nil {
		s.err = sleepUntil(s.ctx, s.faultEnd)
	}
}

// waitForView polls the controller of state until its view is as expected.
func (s *lieScript) waitForView(state receipt.State, expected string, isExpected func(*message.ReceiptView) bool) {
	for s.err == nil {
		views, err := s.Client.ReadClaims(s.ctx, state.Controller, state.ID)
		if err == nil && isExpected(&views[0]) {
			return
		}
		err = errors.Join(err, sleepFor(s.ctx, recoveryPollInterval))
		if err != nil {
			s.err = fmt.Errorf("ledger %d shows %+v, expected receipt %v to be %s: %w", state.Controller, views, state.ID, expected, err)
		}
	}
}

func (s *lieScript) waitForTaint(state receipt.State) {
	s.waitForView(state, "tainted by the liar only", func(view *message.ReceiptView) bool { return view.TaintedBy == label.NewSet(s.liar) })
}

func (s *lieScript) waitForDispute(state receipt.State) {
	s.waitForView(state, "unconfirmed and disputed by its issuer only", func(view *message.ReceiptView) bool {
		return !view.Confirmed && view.Label.DisputedBy == label.NewSet(honestIssuer)
	})
}

func (s *lieScript) waitForConfirmation(state receipt.State) {
	s.waitForView(state, "confirmed and untainted", func(view *message.ReceiptView) bool {
		return view.Confirmed && view.TaintedBy.Union(view.Label.DisputedBy).IsEmpty()
	})
}
