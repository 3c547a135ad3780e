package importer

import (
	"fmt"
	"slices"
	"strings"
)

// Schema describes the columns of a kind of CSV file.
type Schema struct {
	Required []string
	// IsTruncatable reports whether a prefix of a valid value of column can be valid too.
	IsTruncatable func(column string) bool
	// Identifier is the column whose text a spreadsheet must not have reformatted.
	Identifier string
	// ErrEncoding is the error for text that is invalid in the file's encoding.
	ErrEncoding error
}

// Row is a row of a table, with its number in a spreadsheet. If Err is nil, it has one cell per column.
type Row struct {
	Number int
	Cells  []string
	Err    error
}

// Table is a CSV file other than a warrant file, read by the same rules.
type Table struct{ layout *layout }

// FindTable finds the header and the separator in a result of DecodeText.
func FindTable(text string, schema *Schema) (Table, error) {
	found, err := findLayout(text, schema)
	return Table{found}, err
}

// ListColumns returns the names in the header, in lower case. The cells of a column without a name are empty.
func (t Table) ListColumns() []string { return t.layout.names }

// IterateRows yields the rows that are not empty.
func (t Table) IterateRows(yield func(Row) bool) {
	for current, err := range t.layout.iterateRows {
		for index := 0; err == nil && index < len(current.cells); index++ {
			err = t.checkCell(index, current.cells[index])
		}
		cells := slices.Clone(current.cells[:min(len(current.cells), len(t.layout.names))])
		if !yield(Row{current.number, cells, err}) {
			return
		}
	}
}

func (t Table) checkCell(index int, cell string) error {
	l := t.layout
	switch {
	case cell == "":
		return nil
	case index >= len(l.names) || l.names[index] == "":
		return l.newMissingHeaderError(index, cell)
	case strings.ContainsAny(cell, invalidCharacters):
		return l.wrapCellError(index, l.schema.ErrEncoding)
	case len(cell) <= maxErrorValueBytes && errorValuePattern.MatchString(cell):
		return l.wrapCellError(index, checkCell(cell))
	case l.names[index] == l.schema.Identifier &&
		(scientificPattern.MatchString(cell) || formattedPattern.MatchString(cell) || missingValuePattern.MatchString(cell)):
		return l.wrapCellError(index, fmt.Errorf("%.64q has a spreadsheet's number or date format, or marks a missing value; format the column as text", cell))
	}
	return nil
}
