package spreadsheet

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

var errEnclosedRows = errors.New(`quotation marks enclose the following rows in one cell; remove the stray ", or quote its cell and write it as ""`)

func (t *Table) isDataRow(cells []string) bool {
	return t.schema.IsDataRow(func(column string) string {
		if index, isFound := t.indexesByName[column]; isFound && index < len(cells) {
			return cleanCell(cells[index])
		}
		return ""
	})
}

// checkTitleRows rejects data in the text above the header, where sorting a whole sheet puts it.
func (t *Table) checkTitleRows(text string) error {
	for number := 1; text != ""; number++ {
		// Each line starts a new reader, because a title's quotation marks need not be balanced.
		reader := newCSVReader(strings.NewReader(text[:min(len(text), maxHeaderBytes)]), t.separator)
		reader.LazyQuotes = true
		if cells, _ := reader.Read(); text[0] != '\n' && t.isDataRow(cells) {
			return fmt.Errorf("row %d has data, but is above the header in row %d; move the header above it", number, t.HeaderRow)
		}
		_, text, _ = strings.Cut(text, "\n")
	}
	return nil
}

// checkEnclosedRows rejects the text of one CSV record if several of its lines are rows by themselves.
func (t *Table) checkEnclosedRows(record string) error {
	if !strings.Contains(strings.Trim(record, "\n"), "\n") {
		return nil
	}
	separator, rowCount := string(t.separator), 0
	for line := range strings.Lines(record) {
		// A separator before a space is more likely punctuation.
		cellCount := 1 + strings.Count(line, separator) - strings.Count(line, separator+" ")
		if cellCount >= len(t.Names) || t.isDataRow(strings.Split(line, separator)) {
			rowCount++
		}
	}
	if rowCount > 1 {
		return errEnclosedRows
	}
	return nil
}

// isSkippable reports whether cells are empty or repeat the header.
func (t *Table) isSkippable(cells []string) bool {
	cells = trimEmptyCells(cells)
	return len(cells) == 0 || slices.EqualFunc(cells, t.Names, func(cell, name string) bool { return normalizeColumnName(cell) == name })
}

func trimEmptyCells(cells []string) []string {
	for len(cells) > 0 && cells[len(cells)-1] == "" {
		cells = cells[:len(cells)-1]
	}
	return cells
}
