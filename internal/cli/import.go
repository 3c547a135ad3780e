package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/importer"
	"github.com/tevora-clearing/tessera/internal/clients/spreadsheet"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// maxPreviewRows bounds the table of --dry-run. With --json, it prints every row.
const maxPreviewRows = 20

func init() { registerCommand(newImportCommand) }

type importCommand struct {
	*environment
	ledger, decimal string
	dryRun          bool
	skipComparison  bool
	timeout         time.Duration
	options         importer.Options
}

func newImportCommand(env *environment) *cobra.Command {
	c := &importCommand{environment: env}
	command := &cobra.Command{
		Use:   "import FILE --ledger L",
		Short: "Issue a receipt for each warrant in a CSV file",
		Long: "Issue a receipt for each warrant in a CSV file, or in standard input if FILE is -.\n" +
			"The columns warrant, commodity, grade, quantity, unit and owner are required; others become attributes.\n" +
			"Nothing is issued unless every row is valid. Warrant numbers that the ledger has issued are skipped,\n" +
			"so an interrupted import can be run again.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return c.importFile(command.Context(), arguments[0])
		},
	}
	flags := command.Flags()
	flags.StringVar(&c.ledger, "ledger", "", "the issuing ledger, whose operator key the profile must have")
	flags.StringVar(&c.decimal, "decimal", "", "the decimal mark, point or comma, if the quantities do not determine it")
	flags.StringVar(&c.options.Encoding, "encoding", "utf-8", "the encoding of a file without a byte-order mark")
	flags.BoolVar(&c.options.RoundDown, "round-down", false, "round quantities down to whole milligrams")
	flags.BoolVar(&c.options.LiteralNumbers, "literal-numbers", false, "accept warrant numbers that look like formatted numbers or dates, or like issued ones in a wrong encoding")
	flags.BoolVar(&c.options.Indivisible, "indivisible", false, "issue lots that cannot be split or merged, and keep their warrant numbers")
	flags.BoolVar(&c.skipComparison, "skip-comparison", false, "do not compare already issued rows with the issued warrants")
	flags.BoolVar(&c.dryRun, "dry-run", false, "check the file and print its warrants, but issue nothing")
	flags.DurationVar(&c.timeout, "timeout", defaultOrderTimeout, "how long to wait for each batch of warrants")
	markFlagsRequired(command, "ledger")
	return command
}

func (c *importCommand) importFile(ctx context.Context, path string) error {
	mark, isValid := spreadsheet.ParseDecimalMark(c.decimal)
	if !isValid {
		return newUsageError("--decimal is %q, expected point or comma", c.decimal)
	}
	if c.timeout <= 0 {
		return newUsageError("--timeout is %v, expected a positive duration", c.timeout)
	}
	s, err := c.openSession()
	if err != nil {
		return err
	}
	defer s.Close()
	ledger, err := s.parseLedger(c.ledger)
	if err != nil {
		return err
	}
	c.options.DecimalMark, c.options.ResolveOwner = mark, s.parseOwner
	c.options.Manifest = s.client.RefreshManifest(ctx)
	c.options.ListOwnerNames = s.wallet.ListOwnerNames
	file, err := c.parseFile(path)
	if err == nil && !c.options.LiteralNumbers {
		err = c.checkNumbers(ctx, s, ledger, file.Warrants)
	}
	if err != nil {
		return fmt.Errorf("nothing was issued: %w", err)
	}
	if file.RoundedCount > 0 {
		c.printProgress("Quantities rounded down by less than 1 mg each: %d", file.RoundedCount)
	}
	totals := importer.ComputeTotals(c.options.Manifest, file.Warrants)
	if c.dryRun {
		return c.printWarrants(file.Warrants, totals)
	}
	result, err := c.issueWarrants(ctx, s, ledger, file.Warrants)
	if err != nil {
		c.writeTotals(c.stderr, totals)
		return err
	}
	return c.printResult(importResult{result, totals}, func(output io.Writer) {
		fmt.Fprintf(output, "Issued: %d\nAlready issued, and left unchanged: %d\n", result.Issued, result.AlreadyIssued)
		c.writeTotals(output, totals)
	})
}

// checkNumbers gives each part of warrants the timeout of a batch.
func (c *importCommand) checkNumbers(ctx context.Context, s *session, ledger label.LedgerID, warrants []message.Warrant) error {
	listedNumbers := client.WarrantList{}
	for index := range warrants {
		listedNumbers.Add(warrants[index].Number)
	}
	for part := range slices.Chunk(warrants, message.MaxWarrants) {
		partContext, cancel := context.WithTimeout(ctx, c.timeout)
		err := s.wallet.CheckWarrantNumbers(partContext, ledger, part, listedNumbers)
		cancel()
		if err != nil {
			return err
		}
	}
	return nil
}

