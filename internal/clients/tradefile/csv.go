package tradefile

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tevora-clearing/tessera/internal/clients/spreadsheet"
)

// notePrefix marks the columns that are ignored. Any other unknown name may be a misspelled field.
const notePrefix = "note"

// The columns are the fields of the JSON form, except that receipts also stands for receipt.
var (
	// A value of these columns that was cut off could settle another trade than the intended one.
	truncatableColumns = strings.Fields("id receipts to_owner to_ledger quantities trust ledger owner kind quantity warrant")
	schema             = spreadsheet.Schema{
		Required: []string{"id", "op"}, Identifier: "id", ErrEncoding: errEncoding,
		IsTruncatable: func(column string) bool {
			return slices.Contains(truncatableColumns, fieldNamer.Replace(column))
		},
	}
	columns    = slices.Concat(truncatableColumns, strings.Fields("op from_owner from_ledger expected_version deadline reference confirmed allow_tainted by_issuer"))
	fieldNamer = strings.NewReplacer(" ", "_", "-", "_")
	// listSeparators omits the space where a name can have one, and the comma where it can be a decimal mark.
	listSeparators = map[string]string{"receipts": ";|\n, ", "from_owner": ";|\n, ", "expected_version": ";|\n ", "trust": ";|\n,", "quantities": ";|\n"}
	booleanValues  = map[string]bool{"true": true, "yes": true, "1": true, "false": false, "no": false, "0": false}
)

func listRows(text string) (sources []source, _ error) {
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
	for row, rowError := range table.IterateCheckedRows {
		sources = append(sources, source{row.Number, func() ([]byte, error) {
			if rowError != nil {
				return nil, rowError
			}
			return convertRow(names, row)
		}})
		if len(sources) > MaxTrades {
			break
		}
	}
	return sources, nil
}

// convertRow returns the JSON form of row, which lacks the fields of empty cells.
func convertRow(names []string, row spreadsheet.Row) ([]byte, error) {
	op := strings.ToLower(row.Cells[slices.Index(names, "op")])
	fields := map[string]any{"op": op}
	for index, name := range names {
		cell, separators := row.Cells[index], listSeparators[name]
		if strings.HasSuffix(name, "ledger") || name == "expected_version" {
			cell = strings.TrimSuffix(cell, ".0") // Data frames write an integer column that has gaps as floats.
		}
		switch {
		case cell == "" || name == "op" || name == "":
		case name == "receipts" && op != "transfer" && op != "merge":
			fields["receipt"] = cell
		case separators != "":
			fields[name] = strings.FieldsFunc(cell, func(character rune) bool { return strings.ContainsRune(separators, character) })
			trimValues(fields[name].([]string))
		case name == "confirmed" || name == "allow_tainted" || name == "by_issuer":
			value, isBoolean := booleanValues[strings.ToLower(cell)]
			if !isBoolean {
				return nil, fmt.Errorf("%s is %.64q, expected true or false", name, cell)
			}
			if value {
				fields[name] = true
			}
		default:
			fields[name] = cell
		}
	}
	if op == "transfer" && fields["from_owner"] != nil && fields["to_owner"] == nil && slices.Contains(names, "to_owner") {
		return nil, errors.New("to_owner is empty; to keep the owner, repeat from_owner")
	}
	return json.Marshal(fields)
}

func trimValues(values []string) {
	for index, value := range values {
		values[index] = strings.TrimSpace(value)
	}
}
