package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/clients/incident"
	"github.com/tevora-clearing/tessera/internal/clients/termsform"
	"github.com/tevora-clearing/tessera/internal/common/quote"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// defaultScanTimeout is for commands that read every receipt of the network.
const defaultScanTimeout = 10 * time.Minute

func init() { registerCommand(newExposureCommand) }

var exposureHeadings = []struct {
	class incident.Class
	text  string
}{
	{incident.ClassEndorsable, "Can be endorsed clean now"},
	{incident.ClassUnconfirmed, "Can be endorsed clean only if the issuers confirm them"},
	{incident.ClassControlled, "Cannot be endorsed clean: the ledger controls them"},
	{incident.ClassIssued, "Cannot be endorsed clean: the ledger issued them"},
}

func newExposureCommand(env *environment) *cobra.Command {
	command := &cobra.Command{Use: "exposure LEDGER", Short: "List the live receipts whose labels name a ledger", Args: cobra.ExactArgs(1)}
	isCSV := command.Flags().Bool("csv", false, "write the receipts as CSV")
	isTotalsOnly := command.Flags().Bool("totals", false, "write only the totals")
	controllers := command.Flags().StringSlice("controller", nil, "scan only these `LEDGERS`, such as the one that an operator's certificate covers")
	command.MarkFlagsMutuallyExclusive("csv", "totals")
	return env.setSessionAction(command, defaultScanTimeout, func(ctx context.Context, s *session, arguments []string) error {
		if *isCSV && env.jsonOutput {
			return newUsageError("--csv and --json exclude each other")
		}
		var ledgers []label.LedgerID
		for _, name := range slices.Concat(arguments, *controllers) {
			ledger, err := s.parseLedger(name)
			if err != nil {
				return err
			}
			ledgers = append(ledgers, ledger)
		}
		exposure, manifest := incident.MeasureExposure(ctx, s.client, ledgers[0], ledgers[1:]...), s.client.Manifest()
		if err := exposure.CheckAccess(); err != nil {
			return err
		}
		receiptCount := len(exposure.Receipts)
		if *isTotalsOnly {
			exposure.Receipts = exposure.Receipts[:0]
		}
		var err error
		output := bufio.NewWriter(env.stdout)
		switch {
		case env.jsonOutput:
			err = writeExposureJSON(output, &exposure)
		case *isCSV:
			err = writeExposureCSV(output, manifest, exposure.Receipts)
		default:
			fmt.Fprintf(output, "Live receipts whose labels name %s: %d\n", manifest.DescribeLedger(exposure.Ledger), receiptCount)
			err = writeExposureTables(output, manifest, &exposure)
		}
		return errors.Join(cmp.Or(err, output.Flush()), s.reportFailures(exposure.Failures))
	})
}

func writeExposureJSON(output io.Writer, exposure *incident.Exposure) error {
	fields := map[string]any{
		"ledger": exposure.Ledger, "totals_by_kind": exposure.TotalsByKind, "totals_by_owner": exposure.TotalsByOwner, "failures": exposure.Failures,
	}
	return writeReceiptsJSON(output, newSinglePart(exposure.Receipts),
		func(chunk []incident.ExposedReceipt) []incident.ExposedReceipt { return chunk }, func() map[string]any { return fields })
}

func writeExposureTables(output io.Writer, manifest *proof.Manifest, exposure *incident.Exposure) error {
	totals, receipts := map[incident.Class][][]string{}, map[incident.Class][]*incident.ExposedReceipt{}
	for _, total := range slices.Concat(exposure.TotalsByKind, exposure.TotalsByOwner) {
		owner := "all"
		if total.Owner != nil {
			owner = total.Owner.Address().String()
		}
		totals[total.Class] = append(totals[total.Class], []string{total.Kind, owner, strconv.Itoa(total.ReceiptCount), manifest.FormatSum(total.Kind, &total.Quantity.Int)})
	}
	for index := range exposure.Receipts {
		exposed := &exposure.Receipts[index]
		receipts[exposed.Class] = append(receipts[exposed.Class], exposed)
	}
	formatTable := func(text *bytes.Buffer, chunk []*incident.ExposedReceipt) error {
		rows := make([][]string, len(chunk))
		for index, exposed := range chunk {
			rows[index] = []string{
				exposed.ID.String(), exposed.Kind, manifest.FormatQuantity(exposed.Kind, exposed.Quantity), manifest.DescribeLedger(exposed.Controller),
				strings.Join(append([]string{exposed.Status}, describeExposedTerms(exposed)...), "; "),
			}
		}
		fmt.Fprintln(text)
		writeTable(text, []string{"RECEIPT", "KIND", "QUANTITY", "CONTROLLER", "STATUS"}, rows)
		return nil
	}
	for _, heading := range exposureHeadings {
		if rows := totals[heading.class]; len(rows) > 0 {
			fmt.Fprintf(output, "\n%s\n", heading.text)
			writeTable(output, []string{"KIND", "OWNER", "RECEIPTS", "QUANTITY"}, rows)
		}
		if err := writeChunks(output, receipts[heading.class], "", formatTable); err != nil {
			return err
		}
	}
	return nil
}

func writeExposureCSV(output io.Writer, manifest *proof.Manifest, receipts []incident.ExposedReceipt) error {
	fmt.Fprintln(output, "id,class,kind,quantity_mg,owner,controller,operator,status,owner_address,lock_holder,lock_purpose,freeze_reference,warrant,amount")
	return writeChunks(output, receipts, "", func(text *bytes.Buffer, chunk []incident.ExposedReceipt) error {
		rows := make([][]string, len(chunk))
		for index, exposed := range chunk {
			milligrams := strconv.FormatUint(exposed.Quantity, 10)
			if !manifest.IsMetal(exposed.Kind) { // A sum of that column must not add cash to metal.
				milligrams = ""
			}
			rows[index] = []string{
				display.EscapeCell(exposed.ID.String()), string(exposed.Class), display.EscapeCell(exposed.Kind), milligrams,
				display.EscapeCell(exposed.Owner.String()), strconv.Itoa(int(exposed.Controller)), display.EscapeCell(manifest.Ledgers[exposed.Controller].Operator), exposed.Status,
				exposed.OwnerAddress.String(),
			}
			rows[index] = append(append(rows[index], listTermsCells(&exposed)...), exposed.Amount)
		}
		return csv.NewWriter(text).WriteAll(rows)
	})
}

func describeExposedTerms(exposed *incident.ExposedReceipt) []string {
	phrases := exposed.Describe(termsform.FormatAddress)
	if exposed.Warrant != nil {
		phrases = append(phrases, "warrant "+quote.FormatText(exposed.Warrant.Number))
	}
	return phrases
}

func listTermsCells(exposed *incident.ExposedReceipt) []string {
	var holder, purpose, reference, warrant string
	if exposed.Lock != nil {
		holder, purpose = exposed.Lock.HolderAddress.String(), exposed.Lock.Purpose
	}
	if exposed.Freeze != nil {
		reference = display.EscapeCell(exposed.Freeze.Reference)
	}
	if exposed.Warrant != nil {
		warrant = display.EscapeCell(exposed.Warrant.Number)
	}
	return []string{holder, purpose, reference, warrant}
}
