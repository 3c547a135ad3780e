// Package spreadsheet reads CSV files as spreadsheets and export scripts save them, and
// detects the cells that they have altered.
package spreadsheet

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"sync"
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
	// IsTruncatable reports whether cell may be a prefix of another valid value of column.
	IsTruncatable func(column, cell string) bool
	// IsDataRow reports whether a row, valid or not, is data rather than a title or prose.
	IsDataRow func(getCell func(column string) string) bool
	// ErrEncoding is the error for text that is invalid in the file's encoding.
	ErrEncoding error
}

// Table is the header of a CSV file and the text below it.
type Table struct {
	schema    *Schema
	separator rune
	HeaderRow int
	// Names are those of the columns, in lower case, up to the last that is not empty.
	Names []string
	// RequiredIndexes has the index of each required column.
	RequiredIndexes []int
	indexesByName   map[string]int
	// headerCellCount includes the empty cells after the last name.
	headerCellCount int
	body            string
	// findExactColumns fills isExactColumn for hasExactNumber.
	findExactColumns sync.Once
	isExactColumn    map[int]bool
}

func newCSVReader(input io.Reader, separator rune) *csv.Reader {
	reader := csv.NewReader(input)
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
	fewestMissing, wholeText := len(schema.Required), text
	for number := 1; number <= maxHeaderRow && text != ""; number++ {
		for _, separator := range separators {
			candidate := &Table{schema: schema, separator: separator, HeaderRow: number}
			missing := candidate.parseHeader(text)
			if len(missing) == 0 {
				titles, header := strings.TrimSuffix(wholeText, text), strings.TrimSuffix(text, candidate.body)
				return candidate, cmp.Or(candidate.checkNames(), candidate.checkTitleRows(titles), candidate.checkEnclosedRows(header))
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
	cell = cleanCell(cell)
	if strings.Contains(cell, "\n") {
		cell = lineBreakPattern.ReplaceAllString(cell, " ")
	}
	return strings.ToLower(cell)
}

// parseHeader reads the header from the start of text. A quoted cell may span lines.
func (t *Table) parseHeader(text string) (missingNames []string) {
	reader := newCSVReader(strings.NewReader(text[:min(len(text), maxHeaderBytes)]), t.separator)
	cells, err := reader.Read()
	// The reader skips empty lines, which would leave HeaderRow too low.
	if err != nil || text[0] == '\n' || reader.InputOffset() == maxHeaderBytes {
		return t.schema.Required
	}
	t.body = text[reader.InputOffset():]
	t.headerCellCount, t.indexesByName = len(cells), map[string]int{}
	for index, cell := range cells {
		t.Names = append(t.Names, normalizeColumnName(cell))
		t.indexesByName[t.Names[index]] = index
	}
	t.Names = trimEmptyCells(t.Names)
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
		if name != "" && t.indexesByName[name] != index {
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
