package importer

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/encoding/htmlindex"
	unicodeencoding "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"
)

const (
	// MaxFileBytes limits a file's text, all of which is held in memory.
	MaxFileBytes = 1 << 30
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

// layout is what the header says about the rows below it.
type layout struct {
	separator rune
	headerRow int
	names     []string
	indexes   [columnCount]int
	body      string
}

// row has at least one cell per header cell. Its number is the one that a
// spreadsheet shows.
type row struct {
	number int
	cells  []string
}

func decodeText(input io.Reader, encodingName string) (string, error) {
	encoding, err := htmlindex.Get(cmp.Or(encodingName, "utf-8"))
	if err != nil {
		return "", fmt.Errorf("encoding is %q, expected a name such as utf-8 or windows-1252: %w", encodingName, err)
	}
	decoded := transform.NewReader(input, unicodeencoding.BOMOverride(encoding.NewDecoder()))
	text, err := io.ReadAll(io.LimitReader(decoded, MaxFileBytes+1))
	if len(text) > MaxFileBytes {
		return "", fmt.Errorf("%w: it exceeds the limit of %d bytes; split it", ErrInvalidFile, MaxFileBytes)
	}
	return strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(norm.NFC.String(string(text))), err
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

// findLayout finds the first line that has all required columns under some separator.
func findLayout(text string) (*layout, error) {
	closestErr := fmt.Errorf("none of the first %d rows is a CSV header with the columns %s", maxHeaderRow, strings.Join(columnNames[:], ", "))
	fewestMissing := columnCount
	for number := 1; number <= maxHeaderRow && text != ""; number++ {
		var line string
		line, text, _ = strings.Cut(text, "\n")
		for _, separator := range separators {
			candidate := &layout{separator: separator, headerRow: number, body: text}
			missing := candidate.parseHeader(line)
			if len(missing) == 0 {
				return candidate, candidate.checkNames()
			}
			if len(missing) < fewestMissing {
				fewestMissing = len(missing)
				closestErr = fmt.Errorf("the header in row %d has no column named %s", number, strings.Join(missing, " or "))
			}
		}
	}
	return nil, closestErr
}

func (l *layout) parseHeader(line string) (missingNames []string) {
	cells, err := newCSVReader(line, l.separator).Read()
	if err != nil {
		return columnNames[:]
	}
	for _, cell := range cells {
		l.names = append(l.names, strings.ToLower(cleanCell(cell)))
	}
	for column, name := range columnNames {
		if l.indexes[column] = slices.Index(l.names, name); l.indexes[column] < 0 {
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
			return fmt.Errorf("row %d, %w", l.headerRow, l.wrapCellError(index, errEncoding))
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
		if isEmpty || slices.EqualFunc(cells, l.names, strings.EqualFold) {
			continue
		}
		current.cells = append(cells, make([]string, max(len(l.names)-len(cells), 0))...)
		if !yield(current, nil) {
			return
		}
	}
}
