package importer

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"

	"github.com/tevora-clearing/tessera/internal/clients/spreadsheet"
	"github.com/tevora-clearing/tessera/internal/common/identifier"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// rowChunkSize is the number of rows that one goroutine converts at a time.
const rowChunkSize = 1024

// convertedRow has what a row means by itself. After an error, the later fields are unset.
type convertedRow struct {
	spreadsheet.Row
	err error
	// skeleton is that of the warrant number.
	skeleton    string
	hasSkeleton bool
	warrant     message.Warrant
	isRounded   bool
}

// addRows converts the rows concurrently, and adds them in order. It returns the first errors, and the number of all.
func (p *parser) addRows() (reported []error, errorCount int) {
	chunks := make(chan chan []convertedRow, runtime.GOMAXPROCS(0))
	go p.convertChunks(chunks)
	for chunk := range chunks {
		for _, row := range <-chunk {
			err := p.addRow(&row)
			if err != nil && errorCount < maxReportedErrors {
				reported = append(reported, fmt.Errorf("  row %d, %w", row.Number, err))
			}
			if err != nil {
				errorCount++
			}
		}
	}
	return reported, errorCount
}

// convertChunks sends a channel for the result of each chunk, and then closes chunks.
func (p *parser) convertChunks(chunks chan<- chan []convertedRow) {
	defer close(chunks)
	startChunk := func(rows []convertedRow) {
		result := make(chan []convertedRow, 1)
		chunks <- result
		go func() {
			for index := range rows {
				if row := &rows[index]; row.err == nil {
					row.err = p.convertRow(row)
				}
			}
			result <- rows
		}()
	}
	var rows []convertedRow
	for row, err := range p.table.IterateRows {
		row.Cells = slices.Clone(row.Cells)
		rows = append(rows, convertedRow{Row: row, err: err})
		if len(rows) == rowChunkSize {
			startChunk(rows)
			rows = make([]convertedRow, 0, rowChunkSize)
		}
	}
	startChunk(rows)
}

func (p *parser) wrapError(column int, err error) error {
	return p.table.WrapCellError(p.table.RequiredIndexes[column], err)
}

// convertRow leaves the owner unset. It is safe for concurrent use.
func (p *parser) convertRow(row *convertedRow) (err error) {
	warrant := &row.warrant
	warrant.IsIndivisible = p.options.Indivisible
	for index, cell := range row.Cells {
		switch {
		case len(cell) > message.MaxAttributeBytes:
			return p.table.WrapCellError(index, fmt.Errorf("the cell has %d bytes, limit is %d", len(cell), message.MaxAttributeBytes))
		case cell == "" || slices.Contains(p.table.RequiredIndexes, index):
		default:
			warrant.Attributes = append(warrant.Attributes, message.Attribute{Name: p.table.Names[index], Value: cell})
		}
	}
	slices.SortFunc(warrant.Attributes, func(a, b message.Attribute) int { return strings.Compare(a.Name, b.Name) })
	var values [columnCount]string
	registered := p.options.Manifest.FindKind(row.Cells[p.table.RequiredIndexes[columnCommodity]])
	for column, index := range p.table.RequiredIndexes {
		values[column] = row.Cells[index]
		if registered != nil && (column == columnGrade || column == columnUnit) {
			continue
		}
		if identifier.Clean(values[column]) == "" {
			return p.table.WrapCellError(index, errors.New("the cell is empty"))
		}
		if err := spreadsheet.CheckMissingValue(values[column]); err != nil && column != columnOwner {
			return p.table.WrapCellError(index, err)
		}
	}
	warrant.Number = values[columnWarrant]
	if err := p.checkNumber(warrant.Number); err != nil {
		return p.wrapError(columnWarrant, err)
	}
	row.skeleton, row.hasSkeleton = message.ComputeWarrantSkeleton(warrant.Number), true
	if registered != nil {
		return p.convertAmount(warrant, registered, &values)
	}
	warrant.Kind, err = buildKind(values[columnCommodity], values[columnGrade])
	if err != nil {
		return p.wrapError(columnCommodity, err)
	}
	warrant.Quantity, row.isRounded, err = p.parseQuantity(values[columnQuantity], values[columnUnit])
	if err != nil {
		if _, _, err := receipt.ConvertQuantity("1", values[columnUnit]); err != nil {
			return p.wrapError(columnUnit, err)
		}
		return p.wrapError(columnQuantity, err)
	}
	return nil
}

