package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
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
		var receipts []display.Receipt
		if env.jsonOutput {
			receipts = display.NewReceipts(views)
		}
		err = env.printResult(map[string]any{"receipts": receipts, "unavailable_ledgers": unavailable}, func(output io.Writer) {
			s.newDescriber().writeReceiptTable(output, views)
			writeKindTotals(output, views)
		})
		return cmp.Or(err, s.checkCompleteness(unavailable))
	})
}

func writeKindTotals(output io.Writer, views []message.ReceiptView) {
	const milligramsPerTonneExponent = 9
	totals := map[string]decimal.Decimal{}
	for index := range views {
		state := &views[index].State
		totals[state.Kind] = totals[state.Kind].Add(decimal.NewFromUint64(state.Backing.Total()))
	}
	fmt.Fprintf(output, "\nReceipts: %d\n", len(views))
	for _, kind := range slices.Sorted(maps.Keys(totals)) {
		fmt.Fprintf(output, "%s: %v t\n", escapeText(kind), totals[kind].Shift(-milligramsPerTonneExponent))
	}
}
