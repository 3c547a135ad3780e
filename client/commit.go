package client

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/internal/clients/tracking"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// storeEvent keeps a verified event that counts toward the outcome of op.
func (op *operation) storeEvent(verified *verifiedEvent) error {
	if verified.kind == message.EventRegistered {
		op.registrations = append(op.registrations, verified.certifiedEvent)
		return nil
	}
	op.outcome.certifiedEvent, op.outcome.Reason, op.outcome.Receipts = verified.certifiedEvent, verified.reason, verified.receipts
	switch {
	case !op.isOrder || verified.kind == message.EventRefused || verified.kind == message.EventRejected:
		return nil
	case verified.kind != message.EventSettled:
		return fmt.Errorf("%w: order %v has the event %v, expected Settled", ErrDishonestLedger, op.ID, verified.kind)
	}
	if op.hasFastMode {
		op.DependsOn = listLabelLedgers(verified.receipts)
	}
	return op.checkOutputs(verified.receipts)
}

// setResult records why op has ended. It runs with the lock of s, the session that has ended it.
func (op *operation) setResult(s *session, result tracking.Result, cause error) {
	op.result = result
	switch result {
	case tracking.Saved, tracking.Refused, tracking.Expired, tracking.Abandoned:
	case tracking.Canceled:
		op.cause = s.explainCancellation(op, cause)
	case tracking.Failed:
		op.cause = cause
	case tracking.Pruned:
		ledger := s.ledger
		if progress := op.GetProgress(); progress.IsSettled && !progress.Missing.Contains(ledger) && !progress.Missing.IsEmpty() {
			ledger = progress.Missing.First()
		}
		op.cause = fmt.Errorf("%w: the archive of ledger %d does not cover order %v", ErrPruned, ledger, op.ID)
	case tracking.Shed:
		op.cause = addLastError(fmt.Errorf("%w: request %v was not admitted before its deadline and has no effect; submit a new one", ErrOverloaded, op.ID), cause)
	case tracking.Retired:
		op.cause = s.client.checkNotRetired(label.NewSet(op.Destination))
	case tracking.HalfApplied:
		progress := op.GetProgress()
		op.cause = fmt.Errorf("%w: the issuers %v have registered order %v, and the issuers %v never will; if the former have just been retired, ask again",
			ErrDishonestLedger, progress.Registered, op.ID, progress.Missing)
		if op.hasFastMode && progress.IsDestinationRetired {
			// The only fast order of several issuers separates their shares, and the retirement does the same to the remaining ones.
			op.result, op.cause = tracking.Saved, nil
		}
	}
}

func (s *session) explainCancellation(op *operation, lastError error) error {
	progress, manifest := op.GetProgress(), s.client.Manifest()
	switch {
	case progress.Missing.IsEmpty():
	case progress.IsDestinationRetired:
		return fmt.Errorf("%w: %s is retired, and the issuer %s has not resolved the order yet",
			ErrUnavailable, manifest.DescribeLedger(op.Destination), manifest.DescribeLedger(progress.Missing.First()))
	case progress.IsSettled:
		return fmt.Errorf("%w: %s has settled the order, but its issuer %s has not recorded the settlement yet",
			ErrUnavailable, manifest.DescribeLedger(op.Destination), manifest.DescribeLedger(progress.Missing.First()))
	}
	return s.explainDelay(lastError)
}

// finishCall runs without a session's lock.
func (op *operation) finishCall(c *Client) {
	op.releasePermit(c)
	switch {
	case op.result != tracking.Saved || !op.isOrder || c.ignoresRetirements:
		c.completeOperation(op)
	case c.faults.isInitialized() && c.hasRecentReport(op.Destination):
		c.completeOperation(op)
	default:
		c.inFlight.Add(1)
		go c.completeAfterRetirementCheck(op)
	}
}

