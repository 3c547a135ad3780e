// Package spreadsheet reads CSV files as spreadsheets and export scripts save them, and
// detects the cells that they have altered.
package spreadsheet

import (
	"encoding/csv"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

const (
	// maxHeaderBytes ends the search for the closing quote of a title row.
	maxHeaderBytes = 64 << 10
	// maxHeaderRow is the last row that may be the header. Rows above it are titles.
	maxHeaderRow = 50
	separators   = ",;\t|"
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

// Table is the header of a CSV file and the text below it.
type Table struct {
	schema    *Schema
	separator rune
	HeaderRow int
	// Names are those of the columns, in lower case. One may be empty.
	Names []string
	// RequiredIndexes has the index of each required column.
	RequiredIndexes []int
	// cellCount is how many cells a row needs: up to the last named column.
	cellCount int
	body      string
}

// Row has at least one cell per header cell. Its Number is the one that a
// spreadsheet shows.
type Row struct {
	Number int
	Cells  []string
}

func newCSVReader(text string, separator rune) *csv.Reader {
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord = separator, -1, true
	reader.TrimLeadingSpace = separator != '\t' // With tabs, it would remove empty cells.
	return reader
}

// cleanCell removes surrounding space, and the ="..." by which an export keeps
// leading zeros.
func cleanCell(cell string) string {
	cell = strings.TrimFunc(cell, func(character rune) bool { return unicode.IsSpace(character) || character == '\ufeff' })
	if inner, found := strings.CutPrefix(cell, `="`); found && inner != "" && strings.IndexByte(inner, '"') == len(inner)-1 {
		return inner[:len(inner)-1]
	}
	return cell
}

// FindTable finds the first row that has all required columns under some separator.
// text is a result of DecodeText.
func FindTable(text string, schema *Schema) (*Table, error) {
	closestErr := fmt.Errorf("none of the first %d rows is a CSV header with the columns %s", maxHeaderRow, strings.Join(schema.Required, ", "))
	fewestMissing := len(schema.Required)
	for number := 1; number <= maxHeaderRow && text != ""; number++ {
		for _, separator := range separators {
			candidate := &Table{schema: schema, separator: separator, HeaderRow: number}
			missing := candidate.parseHeader(text)
			if len(missing) == 0 {
				return candidate, candidate.checkNames()
			}
			if len(missing) < fewestMissing {
				fewestMissing = len(missing)
				closestErr = fmt.Errorf("the header in row %d has no column named %s", number, strings.Join(missing, " or "))
			}
		}
		_, text, _ = strings.Cut(text, "\n")
	}
	return nil, closestErr
}

var lineBreakPattern = regexp.MustCompile(`\s*\n\s*`)

func normalizeColumnName(cell string) string {
	return strings.ToLower(lineBreakPattern.ReplaceAllString(cleanCell(cell), " "))
}

// parseHeader reads the header from the start of text. A quoted cell may span lines.
func (t *Table) parseHeader(text string) (missingNames []string) {
	reader := newCSVReader(text[:min(len(text), maxHeaderBytes)], t.separator)
	cells, err := reader.Read()
	// The reader skips empty lines, which would leave HeaderRow too low.
	if err != nil || text[0] == '\n' || reader.InputOffset() == maxHeaderBytes {
		return t.schema.Required
	}
	t.body = text[reader.InputOffset():]
	for index, cell := range cells {
		t.Names = append(t.Names, normalizeColumnName(cell))
		if t.Names[index] != "" {
			t.cellCount = index + 1
		}
	}
	for column, name := range t.schema.Required {
		t.RequiredIndexes = append(t.RequiredIndexes, slices.Index(t.Names, name))
		if t.RequiredIndexes[column] < 0 {
			missingNames = append(missingNames, name)
		}
	}
	return missingNames
}

func (t *Table) checkNames() error {
	for index, name := range t.Names {
		if name != "" && slices.Index(t.Names, name) != index {
			return fmt.Errorf("the header in row %d has two columns named %q", t.HeaderRow, name)
		}
		if strings.ContainsRune(name, unicode.ReplacementChar) {
			return fmt.Errorf("row %d, %w", t.HeaderRow, t.WrapCellError(index, t.schema.ErrEncoding))
		}
	}
	return nil
}

// WrapCellError prefixes err with the number and name of the column at index.
func (t *Table) WrapCellError(index int, err error) error {
	if index < len(t.Names) && t.Names[index] != "" {
		return fmt.Errorf("column %d %q: %w", index+1, t.Names[index], err)
	}
	return fmt.Errorf("column %d: %w", index+1, err)
}

// NewMissingHeaderError returns the error for a cell in a column without a name.
func (t *Table) NewMissingHeaderError(index int, cell string) error {
	return t.WrapCellError(index, fmt.Errorf("%.256q has no header; quote cells that contain %q", cell, t.separator))
}

// IterateRows yields the rows below the header, except empty ones and repeated
// headers. It ends after a syntax error, because row boundaries are then unknown.
func (t *Table) IterateRows(yield func(Row, error) bool) {
	reader := newCSVReader(t.body, t.separator)
	rowOffset := t.HeaderRow
	for {
		cells, err := reader.Read()
		if syntaxErr, isSyntaxErr := errors.AsType[*csv.ParseError](err); isSyntaxErr {
			yield(Row{Number: rowOffset + syntaxErr.StartLine}, t.WrapCellError(len(cells), syntaxErr.Err))
		}
		if err != nil {
			return
		}
		line, _ := reader.FieldPos(0)
		current, isEmpty := Row{rowOffset + line, cells}, true
		for index, cell := range cells {
			rowOffset -= strings.Count(cell, "\n")
			cells[index] = cleanCell(cell)
			isEmpty = isEmpty && cells[index] == ""
		}
		if isEmpty || slices.EqualFunc(cells, t.Names, func(cell, name string) bool { return normalizeColumnName(cell) == name }) {
			continue
		}
		current.Cells = append(cells, make([]string, max(len(t.Names)-len(cells), 0))...)
		if !yield(current, t.checkRowEnd(len(cells), t.body[reader.InputOffset()-1])) {
			return
		}
	}
}

// checkRowEnd rejects a row that may have been cut off. Many programs omit the last line
// break, so that is an error only where a prefix of the value could be valid too.
func (t *Table) checkRowEnd(cellCount int, lastByte byte) error {
	lastIndex := cellCount - 1
	if cellCount < t.cellCount {
		return t.WrapCellError(lastIndex, fmt.Errorf("the row ends here, with %d of the header's %d cells; the file may be truncated", cellCount, t.cellCount))
	}
	isTerminated := lastByte == '\n' || lastByte == '"'
	if !isTerminated && lastIndex < len(t.Names) && t.schema.IsTruncatable(t.Names[lastIndex]) {
		return t.WrapCellError(lastIndex, errors.New("the file ends in this cell and may be truncated; if the value is complete, add a line break"))
	}
	return nil
}
