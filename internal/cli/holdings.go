package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/shopspring/decimal"
	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/message"
)

func init() { registerCommand(newHoldingsCommand) }

func newHoldingsCommand(env *environment) *cobra.Command {
	var ledger wallet.LedgerName
	command := &cobra.Command{Use: "holdings", Short: "List an owner's receipts, or those locked to a holder, now or at a past time", Args: cobra.NoArgs}
	ownerName := command.Flags().String("owner", "", "owner, by address or by the name of a key or contact")
	addLedgerNameFlag(command, &ledger, "ledger", "ledger to list (default: all; an operator's own if the profile lacks the owner's key)")
	holderName := command.Flags().String("holder", "", "instead of an owner's receipts, list those that are locked to this holder")
	isSnapshot := command.Flags().Bool("snapshot", false, "read a long list at once, in more memory, so that a merge or split meanwhile is counted exactly once")
	statement := addStatementFlags(command)
	command.MarkFlagsOneRequired("owner", "holder")
	command.MarkFlagsMutuallyExclusive("owner", "holder")
	return env.setSessionAction(command, defaultListTimeout, func(ctx context.Context, s *session, _ []string) error {
		asOf, err := statement.parseTime(env)
		if err != nil {
			return err
		}
		owner, ledgers, err := s.wallet.ParseScope(ctx, cmp.Or(*ownerName, *holderName), ledger)
		if err != nil {
			return err
		}
		owner.AsHolder = *holderName != ""
		fields := map[string]any{"ledgers": ledgers}
		if ledger == "" && ledgers.Len() < s.client.Keyring().RemainingLedgers().Len() {
			env.printProgress("Only %s is listed: other ledgers need the owner's key or an auditor certificate.", display.DescribeLedgers(s.client.Manifest(), ledgers))
		}
		if !asOf.IsZero() || statement.isCSV() {
			return s.printHoldingsStatement(ctx, statement, owner, ledgers, asOf)
		}
		timeout, _ := command.Flags().GetDuration("timeout") // setSessionAction has added it.
		parts := &holdingsReader{client: s.client, owner: owner, ledgers: ledgers, timeout: timeout}
		if !*isSnapshot {
			parts.maxPartSize = maxHoldingsPartSize
		}
		output := bufio.NewWriter(env.stdout)
		// The reader of the output may be slow, so each part has its own timeout.
		if ctx := command.Root().Context(); env.jsonOutput {
			convert := func(views []*message.ReceiptView) []display.Receipt {
				return display.NewHoldings(s.client.Manifest(), views)
			}
			err = writeReceiptsJSON(output, parts.readParts(ctx), convert, func() map[string]any { return parts.completeFields(fields) })
		} else {
			err = s.newDescriber().writeHoldings(ctx, output, parts)
		}
		err = cmp.Or(err, output.Flush())
		if err != nil {
			return err
		}
		if retired := s.client.Keyring().RetiredLedgers(); !retired.IsEmpty() {
			fmt.Fprintln(env.stderr, display.DescribeRetiredHoldings(s.client.Manifest(), retired))
		}
		if parts.isInexact {
			fmt.Fprintln(env.stderr, "Receipts changed during this long list, so its rows can show both the inputs and the outputs of a merge or split, or neither. --snapshot avoids that.")
		}
		if parts.taintErr != nil {
			env.printProgress("Warning: %v", parts.taintErr)
		} else if parts.isTaintUnverified {
			fmt.Fprintln(env.stderr, display.TaintUnverifiedNotice)
		}
		return s.checkCompleteness(parts.unavailable)
	})
}

func (d *describer) writeHoldings(ctx context.Context, output io.Writer, parts *holdingsReader) error {
	const milligramsPerTonneExponent = 9
	sums, receiptCount := display.KindSums{}, 0
	for views, err := range parts.readParts(ctx) {
		if err != nil {
			return err
		}
		if receiptCount > 0 && len(views) > 0 {
			fmt.Fprintln(output)
		}
		sums.AddReceipts(d.manifest, views)
		receiptCount += len(views)
		err = writeChunks(output, views, "\n", func(text *bytes.Buffer, chunk []*message.ReceiptView) error {
			d.writeReceiptTable(text, chunk)
			return nil
		})
		if err != nil {
			return err
		}
	}
	if parts.isInexact {
		var err error
		sums, receiptCount, err = parts.sumHoldings(ctx)
		if err != nil {
			return err
		}
	}
	fmt.Fprintf(output, "\nReceipts: %d\n", receiptCount)
	for _, total := range sums.ListTotals(d.manifest) {
		sum := decimal.RequireFromString(total.Quantity)
		text := sum.Shift(-milligramsPerTonneExponent).String() + " t"
		if !d.manifest.IsMetal(total.Kind) {
			text = d.manifest.FormatSum(total.Kind, sum.BigInt())
		}
		fmt.Fprintf(output, "%s: %s\n", escapeText(total.Kind), text)
	}
	return nil
}
