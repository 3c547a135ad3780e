package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"sync"
	"time"

	"github.com/shopspring/decimal"
	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
)

func init() { registerCommand(newHoldingsCommand) }

func newHoldingsCommand(env *environment) *cobra.Command {
	var ledger wallet.LedgerName
	command := &cobra.Command{Use: "holdings", Short: "List an owner's live receipts, or those locked to a holder", Args: cobra.NoArgs}
	ownerName := command.Flags().String("owner", "", "owner, by address or by the name of a key or contact")
	addLedgerNameFlag(command, &ledger, "ledger", "ledger to list (default: all; an operator's own if the profile lacks the owner's key)")
	holderName := command.Flags().String("holder", "", "instead of an owner's receipts, list those that are locked to this holder")
	isSnapshot := command.Flags().Bool("snapshot", false, "read a long list at once, in more memory, so that a merge or split meanwhile is counted exactly once")
	command.MarkFlagsOneRequired("owner", "holder")
	command.MarkFlagsMutuallyExclusive("owner", "holder")
	return env.setSessionAction(command, defaultListTimeout, func(ctx context.Context, s *session, _ []string) error {
		owner, ledgers, err := s.wallet.ParseScope(ctx, cmp.Or(*ownerName, *holderName), ledger)
		if err != nil {
			return err
		}
		owner.AsHolder = *holderName != ""
		fields := map[string]any{"ledgers": ledgers}
		if ledger == "" && ledgers.Len() < s.client.Keyring().RemainingLedgers().Len() {
			env.printProgress("Only %s is listed: other ledgers need the owner's key or an auditor certificate.", display.DescribeLedgers(s.client.Manifest(), ledgers))
		}
		timeout, _ := command.Flags().GetDuration("timeout") // setSessionAction has added it.
		parts := &holdingsReader{client: s.client, owner: owner, ledgers: ledgers, timeout: timeout}
		if !*isSnapshot {
			parts.maxPartSize = maxHoldingsPartSize
		}
		output := bufio.NewWriter(env.stdout)
		// The reader of the output may be slow, so each part has its own timeout.
		if views := parts.readParts(command.Root().Context()); env.jsonOutput {
			err = writeReceiptsJSON(output, views, display.NewReceipts, func() map[string]any { return parts.completeFields(fields) })
		} else {
			err = s.newDescriber().writeHoldings(output, views)
		}
		err = cmp.Or(err, output.Flush())
		if err != nil {
			return err
		}
		if retired := s.client.Keyring().RetiredLedgers(); !retired.IsEmpty() {
			fmt.Fprintln(env.stderr, display.DescribeRetiredHoldings(s.client.Manifest(), retired))
		}
		if parts.partCount > 1 {
			fmt.Fprintf(env.stderr, "This list was read in %d parts, so it can count a merge or split meanwhile twice or not at all. For exact totals, use --snapshot.\n", parts.partCount)
		}
		if parts.taintErr != nil {
			env.printProgress("Warning: %v", parts.taintErr)
		} else if parts.isTaintUnverified {
			fmt.Fprintln(env.stderr, display.TaintUnverifiedNotice)
		}
		return s.checkCompleteness(parts.unavailable)
	})
}

// maxHoldingsPartSize bounds the memory of a listing to about 300 MB.
const maxHoldingsPartSize = 1 << 17

// holdingsReader reads holdings in parts. Its last four fields cover the parts so far.
type holdingsReader struct {
	client  *client.Client
	owner   client.Owner
	ledgers label.Set
	timeout time.Duration
	// maxPartSize is 0 for one part.
	maxPartSize int

	partCount         int
	unavailable       label.Set
	isTaintUnverified bool
	taintErr          error
}

// readParts reads each part while the caller handles the last. It ends after an error.
func (r *holdingsReader) readParts(ctx context.Context) iter.Seq2[[]*message.ReceiptView, error] {
	return func(yield func([]*message.ReceiptView, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		for waitForPart := r.startPart(ctx, api.ListCursor{}); waitForPart != nil; {
			part, err := waitForPart()
			waitForPart = nil
			if part.Next != nil {
				waitForPart = r.startPart(ctx, *part.Next)
			}
			if errors.Is(err, client.ErrTaintUnverified) {
				r.taintErr, err = err, nil
			}
			r.isTaintUnverified = r.isTaintUnverified || r.taintErr != nil || display.HasUnverifiedTaint(part.Receipts)
			r.partCount++
			r.unavailable = part.Cursor.Unavailable
			if !yield(part.Receipts, err) {
				return
			}
		}
	}
}

func (r *holdingsReader) startPart(ctx context.Context, cursor api.ListCursor) (waitForPart func() (client.HoldingsPart, error)) {
	waitForPart = sync.OnceValues(func() (client.HoldingsPart, error) {
		ctx, cancel := context.WithTimeout(ctx, r.timeout)
		defer cancel()
		return r.client.ListHoldingsPart(ctx, r.owner, r.ledgers, cursor, r.maxPartSize)
	})
	go func() { _, _ = waitForPart() }() // The caller gets the same results.
	return waitForPart
}

func (r *holdingsReader) completeFields(fields map[string]any) map[string]any {
	fields["unavailable_ledgers"] = r.unavailable
	if r.partCount > 1 {
		fields["part_count"] = r.partCount
	}
	if retired := r.client.Keyring().RetiredLedgers(); !retired.IsEmpty() {
		fields["retired_ledgers"] = retired
	}
	if r.isTaintUnverified {
		fields["taint_unverified"] = true
	}
	return fields
}

func (d *describer) writeHoldings(output io.Writer, parts iter.Seq2[[]*message.ReceiptView, error]) error {
	const milligramsPerTonneExponent = 9
	sums, receiptCount := display.KindSums{}, 0
	for views, err := range parts {
		if err != nil {
			return err
		}
		if receiptCount > 0 && len(views) > 0 {
			fmt.Fprintln(output)
		}
		sums.AddReceipts(views)
		receiptCount += len(views)
		err = writeChunks(output, views, "\n", func(text *bytes.Buffer, chunk []*message.ReceiptView) error {
			d.writeReceiptTable(text, chunk)
			return nil
		})
		if err != nil {
			return err
		}
	}
	fmt.Fprintf(output, "\nReceipts: %d\n", receiptCount)
	for _, total := range sums.ListTotals() {
		fmt.Fprintf(output, "%s: %v t\n", escapeText(total.Kind), decimal.RequireFromString(total.Quantity).Shift(-milligramsPerTonneExponent))
	}
	return nil
}
