package cli

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"math"
	"math/big"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/clients/termsform"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func init() { registerCommand(newStockCommand) }

// statementFlags are those that holdings and stock share.
type statementFlags struct {
	command              *cobra.Command
	timeText, formatText string
}

func addStatementFlags(command *cobra.Command) *statementFlags {
	flags := &statementFlags{command: command}
	command.Flags().StringVar(&flags.timeText, "as-of", "", "past time in RFC 3339, such as 2027-03-31T23:59:59Z (default: now)")
	command.Flags().StringVar(&flags.formatText, "format", "table", "table or csv")
	return flags
}

func (f *statementFlags) isCSV() bool { return f.formatText == "csv" }

// parseTime also checks the format. It returns the zero time for the present.
func (f *statementFlags) parseTime(env *environment) (time.Time, error) {
	switch {
	case f.formatText != "table" && !f.isCSV():
		return time.Time{}, newUsageError("--format is %q, expected table or csv", f.formatText)
	case f.isCSV() && env.jsonOutput:
		return time.Time{}, newUsageError("--format csv and --json exclude each other")
	case !f.command.Flags().Changed("as-of"):
		return time.Time{}, nil
	}
	asOf, err := termsform.ParseStatementTime(f.timeText)
	if err != nil {
		return asOf, newUsageError("--as-of: %v", err)
	}
	return asOf, nil
}

// reportStatementScope follows the output. It fails if a ledger's part is missing.
func (s *session) reportStatementScope(scope display.StatementScope) error {
	manifest := s.client.Manifest()
	for _, ledger := range slices.Sorted(maps.Keys(scope.EarlierTimes)) {
		fmt.Fprintf(s.env.stderr, "The clock of %s was behind another, so its part ends at %s.\n", manifest.DescribeLedger(ledger), scope.EarlierTimes[ledger].Format(time.RFC3339Nano))
	}
	if !scope.Retired.IsEmpty() {
		fmt.Fprintln(s.env.stderr, display.DescribeRetiredHoldings(manifest, scope.Retired))
	}
	if len(scope.Missing) == 0 {
		return nil
	}
	var causes []string
	for _, missing := range scope.Missing {
		causes = append(causes, fmt.Sprintf("%s is missing (%s): %s", manifest.DescribeLedger(missing.Ledger), missing.Reason, missing.Message))
	}
	return fmt.Errorf("the statement is incomplete: %s", strings.Join(causes, "; "))
}

func formatDecimalSum(manifest *proof.Manifest, kind, digits string) string {
	var sum big.Int
	sum.SetString(digits, 10)
	return manifest.FormatSum(kind, &sum)
}

func (s *session) printHoldingsStatement(ctx context.Context, flags *statementFlags, owner client.Owner, ledgers label.Set, asOf time.Time) error {
	reader, err := s.client.OpenHoldingsStatement(ctx, owner, ledgers, asOf)
	if err != nil {
		return err
	}
	timeout, _ := flags.command.Flags().GetDuration("timeout") // The reader of the output may be slow, so each page has its own timeout.
	stream, output := display.NewHoldingsStream(flags.command.Root().Context(), s.client, reader, ledgers, timeout), bufio.NewWriter(s.env.stdout)
	switch {
	case flags.isCSV():
		err = stream.WriteCSV(output)
	case s.env.jsonOutput:
		err = stream.WriteJSON(output, math.MaxInt)
	default:
		s.writeHoldingsStatement(output, stream)
	}
	if err := cmp.Or(err, output.Flush()); err != nil {
		return err
	}
	return s.reportStatementScope(stream.GetSummary().StatementScope)
}

func writeStatementTime(output io.Writer, asOf time.Time) {
	fmt.Fprintf(output, "As of %s\n\n", asOf.Format(time.RFC3339Nano))
}

// writeHoldingsStatement joins the parts into tables of at least listChunkSize rows.
func (s *session) writeHoldingsStatement(output io.Writer, stream *display.HoldingsStream) {
	var rows [][]string
	var terms []*receipt.Terms
	d := s.newDescriber()
	writeRows := func() {
		if len(rows) > 0 {
			d.writeTableWithTerms(output, []string{"RECEIPT", "KIND", "QUANTITY", "OWNER", "CONTROLLER", "STATUS"}, rows, terms)
			fmt.Fprintln(output)
		}
		rows, terms = nil, nil
	}
	writeStatementTime(output, stream.GetSummary().AsOf)
	for holdings, receipts := range stream.IterateParts {
		d.manifest = s.client.Manifest()
		for index, listed := range receipts {
			owner, isNamed := d.keyNames[listed.Owner]
			if !isNamed {
				owner = listed.OwnerAddress
			}
			terms = append(terms, holdings[index].State.Terms)
			rows = append(rows, []string{
				listed.ID.String(), listed.Kind, d.manifest.FormatQuantity(listed.Kind, listed.Quantity), owner, d.manifest.DescribeLedger(listed.Controller), listed.Status,
			})
		}
		if len(rows) >= listChunkSize {
			writeRows()
		}
	}
	writeRows()
	summary := stream.GetSummary()
	fmt.Fprintf(output, "Receipts: %d\n", summary.ReceiptCount)
	for _, total := range summary.Totals {
		fmt.Fprintf(output, "%s: %s\n", escapeText(total.Kind), formatDecimalSum(d.manifest, total.Kind, total.Quantity))
	}
}

func writeStock(output io.Writer, manifest *proof.Manifest, stock *display.Stock) {
	var rows [][]string
	for _, row := range stock.Rows {
		cells := []string{manifest.DescribeLedger(row.Issuer), row.Kind}
		for _, digits := range []string{row.Quantity, row.Locked, row.Frozen} {
			cells = append(cells, formatDecimalSum(manifest, row.Kind, digits))
		}
		rows = append(rows, cells)
	}
	writeStatementTime(output, stock.AsOf)
	writeTable(output, []string{"ISSUER", "KIND", "QUANTITY", "LOCKED", "FROZEN"}, rows)
}

func newStockCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "stock",
		Short: "List what each issuer has outstanding, now or at a past time",
		Long: "Lists, per issuer and kind, the quantity issued less redeemed, and how much of it is locked or frozen.\n" +
			"It needs an auditor certificate, and exits with 1 if a ledger's part is missing.",
		Args: cobra.NoArgs,
	}
	flags := addStatementFlags(command)
	return env.setSessionAction(command, defaultListTimeout, func(ctx context.Context, s *session, _ []string) error {
		asOf, err := flags.parseTime(env)
		if err != nil {
			return err
		}
		result, err := s.client.GetStock(ctx, asOf)
		if err != nil {
			return err
		}
		manifest := s.client.Manifest()
		stock := display.NewStock(manifest, result)
		if flags.isCSV() {
			err = stock.WriteCSV(env.stdout, manifest)
		} else {
			err = env.printResult(stock, func(output io.Writer) { writeStock(output, manifest, &stock) })
		}
		return cmp.Or(err, s.reportStatementScope(stock.StatementScope))
	})
}