type importResult struct {
	importer.Result
	Totals []importer.Total `json:"totals"`
}

func (c *importCommand) issueWarrants(ctx context.Context, s *session, ledger label.LedgerID, warrants []message.Warrant) (importer.Result, error) {
	addProgress, endProgress := c.startProgressBar("Issuing", len(warrants))
	result, err := importer.IssueWarrants(ctx, warrants, func(ctx context.Context, batch []message.Warrant) (client.Outcome, error) {
		ctx, cancel := context.WithTimeout(ctx, c.timeout)
		defer cancel()
		return s.wallet.IssueWarrants(ctx, ledger, batch)
	}, addProgress)
	endProgress()
	if err != nil {
		return result, addOutcomeExitCode(fmt.Errorf("stopped after %d of %d warrants; run the same command to continue: %w",
			result.Issued+result.AlreadyIssued, len(warrants), err))
	}
	if c.skipComparison {
		return result, nil
	}
	err = importer.CompareWarrants(ctx, c.options.Manifest, result.Skipped, issuerArchive{s.client, ledger, c.timeout})
	if errors.Is(err, importer.ErrUncompared) {
		err = fmt.Errorf("%w\n--skip-comparison matches rows by warrant number only", err)
	}
	if err != nil {
		return result, fmt.Errorf("%d new warrants were issued, but %w", result.Issued, err)
	}
	return result, nil
}

// issuerArchive implements importer.Archive.
type issuerArchive struct {
	client  *client.Client
	ledger  label.LedgerID
	timeout time.Duration
}

func (a issuerArchive) FindDigests(ctx context.Context, number string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, a.timeout)
	defer cancel()
	return a.client.QueryMatching(ctx, a.ledger, api.QueryIssuance, []byte(number))
}

func (a issuerArchive) FindEvent(ctx context.Context, number string) (message.Event, error) {
	ctx, cancel := context.WithTimeout(ctx, a.timeout)
	defer cancel()
	event, err := a.client.FindWarrant(ctx, a.ledger, number)
	return event.Details, err
}

func (c *importCommand) parseFile(path string) (*importer.File, error) {
	if path == "-" {
		return importer.Parse(c.stdin, c.options)
	}
	input, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	c.printProgress("Checking %s", escapeText(path))
	file, err := importer.Parse(input, c.options)
	return file, errors.Join(err, input.Close())
}

func (c *importCommand) writeTotals(output io.Writer, totals []importer.Total) {
	var cells [][]string
	for _, total := range totals {
		cells = append(cells, []string{total.Kind, fmt.Sprint(total.WarrantCount), c.options.Manifest.FormatSum(total.Kind, total.Quantity.BigInt())})
	}
	fmt.Fprintln(output, "\nTotals of the file:")
	writeTable(output, []string{"KIND", "WARRANTS", "QUANTITY"}, cells)
}

// addOutcomeExitCode gives an error of importer.CheckOutcome the exit code of its outcome.
func addOutcomeExitCode(err error) error {
	switch {
	case errors.Is(err, importer.ErrPending):
		return &exitError{code: exitPending, err: err}
	case errors.Is(err, importer.ErrRefused):
		return &exitError{code: exitRefused, err: err}
	default:
		return err
	}
}

func (c *importCommand) printWarrants(warrants []message.Warrant, totals []importer.Total) error {
	type warrantRow struct {
		message.WarrantDetails
		Kind     string            `json:"kind"`
		Quantity uint64            `json:"quantity,string"`
		Amount   string            `json:"amount,omitempty"`
		Owner    receipt.PublicKey `json:"owner"`
	}
	rows := make([]warrantRow, len(warrants))
	for index, warrant := range warrants {
		rows[index] = warrantRow{warrant.Details(), warrant.Kind, warrant.Quantity, c.options.Manifest.GetAmount(warrant.Kind, warrant.Quantity), warrant.Owner}
	}
	return c.printResult(map[string]any{"warrants": rows, "totals": totals}, func(output io.Writer) {
		var cells [][]string
		for _, row := range rows[:min(len(rows), maxPreviewRows)] {
			cells = append(cells, []string{row.Number, row.Kind, c.options.Manifest.FormatQuantity(row.Kind, row.Quantity), row.Owner.Address().String()})
		}
		writeTable(output, []string{"WARRANT", "KIND", "QUANTITY", "OWNER"}, cells)
		c.writeTotals(output, totals)
		fmt.Fprintf(output, "\nValid warrants: %d (%d shown). Nothing was issued.\n", len(rows), len(cells))
	})
}
