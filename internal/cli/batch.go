package cli

import (
	"context"
	"fmt"
	"io"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/message"
)

// maxConcurrentProofs bounds the proofs of a batch that are encoded and synced at a time.
const maxConcurrentProofs = 16

// submitBatch submits the orders of operation for ids, and prints their outcome.
func (s *session) submitBatch(ctx context.Context, operation wallet.BatchOperation, ids []string) error {
	operation.GetSelection().Receipts = ids
	batch, err := s.wallet.BuildBatch(ctx, operation)
	if err != nil {
		return err
	}
	for index := range batch.Spent {
		s.env.printProgress("Receipt %v is %v, expected ACTIVE.", batch.Spent[index].State.ID, batch.Spent[index].Status)
	}
	if len(batch.Requests) == 1 {
		return s.submitRequest(ctx, batch.Requests[0])
	}
	s.warnOfUnverifiedSearch(batch.Requests[0])
	submissions := s.wallet.SubmitBatch(ctx, batch)
	s.recordSubmissions(ctx, submissions)
	var outputs []*message.ReceiptView
	for index := range submissions {
		_ = s.client.VerifyTaint(ctx, &submissions[index].Outcome) // The receipts then have taint_unverified.
		outputs = append(outputs, display.ListPointers(submissions[index].Outcome.Receipts)...)
	}
	result := display.NewBatchOutcome(s.client.Manifest(), submissions)
	err = s.env.printResult(result, func(output io.Writer) {
		output = s.writeBatchReceipts(output, outputs)
		fmt.Fprintf(output, "%s  %d of %d receipts, in %d orders\n", result.Outcome.Outcome, len(outputs), len(ids), len(result.Orders))
		if !s.env.quiet || len(outputs) < len(ids) {
			s.writeBatchOrders(output, result.Orders)
		}
	})
	return selectExitError(result.Outcome.Outcome, err)
}

// recordSubmissions keeps the proofs and the pending orders in the profile, as submitRequest does.
func (s *session) recordSubmissions(ctx context.Context, submissions []client.Submission) {
	var group errgroup.Group
	group.SetLimit(maxConcurrentProofs)
	for index := range submissions {
		group.Go(func() error {
			s.maybeSaveTradeProof(ctx, submissions[index].Request, &submissions[index].Outcome)
			return nil
		})
	}
	_ = group.Wait() // A failure is in the outcome.
	for _, submission := range submissions {
		s.updatePendingOrder(submission.Request, submission.Outcome.Status)
	}
}

// writeBatchReceipts returns where the summary goes: after the receipts, so that a long list does not hide it.
func (s *session) writeBatchReceipts(output io.Writer, views []*message.ReceiptView) (summaryOutput io.Writer) {
	if s.env.quiet {
		for _, view := range views {
			fmt.Fprintln(output, view.State.ID)
		}
		return terminalWriter{s.env.stderr}
	}
	if len(views) > 0 {
		s.newDescriber().writeReceiptTable(output, views)
		fmt.Fprintln(output)
	}
	return output
}

func (s *session) writeBatchOrders(output io.Writer, orders []display.BatchOrder) {
	rows := make([][]string, len(orders))
	for index, order := range orders {
		rows[index] = []string{order.Outcome, order.OrderID.String(), s.client.Manifest().DescribeLedger(order.Ledger), strconv.Itoa(len(order.ReceiptIDs)), order.Reason}
	}
	writeTable(output, []string{"OUTCOME", "ORDER", "LEDGER", "RECEIPTS", "REASON"}, rows)
}

func (s *session) freezeOwner(ctx context.Context, operation *wallet.OwnerFreeze) error {
	freeze, err := s.wallet.FreezeOwner(ctx, operation)
	if err != nil {
		return err
	}
	s.recordSubmissions(ctx, freeze.Orders)
	result := display.NewOwnerFreeze(s.client.Manifest(), &freeze, operation.Reference)
	err = s.env.printResult(result, func(output io.Writer) {
		output = s.writeBatchReceipts(output, display.ListPointers(freeze.Frozen))
		fmt.Fprintf(output, "%s  %d receipts are frozen\n", result.Outcome.Outcome, len(freeze.Frozen))
		if result.Reason != "" {
			fmt.Fprintln(output, result.Reason)
		}
		var rows [][]string
		for _, unreached := range result.Unreached {
			status := "not frozen"
			if unreached.IsSpent {
				status = "spent before the freeze"
			}
			rows = append(rows, []string{unreached.ID.String(), status, unreached.Cause})
		}
		writeTable(output, nil, rows)
		fmt.Fprintf(output, "The ledgers refuse all of the owner's own orders until %s. What it receives from now on is not frozen.\n", result.SuspendedUntil.Format(time.RFC3339))
	})
	return selectExitError(result.Outcome.Outcome, err)
}
