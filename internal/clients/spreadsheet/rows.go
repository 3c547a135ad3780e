package spreadsheet

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

// maxRowBytes bounds the memory of the CSV reader, which needs 40 bytes for an empty cell.
const maxRowBytes = 4 << 20

// Row has one cell per name of its Table, unless it comes with an error. Its Number is the one that a spreadsheet shows.
type Row struct {
	Number int
	// Cells is overwritten by the next row.
	Cells []string
}

// IterateRows yields the rows below the header, except empty ones and repeated headers, each with an
// error if it is cut, shifted or altered. It ends after a syntax error, because row boundaries are then unknown.
func (t *Table) IterateRows(yield func(Row, error) bool) {
	input := &io.LimitedReader{R: strings.NewReader(t.body)}
	reader := newCSVReader(input, t.separator)
	rowOffset, number, firstCellCount := t.HeaderRow, t.HeaderRow, 0
	for {
		input.N = maxRowBytes
		start := reader.InputOffset()
		cells, err := reader.Read()
		if input.N == 0 {
			yield(Row{Number: number + 1}, fmt.Errorf("the row exceeds the limit of %d bytes; check its quotation marks", maxRowBytes))
			return
		}
		if syntaxErr, isSyntaxErr := errors.AsType[*csv.ParseError](err); isSyntaxErr {
			yield(Row{Number: rowOffset + syntaxErr.StartLine}, t.WrapCellError(len(cells), syntaxErr.Err))
		}
		if err != nil {
			return
		}
		line, _ := reader.FieldPos(0)
		number = rowOffset + line
		for index, cell := range cells {
			rowOffset -= strings.Count(cell, "\n")
			cells[index] = cleanCell(cell)
		}
		if t.isSkippable(cells) {
			continue
		}
		record := t.body[start:reader.InputOffset()]
		err = cmp.Or(t.checkEnclosedRows(record), t.checkRowEnd(cells, record[len(record)-1]), t.checkCells(cells), t.checkSurplusCells(len(cells), firstCellCount))
		if err == nil {
			firstCellCount = cmp.Or(firstCellCount, len(cells))
		}
		if !yield(Row{number, cells[:min(len(cells), len(t.Names))]}, err) {
			return
		}
	}
}

// checkRowEnd rejects a row that may have been cut off. Many programs omit the last line
// break, so that is an error only where a prefix of the value could be valid too.
func (t *Table) checkRowEnd(cells []string, lastByte byte) error {
	lastIndex := len(cells) - 1
	if len(cells) < len(t.Names) {
		return t.WrapCellError(lastIndex, fmt.Errorf("the row ends here, with %d of the header's %d cells; the file may be truncated", len(cells), len(t.Names)))
	}
	isTerminated := lastByte == '\n' || lastByte == '"'
	if !isTerminated && lastIndex < len(t.Names) && t.schema.IsTruncatable(t.Names[lastIndex], cells[lastIndex]) {
		return t.WrapCellError(lastIndex, errors.New("the file ends in this cell and may be truncated; if the value is complete, add a line break"))
	}
	return nil
}

// checkSurplusCells rejects a row in which an unquoted separator may have pushed an empty last cell out of
// the named columns. firstCellCount is that of the first valid row, or 0.
func (t *Table) checkSurplusCells(cellCount, firstCellCount int) error {
	const format = "the row has %d cells, but %s has %d; quote cells that contain %q, and give all rows the same number of cells"
	switch {
	case slices.Contains(t.RequiredIndexes, len(t.Names)-1):
		return nil // A required cell is not empty, so checkCells finds it in a column without a name.
	case cellCount > t.headerCellCount:
		return fmt.Errorf(format, cellCount, "the header", t.headerCellCount, t.separator)
	case firstCellCount != 0 && cellCount != firstCellCount:
		return fmt.Errorf(format, cellCount, "an earlier row", firstCellCount, t.separator)
	}
	return nil
}