// convertAmount sets the kind and the quantity of a row whose commodity is the registered kind.
func (p *parser) convertAmount(warrant *message.Warrant, kind *proof.KindInfo, values *[columnCount]string) error {
	if identifier.Clean(values[columnGrade]) != "" {
		return p.wrapError(columnGrade, fmt.Errorf("the cell is %q, expected it to be empty, because %s has no grades", values[columnGrade], kind.Code))
	}
	if unit := identifier.Clean(values[columnUnit]); unit != "" && !strings.EqualFold(unit, kind.Code) {
		return p.wrapError(columnUnit, fmt.Errorf("the cell is %q, expected %s or an empty cell", unit, kind.Code))
	}
	number, err := p.convention.ParseNumber(kind.TrimCode(values[columnQuantity]))
	if err == nil {
		warrant.Kind = kind.Code
		warrant.Quantity, err = kind.ParseAmount(number)
	}
	if err != nil {
		return p.wrapError(columnQuantity, err)
	}
	return nil
}

func (p *parser) addRow(row *convertedRow) (err error) {
	if row.hasSkeleton {
		if firstRow, isDuplicate := p.rowsByWarrant[row.skeleton]; isDuplicate {
			return p.wrapError(columnWarrant, fmt.Errorf("%q is also in row %d", row.warrant.Number, firstRow))
		}
		p.rowsByWarrant[row.skeleton] = row.Number
	}
	if row.err != nil {
		return row.err
	}
	row.warrant.Owner, err = p.resolveOwner(row.Cells[p.table.RequiredIndexes[columnOwner]])
	if err != nil {
		return p.wrapError(columnOwner, err)
	}
	if err := row.warrant.Validate(); err != nil {
		return err
	}
	if row.isRounded {
		p.file.RoundedCount++
	}
	p.file.Warrants = append(p.file.Warrants, row.warrant)
	return nil
}

func (p *parser) checkNumber(number string) error {
	if err := message.CheckNewWarrantNumber(number); err != nil {
		return err
	}
	return p.table.CheckIdentifier("warrant", number, p.options.LiteralNumbers, "--literal-numbers")
}

func buildKind(commodity, grade string) (string, error) {
	commodity = receipt.NormalizeKind(commodity)
	if strings.Contains(commodity, "/") || strings.TrimRight(commodity, ".,;") != commodity {
		return "", fmt.Errorf("%q contains a slash or ends with punctuation", commodity)
	}
	kind := receipt.NormalizeKind(commodity + "/" + grade)
	return kind, receipt.ValidateKind(kind)
}

func (p *parser) parseQuantity(text, unit string) (milligrams uint64, isRounded bool, _ error) {
	number, err := p.convention.ParseNumber(text)
	if err != nil {
		return 0, false, err
	}
	milligrams, exact, err := receipt.ConvertQuantity(number, unit)
	if err == nil && !exact && !p.options.RoundDown {
		return 0, false, fmt.Errorf("%s %s is not a whole number of milligrams; --round-down issues %d mg", text, unit, milligrams)
	}
	return milligrams, !exact, err
}

func (p *parser) resolveOwner(text string) (owner receipt.PublicKey, err error) {
	owner, found := p.owners[text]
	if !found {
		owner, err = p.options.ResolveOwner(text)
		if err == nil {
			p.owners[text] = owner
		}
	}
	return owner, err
}
