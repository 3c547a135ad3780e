package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"math/big"
	"slices"

	"github.com/shopspring/decimal"
	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/internal/display"
	"github.com/tevora-clearing/tessera/internal/wallet"
	"github.com/tevora-clearing/tessera/message"
)

func init() { registerCommand(newHoldingsCommand) }

func newHoldingsCommand(env *environment) *cobra.Command {
	var ledger wallet.LedgerName
	command := &cobra.Command{Use: "holdings", Short: "List an owner's live receipts", Args: cobra.NoArgs}
	ownerName := command.Flags().String("owner", "", "owner, by key name or public key")
	addLedgerNameFlag(command, &ledger, "ledger", "ledger to list (default: all)")
	markFlagsRequired(command, "owner")
	return env.setSessionAction(command, defaultListTimeout, func(ctx context.Context, s *session, _ []string) error {
		owner, ledgers, err := s.wallet.ParseScope(*ownerName, ledger)
		if err != nil {
			return err
		}
		views, unavailable, err := s.client.ListHoldings(ctx, owner, ledgers)
		if err != nil {
			return err
		}
		output := bufio.NewWriter(env.stdout)
		if env.jsonOutput {
			err = writeReceiptsJSON(output, map[string]any{"unavailable_ledgers": unavailable}, views, display.NewReceipts)
		} else {
			err = s.newDescriber().writeHoldings(output, views)
		}
		return cmp.Or(err, output.Flush(), s.checkCompleteness(unavailable))
	})
}

func (d *describer) writeHoldings(output io.Writer, views []*message.ReceiptView) error {
	err := writeChunks(output, views, "\n", func(text *bytes.Buffer, chunk []*message.ReceiptView) error {
		d.writeReceiptTable(text, chunk)
		return nil
	})
	writeKindTotals(output, views)
	return err
}

func writeKindTotals(output io.Writer, views []*message.ReceiptView) {
	const milligramsPerTonneExponent = 9
	totals := map[string]*big.Int{}
	var quantity big.Int
	for _, view := range views {
		total := totals[view.State.Kind]
		if total == nil {
			total = new(big.Int)
			totals[view.State.Kind] = total
		}
		total.Add(total, quantity.SetUint64(view.State.Backing.Total()))
	}
	fmt.Fprintf(output, "\nReceipts: %d\n", len(views))
	for _, kind := range slices.Sorted(maps.Keys(totals)) {
		fmt.Fprintf(output, "%s: %v t\n", escapeText(kind), decimal.NewFromBigInt(totals[kind], -milligramsPerTonneExponent))
	}
}
