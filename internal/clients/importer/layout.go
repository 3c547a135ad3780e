package importer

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

// The required columns.
const (
	columnWarrant = iota
	columnCommodity
	columnGrade
	columnQuantity
	columnUnit
	columnOwner
	columnCount
)

var columnNames = [columnCount]string{"warrant", "commodity", "grade", "quantity", "unit", "owner"}

var warrantSchema = Schema{
	Required: columnNames[:], ErrEncoding: errEncoding,
	IsTruncatable: func(column string) bool { return slices.Contains(columnNames[:columnOwner], column) },
}

// layout is what the header says about the rows below it.
type layout struct {
	schema    *Schema
	separator rune
	headerRow int
	names     []string
	// indexes has the index of each required column.
	indexes []int
	// cellCount is how many cells a row needs: up to the last named column.
	cellCount int
	body      string
}

// row has at least one cell per header cell. Its number is the one that a
// spreadsheet shows.
type row struct {
	number int
	cells  []string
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

// findLayout finds the first row that has all required columns under some separator.
func findLayout(text string, schema *Schema) (*layout, error) {
	closestErr := fmt.Errorf("none of the first %d rows is a CSV header with the columns %s", maxHeaderRow, strings.Join(schema.Required, ", "))
	fewestMissing := len(schema.Required)
	for number := 1; number <= maxHeaderRow && text != ""; number++ {
		for _, separator := range separators {
			candidate := &layout{schema: schema, separator: separator, headerRow: number}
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
func (l *layout) parseHeader(text string) (missingNames []string) {
	reader := newCSVReader(text[:min(len(text), maxHeaderBytes)], l.separator)
	cells, err := reader.Read()
	// The reader skips empty lines, which would leave headerRow too low.
	if err != nil || text[0] == '\n' || reader.InputOffset() == maxHeaderBytes {
		return l.schema.Required
	}
	l.body = text[reader.InputOffset():]
	for index, cell := range cells {
		l.names = append(l.names, normalizeColumnName(cell))
		if l.names[index] != "" {
			l.cellCount = index + 1
		}
	}
	for column, name := range l.schema.Required {
		l.indexes = append(l.indexes, slices.Index(l.names, name))
		if l.indexes[column] < 0 {
			missingNames = append(missingNames, name)
		}
	}
	return missingNames
}

func (l *layout) checkNames() error {
	for index, name := range l.names {
		if name != "" && slices.Index(l.names, name) != index {
			return fmt.Errorf("the header in row %d has two columns named %q", l.headerRow, name)
		}
		if strings.ContainsRune(name, unicode.ReplacementChar) {
			return fmt.Errorf("row %d, %w", l.headerRow, l.wrapCellError(index, l.schema.ErrEncoding))
		}
	}
	return nil
}

var errEncoding = errors.New(`the text is not valid in the file's encoding; save it as "CSV UTF-8", or pass --encoding`)

func (l *layout) wrapCellError(index int, err error) error {
	if index < len(l.names) && l.names[index] != "" {
		return fmt.Errorf("column %d %q: %w", index+1, l.names[index], err)
	}
	return fmt.Errorf("column %d: %w", index+1, err)
}

func (l *layout) newMissingHeaderError(index int, cell string) error {
	return l.wrapCellError(index, fmt.Errorf("%.256q has no header; quote cells that contain %q", cell, l.separator))
}

// iterateRows yields the rows below the header, except empty ones and repeated
// headers. It ends after a syntax error, because row boundaries are then unknown.
func (l *layout) iterateRows(yield func(row, error) bool) {
	reader := newCSVReader(l.body, l.separator)
	rowOffset := l.headerRow
	for {
		cells, err := reader.Read()
		if syntaxErr, isSyntaxErr := errors.AsType[*csv.ParseError](err); isSyntaxErr {
			yield(row{number: rowOffset + syntaxErr.StartLine}, l.wrapCellError(len(cells), syntaxErr.Err))
		}
		if err != nil {
			return
		}
		line, _ := reader.FieldPos(0)
		current, isEmpty := row{rowOffset + line, cells}, true
		for index, cell := range cells {
			rowOffset -= strings.Count(cell, "\n")
			cells[index] = cleanCell(cell)
			isEmpty = isEmpty && cells[index] == ""
		}
		if isEmpty || slices.EqualFunc(cells, l.names, func(cell, name string) bool { return normalizeColumnName(cell) == name }) {
			continue
		}
		current.cells = append(cells, make([]string, max(len(l.names)-len(cells), 0))...)
		if !yield(current, l.checkRowEnd(len(cells), l.body[reader.InputOffset()-1])) {
			return
		}
	}
}

// checkRowEnd rejects a row that may have been cut off. Many programs omit the last line
// break, so that is an error only where a prefix of the value could be valid too.
func (l *layout) checkRowEnd(cellCount int, lastByte byte) error {
	lastIndex := cellCount - 1
	if cellCount < l.cellCount {
		return l.wrapCellError(lastIndex, fmt.Errorf("the row ends here, with %d of the header's %d cells; the file may be truncated", cellCount, l.cellCount))
	}
	isTerminated := lastByte == '\n' || lastByte == '"'
	if !isTerminated && lastIndex < len(l.names) && l.schema.IsTruncatable(l.names[lastIndex]) {
		return l.wrapCellError(lastIndex, errors.New("the file ends in this cell and may be truncated; if the value is complete, add a line break"))
	}
	return nil
}