func (op *operation) releasePermit(c *Client) {
	now, isRecorded := time.Since(clockOrigin), op.result == tracking.Saved || op.result == tracking.Refused
	if op.result == tracking.Refused && (op.outcome.Reason == message.ReasonExpired || op.outcome.Reason == message.ReasonIssuerUnresponsive) {
		c.limiter.ReleaseExpiredPermit(now, op.permit)
	} else {
		c.limiter.ReleasePermit(now, op.permit, isRecorded)
	}
}

// completeAfterRetirementCheck asks the other ledgers before it completes a saved order, because retired
// ledgers that are cut off from them keep saving orders. If none answers, the outcome holds. It releases one slot of MaxInFlight.
func (c *Client) completeAfterRetirementCheck(op *operation) {
	_ = c.waitForReport(op.Context, op.Destination) // The answers to its queries carry the retirements.
	// The first ledger to answer may be retired too.
	_ = c.waitForFirstReports(op.Context)
	c.inFlight.Add(-1)
	c.completeOperation(op)
}

// completeOperation calls op.done, unless the order needs a further operation at its issuers.
func (c *Client) completeOperation(op *operation) {
	retired := c.keyring.RetiredLedgers()
	if op.result == tracking.Saved && op.isOrder && retired.Contains(op.Destination) {
		op.outcome.IsDestinationRetired = true
		if op.SettledHeight > 0 || op.GetProgress().Registered.IsSubsetOf(retired) {
			op.result, op.cause = tracking.Retired, c.checkNotRetired(label.NewSet(op.Destination))
		}
	}
	if next := op.buildSuccessor(c); next != nil {
		c.inFlight.Add(1)
		if next.SettledHeight == 0 { // Until it is settled, an operation needs a tracker at its destination.
			c.getSession(next.Destination).trackOperation(next, label.Set{})
		}
		c.addRegistrations(next)
		return
	}
	outcome, err := op.buildOutcome()
	for index := range outcome.Receipts {
		if op.isOrder {
			c.faults.addTaint(&outcome.Receipts[index])
		}
	}
	outcome.OrderID, outcome.Reference, outcome.IsSearchUnverified = op.ID, op.reference, op.isSearchUnverified
	op.done(outcome, err)
}

// buildSuccessor returns nil unless the order's issuers must be watched, and op has not done that.
func (op *operation) buildSuccessor(c *Client) *operation {
	var issuers label.Set
	var settledHeight uint64
	switch {
	case !op.isOrder || !op.Issuers.IsEmpty() || c.ignoresRetirements:
	case op.result == tracking.Retired:
		issuers = op.headerIssuers
	case op.result == tracking.Saved && op.DependsOn.Intersects(c.keyring.RetiredLedgers()):
		issuers = op.headerIssuers.Intersect(c.listTrustedLedgers()) // The retirement may have undone the fast order.
	case op.result == tracking.Saved && op.headerIssuers.IsEmpty() && !op.isFast:
		// The header is of an earlier release, for which no issuer certifies anything.
		issuers, settledHeight = listIssuers(op.outcome.Receipts), op.outcome.certified.Header.Height
	}
	issuers = issuers.Intersect(label.NewRangeSet(c.keyring.LedgerCount()))
	if issuers.IsSubsetOf(label.NewSet(op.Destination)) {
		return nil
	}
	next := &operation{orderTerms: op.orderTerms, done: op.done}
	next.ID, next.Context, next.Caller, next.ExpiresAt, next.CancelsOnOutage = op.ID, op.Context, next, op.ExpiresAt, op.CancelsOnOutage
	next.Destination, next.Issuers, next.SettledHeight, next.isFast = op.Destination, issuers, settledHeight, false
	if settledHeight > 0 {
		next.outcome = op.outcome
	}
	return next
}

