// Package importer reads warrants from CSV as spreadsheets save it, and issues them.
package importer

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"github.com/tevora-clearing/tessera/internal/clients/spreadsheet"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// maxReportedErrors bounds the length of Parse's error.
const maxReportedErrors = 20

// ErrInvalidFile matches every error caused by a file's contents.
var ErrInvalidFile = errors.New("invalid warrant file")

var errEncoding = errors.New(`the text is not valid in the file's encoding; save it as "CSV UTF-8", or pass --encoding`)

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

// Options says how to read a file.
type Options struct {
	// Encoding applies to a file without a byte-order mark. Empty means UTF-8.
	Encoding string
	// DecimalMark is '.' or ','. With 0, the file's quantities must determine it.
	DecimalMark byte
	// RoundDown accepts quantities that are not whole milligrams.
	RoundDown bool
	// LiteralNumbers accepts warrant numbers that look as if a spreadsheet had formatted them, or as if an encoding had changed them.
	LiteralNumbers bool
	// Indivisible makes each row a lot that cannot be split or merged.
	Indivisible bool
	// Manifest has the registered kinds. Nil means that there is none.
	Manifest *proof.Manifest
	// ResolveOwner converts a cell of the owner column.
	ResolveOwner func(text string) (receipt.PublicKey, error)
	// ListOwnerNames returns the names that ResolveOwner accepts.
	ListOwnerNames func() ([]string, error)
}

func (o *Options) isTruncatable(column, cell string) bool {
	if column != columnNames[columnOwner] {
		return slices.Contains(columnNames[:], column)
	}
	if _, err := receipt.ParsePublicKey(cell); err == nil {
		return false
	}
	extendsCell := func(name string) bool { return name != cell && strings.HasPrefix(name, cell) }
	isHexadecimal := strings.Trim(strings.ToLower(cell), "0123456789abcdef") == ""
	names, err := o.ListOwnerNames()
	return err != nil || isHexadecimal || strings.HasPrefix(receipt.AddressPrefix, cell) || slices.ContainsFunc(names, extendsCell)
}

// isDataRow requires a quantity or a unit, and two more cells.
func isDataRow(getCell func(column string) string) bool {
	filledCount := 0
	for _, column := range columnNames {
		if getCell(column) != "" {
			filledCount++
		}
	}
	if filledCount < 3 {
		return false
	}
	_, _, unitError := receipt.ConvertQuantity("1", getCell(columnNames[columnUnit]))
	// A title can have a page number or a year in the quantity's column.
	isTitle := getCell(columnNames[columnUnit])+getCell(columnNames[columnOwner]) == "" && !strings.ContainsFunc(getCell(columnNames[columnWarrant]), unicode.IsDigit)
	return unitError == nil || !isTitle && spreadsheet.IsNumber(getCell(columnNames[columnQuantity]))
}

// File is a fully validated file.
type File struct {
	Warrants []message.Warrant
	// RoundedCount is the number of quantities that Options.RoundDown changed.
	RoundedCount int
}

type parser struct {
	options       Options
	table         *spreadsheet.Table
	file          File
	convention    spreadsheet.NumberConvention
	owners        map[string]receipt.PublicKey
	rowsByWarrant map[string]int
}

// Parse validates a whole file. Its error lists the first invalid rows.
func Parse(input io.Reader, options Options) (*File, error) {
	text, err := spreadsheet.DecodeText(input, options.Encoding, ErrInvalidFile)
	if err != nil {
		return nil, err
	}
	p := parser{options: options, owners: map[string]receipt.PublicKey{}}
	schema := spreadsheet.Schema{Required: columnNames[:], ErrEncoding: errEncoding, IsTruncatable: options.isTruncatable, IsDataRow: isDataRow}
	p.table, err = spreadsheet.FindTable(norm.NFC.String(text), &schema)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidFile, err)
	}
	rowCount := p.inferNumberConvention()
	p.file.Warrants, p.rowsByWarrant = make([]message.Warrant, 0, rowCount), make(map[string]int, rowCount)
	reported, errorCount := p.addRows()
	if errorCount > maxReportedErrors {
		reported = append(reported, fmt.Errorf("  and %d more invalid rows", errorCount-maxReportedErrors))
	}
	if errorCount > 0 {
		return nil, fmt.Errorf("%w:\n%w", ErrInvalidFile, errors.Join(reported...))
	}
	if len(p.file.Warrants) == 0 {
		return nil, fmt.Errorf("%w: there is no row below the header in row %d", ErrInvalidFile, p.table.HeaderRow)
	}
	return &p.file, nil
}

// inferNumberConvention returns the number of well-formed rows.
func (p *parser) inferNumberConvention() (rowCount int) {
	p.convention = spreadsheet.NewNumberConvention(p.options.DecimalMark, "--decimal ")
	for current, err := range p.table.IterateRows {
		if err == nil {
			quantity := current.Cells[p.table.RequiredIndexes[columnQuantity]]
			if registered := p.options.Manifest.FindKind(current.Cells[p.table.RequiredIndexes[columnCommodity]]); registered != nil {
				quantity = registered.TrimCode(quantity)
			}
			p.convention.ObserveNumber(quantity, current.Number)
			rowCount++
		}
	}
	return rowCount
}
