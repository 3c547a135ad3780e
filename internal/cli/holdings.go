package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/big"
	"slices"
	"sync"

	"github.com/shopspring/decimal"
	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/message"
)

func init() { registerCommand(newHoldingsCommand) }

func newHoldingsCommand(env *environment) *cobra.Command {
	var ledger wallet.LedgerName
	command := &cobra.Command{Use: "holdings", Short: "List an owner's live receipts, or those locked to a holder", Args: cobra.NoArgs}
	ownerName := command.Flags().String("owner", "", "owner, by address or by the name of a key or contact")
	addLedgerNameFlag(command, &ledger, "ledger", "ledger to list (default: all; an operator's own if the profile lacks the owner's key)")
	holderName := command.Flags().String("holder", "", "instead of an owner's receipts, list those that are locked to this holder")
	command.MarkFlagsOneRequired("owner", "holder")
	command.MarkFlagsMutuallyExclusive("owner", "holder")
	return env.setSessionAction(command, defaultListTimeout, func(ctx context.Context, s *session, _ []string) error {
		owner, ledgers, err := s.wallet.ParseScope(ctx, cmp.Or(*ownerName, *holderName), ledger)
		if err != nil {
			return err
		}
		owner.AsHolder = *holderName != ""
		views, unavailable, err := s.client.ListHoldings(ctx, owner, ledgers)
		fields := map[string]any{"ledgers": ledgers, "unavailable_ledgers": unavailable}
		if ledger == "" && ledgers.Len() < s.client.Keyring().RemainingLedgers().Len() {
			env.printProgress("Only %s is listed: other ledgers need the owner's key or an auditor certificate.", display.DescribeLedgers(s.client.Manifest(), ledgers))
		}
		if retired := s.client.Keyring().RetiredLedgers(); !retired.IsEmpty() {
			fields["retired_ledgers"] = retired
			fmt.Fprintln(env.stderr, display.DescribeRetiredHoldings(s.client.Manifest(), retired))
		}
		if errors.Is(err, client.ErrTaintUnverified) {
			fields["taint_unverified"] = true
			env.printProgress("Warning: %v", err)
		} else if err != nil {
			return err
		} else if display.HasUnverifiedTaint(views) {
			fields["taint_unverified"] = true
			fmt.Fprintln(env.stderr, display.TaintUnverifiedNotice)
		}
		output := bufio.NewWriter(env.stdout)
		if env.jsonOutput {
			err = writeReceiptsJSON(output, fields, views, display.NewReceipts)
		} else {
			err = s.newDescriber().writeHoldings(output, views)
		}
		return cmp.Or(err, output.Flush(), s.checkCompleteness(unavailable))
	})
}

func (d *describer) writeHoldings(output io.Writer, views []*message.ReceiptView) error {
	const milligramsPerTonneExponent = 9
	totals := kindTotals{quantities: map[string]*big.Int{}}
	err := writeChunks(output, views, "\n", func(text *bytes.Buffer, chunk []*message.ReceiptView) error {
		d.writeReceiptTable(text, chunk)
		totals.addViews(chunk) // They are in the CPU's cache now.
		return nil
	})
	fmt.Fprintf(output, "\nReceipts: %d\n", len(views))
	for _, kind := range slices.Sorted(maps.Keys(totals.quantities)) {
		fmt.Fprintf(output, "%s: %v t\n", escapeText(kind), decimal.NewFromBigInt(totals.quantities[kind], -milligramsPerTonneExponent))
	}
	return err
}

// kindTotals sums milligrams by kind. addViews is safe for concurrent use.
type kindTotals struct {
	mutex      sync.Mutex
	quantities map[string]*big.Int
}

func (t *kindTotals) addViews(views []*message.ReceiptView) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var quantity big.Int
	for _, view := range views {
		total := t.quantities[view.State.Kind]
		if total == nil {
			total = new(big.Int)
			t.quantities[view.State.Kind] = total
		}
		total.Add(total, quantity.SetUint64(view.State.Backing.Total()))
	}
}