func (op *operation) buildOutcome() (Outcome, error) {
	switch op.result {
	case tracking.Saved:
		return op.buildSavedOutcome()
	case tracking.Refused:
		return Outcome{Status: Refused, Reason: op.outcome.Reason, certifiedEvent: op.outcome.certifiedEvent}, nil
	case tracking.Expired:
		return Outcome{Status: Refused, Reason: message.ReasonExpired}, nil
	case tracking.Abandoned:
		if !op.GetProgress().IsDestinationRetired {
			return Outcome{Status: Refused, Reason: message.ReasonSourceFaulty}, nil
		}
		return Outcome{Status: Refused, Reason: message.ReasonDestinationFaulty, IsDestinationRetired: true}, nil
	case tracking.Canceled:
		return Outcome{Cause: op.cause}, nil
	default:
		return Outcome{}, op.cause
	}
}

func (op *operation) buildSavedOutcome() (Outcome, error) {
	outcome, progress := op.outcome, op.GetProgress()
	outcome.Status = Saved
	if op.isFast {
		outcome.DependsOn = op.DependsOn
	}
	outcome.registrations = slices.DeleteFunc(op.registrations, func(registration certifiedEvent) bool {
		return !progress.Registered.Contains(registration.certified.Header.Ledger)
	})
	if !outcome.IsRecorded() {
		if len(outcome.registrations) == 0 {
			return Outcome{}, fmt.Errorf("%w: ledger %d; its issuers have pruned order %v", ErrLedgerRetired, op.Destination, op.ID)
		}
		outcome.certifiedEvent, outcome.Receipts = outcome.registrations[0], op.listStrandedOutputs()
	}
	if err := op.checkRegistrations(&outcome); err != nil {
		return Outcome{}, err
	}
	if !progress.Missing.IsEmpty() { // These issuers reclaim their shares of the split's input.
		outcome.Receipts = slices.DeleteFunc(outcome.Receipts, func(output message.ReceiptView) bool {
			return output.State.Backing.Issuers().IsSubsetOf(progress.Missing)
		})
	}
	return outcome, nil
}

// checkRegistrations compares what the issuers have certified with the signed header and with the outputs.
func (op *operation) checkRegistrations(outcome *Outcome) error {
	if len(outcome.registrations) == 0 || len(outcome.Receipts) == 0 {
		return nil
	}
	var checkedEvent []byte
	outputs := make([]receipt.State, 0, 1)
	for index := range outcome.Receipts {
		outputs = append(outputs, outcome.Receipts[index].State)
	}
	for index := range outcome.registrations {
		registration := &outcome.registrations[index]
		// All the issuers of a single output certify the same event.
		hasShare := len(outputs) == 1 && outputs[0].Backing.Contains(registration.certified.Header.Ledger)
		if hasShare && bytes.Equal(registration.event, checkedEvent) {
			continue
		}
		if hasShare {
			checkedEvent = registration.event
		}
		if err := registration.checkRegistration(op.ID, op.Destination, op.headerIssuers, outputs); err != nil {
			return err
		}
	}
	return nil
}

// checkRegistration checks that o is its ledger's Registered event for an order with this header and these outputs.
func (o *certifiedEvent) checkRegistration(id receipt.OrderID, destination label.LedgerID, issuers label.Set, outputs []receipt.State) error {
	issuer := o.certified.Header.Ledger
	expected := message.Event{Kind: message.EventRegistered, ID: id, Ledger: destination, Ledgers: issuers, OutputsHash: receipt.HashRegisteredOutputs(outputs, issuer)}
	if !bytes.Equal(o.event, expected.AppendTo(make([]byte, 0, 128))) {
		return fmt.Errorf("%w: order %v: issuer %d has registered other outputs than ledger %d has settled", ErrDishonestLedger, id, issuer, destination)
	}
	return nil
}

func listIssuers(views []message.ReceiptView) (issuers label.Set) {
	for index := range views {
		issuers = issuers.Union(views[index].State.Backing.Issuers())
	}
	return issuers
}

func listLabelLedgers(views []message.ReceiptView) (ledgers label.Set) {
	for index := range views {
		ledgers = ledgers.Union(views[index].Label.Ledgers())
	}
	return ledgers
}
