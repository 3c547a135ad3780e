package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"runtime"
	"slices"

	"github.com/shopspring/decimal"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/internal/display"
	"github.com/tevora-clearing/tessera/internal/wallet"
	"github.com/tevora-clearing/tessera/label"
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
			err = writeHoldingsJSON(output, views, unavailable)
		} else {
			err = s.newDescriber().writeHoldings(output, views)
		}
		return cmp.Or(err, output.Flush(), s.checkCompleteness(unavailable))
	})
}

// writeChunks formats a long list on all cores, and writes its chunks in order,
// with separator between them.
func writeChunks[T any](output io.Writer, items []T, separator string, format func(chunk []T) ([]byte, error)) error {
	const chunkSize = 8192
	prefix := ""
	for chunks := range slices.Chunk(slices.Collect(slices.Chunk(items, chunkSize)), runtime.GOMAXPROCS(0)) {
		var group errgroup.Group
		texts := make([][]byte, len(chunks))
		for index, chunk := range chunks {
			group.Go(func() (err error) {
				texts[index], err = format(chunk)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		for _, text := range texts {
			fmt.Fprint(output, prefix)
			if _, err := output.Write(text); err != nil {
				return err
			}
			prefix = separator
		}
	}
	return nil
}

func writeHoldingsJSON(output io.Writer, views []*message.ReceiptView, unavailable label.Set) error {
	ledgers, err := json.Marshal(unavailable)
	if err != nil {
		return err
	}
	fmt.Fprintf(output, `{"unavailable_ledgers":%s,"receipts":[`, ledgers)
	err = writeChunks(output, views, ",\n", func(chunk []*message.ReceiptView) ([]byte, error) {
		array, err := json.Marshal(display.NewReceipts(chunk))
		return bytes.Trim(array, "[]"), err
	})
	fmt.Fprintln(output, "]}")
	return err
}

func (d *describer) writeHoldings(output io.Writer, views []*message.ReceiptView) error {
	err := writeChunks(output, views, "\n", func(chunk []*message.ReceiptView) ([]byte, error) {
		var table bytes.Buffer
		d.writeReceiptTable(&table, chunk)
		return table.Bytes(), nil
	})
	writeKindTotals(output, views)
	return err
}

func writeKindTotals(output io.Writer, views []*message.ReceiptView) {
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
