// Package driver issues and moves receipts through the SDK, as one owner that
// also has the operators' keys. Tests, demos and benchmarks share it.
package driver

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/benchmark/calllog"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// Every issued receipt has this kind and quantity.
const (
	lotKind     = "copper/A"
	lotQuantity = 25 * receipt.Tonne
)

// Driver owns the receipts that it issues. It is safe for concurrent use.
type Driver struct {
	Client *client.Client
	Owner  client.Signer
	// History, unless nil, receives every submission.
	History *calllog.Writer
	// ProfileDirectory holds the operator keys.
	ProfileDirectory string
}

// New returns a Driver with a new owner key.
func New(sdk *client.Client, profileDirectory string) *Driver {
	return &Driver{Client: sdk, Owner: client.NewSigner(identity.GenerateKey()), ProfileDirectory: profileDirectory}
}

// SubmitRequest returns the final outcome of request. PENDING is an error.
func (d *Driver) SubmitRequest(ctx context.Context, request *client.Request) (client.Outcome, error) {
	start := time.Now()
	outcome, err := d.Client.Submit(ctx, request)
	if d.History != nil {
		record := calllog.NewRequestRecord(request.ID, &request.Request, request.InputStates, outcome.Receipts)
		record.Start, record.End, record.Outcome = receipt.NewTimestamp(start), receipt.NewTimestamp(time.Now()), outcome.Status.String()
		d.History.WriteRecord(record)
	}
	if outcome.Status == client.Pending {
		err = errors.Join(fmt.Errorf("%v request %v has no outcome", request.Kind, request.ID), err, outcome.Cause)
	}
	return outcome, err
}

// CheckOutcome returns an error unless the outcome of request has the expected status.
func CheckOutcome(request *client.Request, outcome client.Outcome, expected client.Status) error {
	if outcome.Status != expected {
		return fmt.Errorf("%v request %v is %v with reason %v, expected %v", request.Kind, request.ID, outcome.Status, outcome.Reason, expected)
	}
	return nil
}

// RequireOutcome submits request, and returns an error unless its outcome has the expected status.
func (d *Driver) RequireOutcome(ctx context.Context, request *client.Request, expected client.Status) (client.Outcome, error) {
	outcome, err := d.SubmitRequest(ctx, request)
	if err != nil {
		return outcome, err
	}
	return outcome, CheckOutcome(request, outcome, expected)
}

// RequireSaved submits request, and returns its outputs if it is saved.
func (d *Driver) RequireSaved(ctx context.Context, request *client.Request) ([]message.ReceiptView, error) {
	outcome, err := d.RequireOutcome(ctx, request, client.Saved)
	return outcome.Receipts, err
}

// SubmitAsOperator is RequireSaved with the signature of the operator of the request's ledger.
func (d *Driver) SubmitAsOperator(ctx context.Context, request *client.Request) ([]message.ReceiptView, error) {
	operator, err := client.LoadSigner(d.ProfileDirectory, d.Client.Manifest().Ledgers[request.Ledger].OperatorKey)
	if err != nil {
		return nil, err
	}
	request.SignAsOperator(operator)
	return d.RequireSaved(ctx, request)
}

// BuildIssue returns an unsigned request for count receipts with random warrant numbers.
func (d *Driver) BuildIssue(issuer label.LedgerID, count int, options client.Options) *client.Request {
	warrants := make([]message.Warrant, count)
	for index := range warrants {
		warrants[index] = message.Warrant{Number: rand.Text(), Kind: lotKind, Quantity: lotQuantity, Owner: d.Owner.PublicKey()}
	}
	return d.Client.BuildIssue(issuer, warrants, options)
}

// IssueReceipts returns count new receipts of issuer.
func (d *Driver) IssueReceipts(ctx context.Context, issuer label.LedgerID, count int, options client.Options) ([]message.ReceiptView, error) {
	return d.SubmitAsOperator(ctx, d.BuildIssue(issuer, count, options))
}

// SignTransfer returns a signed order that moves states to destination, for the owner of the first.
// It is sent even if destination is down, since fault tests expect it to wait.
func (d *Driver) SignTransfer(states []receipt.State, destination label.LedgerID, options client.Options) (*client.Request, error) {
	request, err := d.Client.BuildTransfer(states, destination, states[0].Owner, options)
	if err != nil {
		return nil, err
	}
	request.Sign(d.Owner)
	request.AllowUnavailable = true
	return request, nil
}

// TransferReceipts moves states in one order, and returns their views at destination.
func (d *Driver) TransferReceipts(ctx context.Context, states []receipt.State, destination label.LedgerID, options client.Options) ([]message.ReceiptView, error) {
	request, err := d.SignTransfer(states, destination, options)
	if err != nil {
		return nil, err
	}
	return d.RequireSaved(ctx, request)
}

// ListStates returns the state of each of views.
func ListStates(views []message.ReceiptView) (states []receipt.State) {
	for index := range views {
		states = append(states, views[index].State)
	}
	return states
}
