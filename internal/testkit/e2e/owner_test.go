package e2e

import (
	"context"
	"fmt"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/benchmark/driver"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

func (p profile) openClient() *client.Client {
	p.t.Helper()
	sdk, err := client.Open(p.directory)
	requireNoError(p.t, err)
	p.t.Cleanup(sdk.Close)
	return sdk
}

// owner is a driver.Driver that fails the test on an error.
type owner struct {
	profile
	sdk    *client.Client
	signer client.Signer
}

func (p profile) newOwner() owner {
	return owner{profile: p, sdk: p.openClient(), signer: client.NewSigner(identity.GenerateKey())}
}

func (o owner) getDriver() *driver.Driver {
	return &driver.Driver{Client: o.sdk, Owner: o.signer, ProfileDirectory: o.directory}
}

func (o owner) requireSaved(request *client.Request) client.Outcome {
	o.t.Helper()
	outcome, err := o.getDriver().RequireOutcome(newContext(o.t), request, client.Saved)
	requireNoError(o.t, err)
	return outcome
}

func (o owner) buildIssue(ledger label.LedgerID, count int) *client.Request {
	return o.getDriver().BuildIssue(ledger, count, client.Options{Lifetime: waitTimeout})
}

func (o owner) issueReceipt(ledger label.LedgerID) receipt.State {
	o.t.Helper()
	return o.issueReceipts(ledger, 1)[0].State
}

func (o owner) issueReceipts(ledger label.LedgerID, count int) []message.ReceiptView {
	o.t.Helper()
	issued, err := o.getDriver().SubmitAsOperator(newContext(o.t), o.buildIssue(ledger, count))
	requireNoError(o.t, err)
	return issued
}

func (o owner) buildTransfer(state receipt.State, destination label.LedgerID) *client.Request {
	o.t.Helper()
	request, err := o.sdk.BuildTransfer([]receipt.State{state}, destination, state.Owner, client.Options{Lifetime: waitTimeout})
	requireNoError(o.t, err)
	return request
}

func (o owner) signTransfer(state receipt.State, destination label.LedgerID) *client.Request {
	o.t.Helper()
	request := o.buildTransfer(state, destination)
	request.Sign(o.signer)
	return request
}

func (o owner) transferReceipt(state receipt.State, destination label.LedgerID) message.ReceiptView {
	o.t.Helper()
	return o.requireSaved(o.signTransfer(state, destination)).Receipts[0]
}

func (o owner) readReceipt(ledger label.LedgerID, id receipt.ID) message.ReceiptView {
	o.t.Helper()
	views, err := o.sdk.Read(newContext(o.t), ledger, id)
	requireNoError(o.t, err)
	return views[0]
}

func (o owner) requireActive(state receipt.State) {
	o.t.Helper()
	if view := o.readReceipt(state.Controller, state.ID); view.Status != message.StatusActive || !view.State.Equal(&state) {
		o.t.Fatalf("receipt is %v with state %+v, expected ACTIVE with %+v", view.Status, view.State, state)
	}
}

func (o owner) waitForStatus(ledger label.LedgerID, id receipt.ID, expected message.Status) {
	o.t.Helper()
	waitUntil(o.t, func() error {
		if actual := o.readReceipt(ledger, id).Status; actual != expected {
			return fmt.Errorf("receipt %s is %v at ledger %d, expected %v", id, actual, ledger, expected)
		}
		return nil
	})
}

// exportReceipt leaves an open order to a destination that cannot commit. No
// client retries it afterwards.
func (o owner) exportReceipt(state receipt.State, destination label.LedgerID) *client.Request {
	o.t.Helper()
	request, submitter := o.signTransfer(state, destination), o.openClient()
	defer submitter.Close()
	request.AllowUnavailable = true
	submitter.SubmitAsync(o.t.Context(), request, func(client.Outcome, error) {})
	o.waitForStatus(state.Controller, state.ID, message.StatusOutgoing)
	return request
}

// submitDuringOutage sends a transfer to a destination that is down, as a client does
// that has not noticed the outage yet. It requires PENDING, and returns the order's ID.
func (p profile) submitDuringOutage(idText string, destination label.LedgerID, lifetime, timeout time.Duration) string {
	p.t.Helper()
	sdk := p.openClient()
	defer sdk.Close()
	id, err := receipt.ParseID(idText)
	requireNoError(p.t, err)
	found, err := sdk.LocateReceipts(newContext(p.t), id)
	requireNoError(p.t, err)
	state := found[0].State
	signer, err := client.LoadSigner(p.directory, state.Owner)
	requireNoError(p.t, err)
	request, err := sdk.BuildTransfer([]receipt.State{state}, destination, state.Owner, client.Options{Lifetime: lifetime})
	requireNoError(p.t, err)
	request.Sign(signer)
	request.AllowUnavailable = true
	ctx, cancel := context.WithTimeout(p.t.Context(), timeout)
	defer cancel()
	outcome, err := sdk.Submit(ctx, request)
	requireNoError(p.t, err)
	requireDeepEqual(p.t, "status", outcome.Status, client.Pending)
	return request.ID.String()
}
