package tradefile

import (
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/tevora-clearing/tessera/internal/clients/spreadsheet"
)

// notePrefix marks the columns that are ignored. Any other unknown name may be a misspelled field.
const notePrefix = "note"

var (
	// columns are the fields of the JSON form, except that receipts also stands for receipt.
	columns = strings.Fields("id op receipts from_owner to_owner from_ledger to_ledger quantities trust ledger owner kind quantity warrant " +
		"expected_version deadline reference fast confirmed allow_tainted by_issuer indivisible holder purpose expires pay_kind pay_amount")
	schema     = spreadsheet.Schema{Required: []string{"id", "op"}, ErrEncoding: errEncoding, IsTruncatable: isTruncatable, IsDataRow: isDataRow}
	fieldNamer = strings.NewReplacer(" ", "_", "-", "_")
	// inputPattern finds a receipt ID, or the name of a trade's output.
	inputPattern = regexp.MustCompile(`\b[[:xdigit:]]{32}\b|\S#\d`)
)

// isTruncatable is also true for an empty cell, whose field would be omitted.
func isTruncatable(column, cell string) bool {
	name := fieldNamer.Replace(column)
	isKeyword := cell != "" && (name == "op" || isBooleanField(name))
	return !isKeyword && !strings.HasPrefix(name, notePrefix)
}

func isDataRow(getCell func(column string) string) bool {
	number, unit := splitQuantity(getCell("quantity"))
	hasOperand := inputPattern.MatchString(getCell("receipts")) || unit != "" && spreadsheet.IsNumber(number)
	// An operand alone may be part of a title, or one line of a cell that lists receipts.
	op := strings.ToLower(getCell("op"))
	return operationDecoders[op] != nil || hasOperand && getCell("id")+op != "" && !strings.ContainsFunc(op, unicode.IsDigit)
}

// field is a cell that is neither empty nor ignored.
type field struct{ name, cell string }

// rowConverter converts the rows of one file to their JSON form.
type rowConverter struct {
	table             *spreadsheet.Table
	convention        spreadsheet.NumberConvention
	hasLiteralNumbers bool
}

func (o Options) listRows(text string) (sources []source, _ error) {
	table, err := spreadsheet.FindTable(text, &schema)
	if err != nil {
		return nil, fmt.Errorf("it does not start with a JSON object, and %w", err)
	}
	var names []string
	for _, column := range table.Names {
		name := fieldNamer.Replace(column)
		if strings.HasPrefix(name, notePrefix) {
			name = ""
		}
		if name != "" && (!slices.Contains(columns, name) || slices.Contains(names, name)) {
			return nil, fmt.Errorf("column %.64q is unknown or repeated, expected a name that starts with %q or one of %s", column, notePrefix, strings.Join(columns, ", "))
		}
		names = append(names, name)
	}
	converter := rowConverter{table, spreadsheet.NewNumberConvention(o.DecimalMark, "decimal="), o.LiteralNumbers}
	errorCount := 0
	for row, rowError := range table.IterateRows {
		if rowError != nil {
			sources = append(sources, source{row.Number, func() ([]byte, error) { return nil, rowError }})
			errorCount++
		} else {
			op, fields := strings.ToLower(row.Cells[slices.Index(names, "op")]), converter.collectFields(names, row)
			sources = append(sources, source{row.Number, func() ([]byte, error) { return converter.convertRow(names, op, fields) }})
		}
		if len(sources) > MaxTrades || errorCount == maxReportedErrors {
			break
		}
	}
	return sources, nil
}

// collectFields returns the fields of row, and learns the decimal mark from its quantities.
func (c *rowConverter) collectFields(names []string, row spreadsheet.Row) (fields []field) {
	for index, name := range names {
		if name != "" && name != "op" && row.Cells[index] != "" {
			fields = append(fields, field{name, row.Cells[index]})
		}
		if isQuantityField(name) {
			for _, quantity := range splitCell(name, row.Cells[index]) {
				number, _ := splitQuantity(quantity)
				c.convention.ObserveNumber(number, row.Number)
			}
		}
	}
	return fields
}

// convertRow returns the JSON form of a row. collectFields must have seen all rows.
func (c *rowConverter) convertRow(names []string, op string, fields []field) (_ []byte, err error) {
	object := map[string]any{"op": op}
	for _, current := range fields {
		if current.name == "receipts" && (op == "split" || op == "redeem" || op == "endorse") {
			current.name = "receipt"
		}
		object[current.name], err = c.convertCell(current.name, current.cell)
		if err != nil {
			return nil, err
		}
		if isSet, isBoolean := object[current.name].(bool); isBoolean && !isSet {
			delete(object, current.name) // The operation may lack this field.
		}
	}
	if op == "transfer" && object["from_owner"] != nil && object["to_owner"] == nil && slices.Contains(names, "to_owner") {
		return nil, errors.New("to_owner is empty; to keep the owner, repeat from_owner")
	}
	return json.Marshal(object)
}
