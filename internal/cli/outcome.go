package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/display"
)

// printOutcome prints outcome and returns the error that selects its exit code.
func (s *session) printOutcome(ctx context.Context, outcome client.Outcome) error {
	err := s.client.VerifyTaint(ctx, &outcome)
	if err != nil {
		s.env.printProgress("Warning: %v", err)
	}
	result := display.NewOutcome(s.client.Manifest(), &outcome)
	err = s.env.printResult(result, func(output io.Writer) {
		if s.env.quiet {
			for _, created := range result.Receipts {
				fmt.Fprintln(output, created.ID)
			}
			output = terminalWriter{s.env.stderr}
			if outcome.Status == client.Saved {
				return
			}
		}
		if outcome.IsUnknownID {
			writeUnknownOrder(output, &outcome)
			return
		}
		fmt.Fprintf(output, "%s  order %v\n", result.Outcome, result.OrderID)
		if result.Reference != "" {
			fmt.Fprintln(output, "Reference:", escapeText(result.Reference))
		}
		if result.Reason != "" {
			fmt.Fprintln(output, escapeText(result.Reason))
		}
		if !outcome.DependsOn.IsEmpty() {
			fmt.Fprintln(output, display.DescribeDependencies(s.client.Manifest(), outcome.DependsOn))
		}
		if outcome.IsDestinationRetired && outcome.Status == client.Saved {
			fmt.Fprintln(output, "Its destination is retired. The retirement gives the new owners their metal at its issuers.")
		}
		switch {
		case errors.Is(outcome.Cause, client.ErrProofNotWritten):
			fmt.Fprintf(output, "The destination has settled the order, so do not repeat it. Make the profile writable, then run: tessera order status %v\n", result.OrderID)
		case outcome.Status == client.Pending:
			fmt.Fprintf(output, "The order can still be saved. Check it with: tessera order status %v\n", result.OrderID)
		case len(outcome.Receipts) == 1:
			fmt.Fprintln(output)
			s.newDescriber().writeReceipt(output, &outcome.Receipts[0], nil)
		case len(outcome.Receipts) > 1:
			fmt.Fprintln(output)
			s.newDescriber().writeReceiptTable(output, display.ListPointers(outcome.Receipts))
			if !outcome.IsTaintVerified {
				s.env.printProgress("%s", display.TaintUnverifiedNotice)
			}
		}
	})
	return selectExitError(result.Outcome, err)
}

func selectExitError(outcome string, printError error) error {
	switch {
	case printError != nil || outcome == client.Saved.String():
		return printError
	case outcome == client.Refused.String():
		return &exitError{code: exitRefused}
	}
	return &exitError{code: exitPending}
}

func writeUnknownOrder(output io.Writer, outcome *client.Outcome) {
	consequence := "An order with exactly this ID would be PENDING: it can still be saved until its deadline."
	if outcome.Status == client.Refused {
		consequence = "An order with exactly this ID would be REFUSED: it has expired, and can never be saved."
	}
	fmt.Fprintf(output, "%s\nUNKNOWN  order %v\n%s\n", display.DescribeUnknownID(outcome), outcome.OrderID, consequence)
}

// submitRequest submits request and prints its outcome.
func (s *session) submitRequest(ctx context.Context, request *client.Request) error {
	outcome, err := s.settleRequest(ctx, request)
	if err != nil {
		return err
	}
	return s.printOutcome(ctx, outcome)
}

// settleRequest submits request, and records its outcome in the profile.
func (s *session) settleRequest(ctx context.Context, request *client.Request) (client.Outcome, error) {
	s.warnOfUnverifiedSearch(request)
	stopCheck := s.startIssuerCheck(ctx, request)
	outcome, err := s.client.Submit(ctx, request)
	stopCheck()
	if err != nil {
		return outcome, fmt.Errorf("order %v: %w", request.ID, err)
	}
	s.maybeSaveTradeProof(ctx, request, &outcome)
	s.updatePendingOrder(request, outcome.Status)
	return outcome, nil
}

func (s *session) warnOfUnverifiedSearch(request *client.Request) {
	if request.IsSearchUnverified {
		s.env.printProgress("Warning: the inputs are UNVERIFIED, because a ledger did not answer the search. 'tessera show' names it.")
	}
}
