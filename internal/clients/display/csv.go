package display

import (
	"encoding/csv"
	"errors"
	"io"
	"strconv"
	"strings"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// EscapeCell prefixes an apostrophe to text that a spreadsheet would take for a formula or a number.
func EscapeCell(text string) string {
	_, err := strconv.ParseFloat(text, 64)
	if !errors.Is(err, strconv.ErrSyntax) || strings.IndexAny(strings.TrimSpace(text), "=+-@") == 0 {
		return "'" + text
	}
	return text
}

func formatLedgerCells(manifest *proof.Manifest, ledger label.LedgerID) (number, operator string) {
	return strconv.Itoa(int(ledger)), EscapeCell(manifest.Ledgers[ledger].Operator)
}

// describeUnit names what the quantities of kind, a result of GetBalanceKind, count: "mg" or "0.01 USD".
func describeUnit(manifest *proof.Manifest, kind string) string {
	if manifest.GetAmount(kind, 1) == "" && !manifest.IsMetal(kind) {
		return "unknown"
	}
	return strings.TrimPrefix(manifest.FormatQuantity(kind, 1), "1 ")
}

func (r *StatementReceipt) listCells(manifest *proof.Manifest) []string {
	var holder, purpose, reference, warrant string
	if r.Lock != nil {
		holder, purpose = r.Lock.HolderAddress.String(), r.Lock.Purpose
	}
	if r.Freeze != nil {
		reference = EscapeCell(r.Freeze.Reference)
	}
	if r.Warrant != nil {
		warrant = EscapeCell(r.Warrant.Number)
	}
	controller, operator := formatLedgerCells(manifest, r.Controller)
	return []string{
		EscapeCell(r.ID.String()), strconv.FormatUint(r.Version, 10), EscapeCell(r.Kind), strconv.FormatUint(r.Quantity, 10),
		describeUnit(manifest, r.Kind), r.Amount, r.OwnerAddress, r.Status, holder, purpose, reference, warrant, controller, operator, "",
	}
}

// WriteCSV writes one row for each receipt. It adds one for each missing ledger, so that a saved file shows that it is incomplete.
func (s *HoldingsStream) WriteCSV(output io.Writer) error {
	writer := csv.NewWriter(output)
	header := strings.Split("id,version,kind,quantity,unit,amount,owner_address,status,lock_holder,lock_purpose,freeze_reference,warrant,controller,operator,missing", ",")
	_ = writer.Write(header) // Error reports a failure.
	for _, receipts := range s.IterateParts {
		for index := range receipts {
			if err := writer.Write(receipts[index].listCells(s.client.Manifest())); err != nil {
				return err
			}
		}
	}
	for _, missing := range s.reader.GetScope().Missing {
		controller, operator := formatLedgerCells(s.client.Manifest(), missing.Ledger)
		_ = writer.Write(append(make([]string, len(header)-3), controller, operator, string(missing.Reason)))
	}
	writer.Flush()
	return writer.Error()
}

// WriteCSV is like that of HoldingsStream.
func (s *Stock) WriteCSV(output io.Writer, manifest *proof.Manifest) error {
	rows := [][]string{{"issuer", "kind", "quantity", "locked", "frozen", "unit", "amount", "operator", "missing"}}
	for _, row := range s.Rows {
		issuer, operator := formatLedgerCells(manifest, row.Issuer)
		rows = append(rows, []string{issuer, EscapeCell(row.Kind), row.Quantity, row.Locked, row.Frozen, describeUnit(manifest, row.Kind), row.Amount, operator, ""})
	}
	for _, missing := range s.Missing {
		issuer, operator := formatLedgerCells(manifest, missing.Ledger)
		rows = append(rows, []string{issuer, "", "", "", "", "", "", operator, string(missing.Reason)})
	}
	return csv.NewWriter(output).WriteAll(rows)
}
