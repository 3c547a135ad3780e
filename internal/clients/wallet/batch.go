package wallet

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// MaxBatchReceipts limits a Selection, so that its orders finish before the default deadline.
	MaxBatchReceipts = 1 << 16
	// maxConcurrentSearches bounds the searches, of receipt.MaxInputs receipts each, for one Selection.
	maxConcurrentSearches = 8
)

// BatchOperation changes the terms of receipts at any ledgers. Its BuildRequest fails if that takes several orders.
type BatchOperation interface {
	Operation
	GetSelection() *Selection
	buildOrders(w *Wallet, states []receipt.State, options client.Options) ([]*client.Request, error)
}

// Batch holds the orders of a BatchOperation.
type Batch struct {
	Requests []*client.Request
	// Spent has the selected receipts that are no longer live. If there is one, Requests has only the order
	// for the first of them, which gets a certified refusal, and no other receipt changes.
	Spent []client.Receipt
	// ExpectsRefusal means that the first request has an input that is OUTGOING, or whose terms exclude it.
	ExpectsRefusal bool
}

// BuildBatch reads the receipts of operation and returns its signed orders, without submitting them.
func (w *Wallet) BuildBatch(ctx context.Context, operation BatchOperation) (*Batch, error) {
	batch, err := w.buildUnsignedBatch(ctx, operation, w.newSignerCheck())
	if err != nil {
		return nil, err
	}
	for _, request := range batch.Requests {
		if _, err := w.signOrder(ctx, request); err != nil {
			return nil, err
		}
	}
	return batch, nil
}

// SubmitBatch submits the orders of batch. One that is expected to be refused goes first, and the
// others are sent only if it is saved. So a wrong ID in a list changes none of the receipts.
func (w *Wallet) SubmitBatch(ctx context.Context, batch *Batch) []client.Submission {
	if !batch.ExpectsRefusal {
		return w.Client.SubmitAll(ctx, batch.Requests)
	}
	submissions := w.Client.SubmitAll(ctx, batch.Requests[:1])
	first := submissions[0].Outcome
	if first.Status == client.Saved {
		return append(submissions, w.Client.SubmitAll(ctx, batch.Requests[1:])...)
	}
	for _, request := range batch.Requests[1:] {
		submissions = append(submissions, client.Submission{Request: request, Outcome: client.Outcome{
			Status: client.Refused, OrderID: request.ID, Reference: request.GetReference(), Reason: message.ReasonCancelled,
			Explanation: fmt.Sprintf("not sent, because order %v is %v", first.OrderID, first.Status),
		}})
	}
	return submissions
}

func (w *Wallet) buildSignedOrder(ctx context.Context, operation BatchOperation) (*client.Request, error) {
	request, err := w.buildSingleOrder(ctx, operation, w.newSignerCheck())
	if err != nil {
		return nil, err
	}
	return w.signOrder(ctx, request)
}

func (w *Wallet) buildSingleOrder(ctx context.Context, operation BatchOperation, canSign signerCheck) (*client.Request, error) {
	batch, err := w.buildUnsignedBatch(ctx, operation, canSign)
	if err != nil {
		return nil, err
	}
	if len(batch.Spent) > 0 && canSign == nil {
		return nil, NewInputError("receipt %v is %v, expected ACTIVE", batch.Spent[0].State.ID, batch.Spent[0].Status)
	}
	if count := len(batch.Requests); count > 1 {
		return nil, NewInputError("the receipts need %d orders, expected 1: an order has up to %d receipts, all at one ledger", count, receipt.MaxInputs)
	}
	return batch.Requests[0], nil
}

func (w *Wallet) buildUnsignedBatch(ctx context.Context, operation BatchOperation, canSign signerCheck) (*Batch, error) {
	if err := CheckSyntax(w.Client.Manifest(), operation); err != nil {
		return nil, err
	}
	selection := operation.GetSelection()
	options, _ := selection.parseOptions() // CheckSyntax has parsed them.
	options.CanSign = canSign
	if err := w.parsePreconditions(&selection.Preconditions, &options); err != nil {
		return nil, err
	}
	found, err := w.locateSelection(ctx, selection)
	if err != nil {
		return nil, err
	}
	batch := new(Batch)
	for index := range found {
		if !found[index].Status.IsLive() {
			batch.Spent = append(batch.Spent, found[index])
		}
	}
	if len(batch.Spent) > 0 && len(found) > 1 { // The last state of each would take a query of an archive.
		found, options.FromOwners, options.ExpectedVersions = batch.Spent[:1], nil, nil
	}
	states, err := w.getInputStates(ctx, found, &options)
	if err != nil {
		return nil, err
	}
	batch.Requests, err = operation.buildOrders(w, states, options)
	if err != nil {
		return nil, err
	}
	isOutgoing := map[receipt.ID]bool{}
	for index := range found {
		if found[index].Status == message.StatusOutgoing {
			isOutgoing[found[index].State.ID] = true
		}
	}
	for index, request := range batch.Requests {
		if request.CheckTerms(w.Client.Manifest()) != nil || slices.ContainsFunc(request.InputStates, func(state receipt.State) bool { return isOutgoing[state.ID] }) {
			batch.Requests[0], batch.Requests[index], batch.ExpectsRefusal = request, batch.Requests[0], true
			break
		}
	}
	return batch, nil
}

func (w *Wallet) locateSelection(ctx context.Context, selection *Selection) ([]client.Receipt, error) {
	found := make([]client.Receipt, len(selection.Receipts))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentSearches)
	for start := 0; start < len(found); start += receipt.MaxInputs {
		group.Go(func() error {
			records, err := w.locateInputs(ctx, selection.FromLedger, selection.Receipts[start:min(start+receipt.MaxInputs, len(found))])
			copy(found[start:], records)
			return err
		})
	}
	return found, group.Wait()
}
