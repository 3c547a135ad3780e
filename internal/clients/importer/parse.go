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
	"github.com/tevora-clearing/tessera/internal/common/identifier"
	"github.com/tevora-clearing/tessera/message"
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
	p := parser{options: options, owners: map[string]receipt.PublicKey{}, rowsByWarrant: map[string]int{}}
	schema := spreadsheet.Schema{Required: columnNames[:], ErrEncoding: errEncoding, IsTruncatable: options.isTruncatable, IsDataRow: isDataRow}
	p.table, err = spreadsheet.FindTable(norm.NFC.String(text), &schema)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidFile, err)
	}
	p.inferNumberConvention()
	var reported []error
	errorCount := 0
	for current, err := range p.table.IterateRows {
		if err == nil {
			err = p.addRow(current)
		}
		if err != nil {
			errorCount++
			if errorCount <= maxReportedErrors {
				reported = append(reported, fmt.Errorf("  row %d, %w", current.Number, err))
			}
		}
	}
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

func (p *parser) inferNumberConvention() {
	p.convention = spreadsheet.NewNumberConvention(p.options.DecimalMark, "--decimal ")
	for current, err := range p.table.IterateRows {
		if err == nil {
			p.convention.ObserveNumber(current.Cells[p.table.RequiredIndexes[columnQuantity]], current.Number)
		}
	}
}

func (p *parser) addRow(current spreadsheet.Row) (err error) {
	warrant := message.Warrant{IsIndivisible: p.options.Indivisible}
	for index, cell := range current.Cells {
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
	for column, index := range p.table.RequiredIndexes {
		values[column] = current.Cells[index]
		if identifier.Clean(values[column]) == "" {
			return p.table.WrapCellError(index, errors.New("the cell is empty"))
		}
		if err := spreadsheet.CheckMissingValue(values[column]); err != nil && column != columnOwner {
			return p.table.WrapCellError(index, err)
		}
	}
	wrapError := func(column int, err error) error { return p.table.WrapCellError(p.table.RequiredIndexes[column], err) }
	warrant.Number = values[columnWarrant]
	if err := p.registerNumber(warrant.Number, current.Number); err != nil {
		return wrapError(columnWarrant, err)
	}
	warrant.Kind, err = buildKind(values[columnCommodity], values[columnGrade])
	if err != nil {
		return wrapError(columnCommodity, err)
	}
	warrant.Quantity, err = p.parseQuantity(values[columnQuantity], values[columnUnit])
	if err != nil {
		if _, _, err := receipt.ConvertQuantity("1", values[columnUnit]); err != nil {
			return wrapError(columnUnit, err)
		}
		return wrapError(columnQuantity, err)
	}
	warrant.Owner, err = p.resolveOwner(values[columnOwner])
	if err != nil {
		return wrapError(columnOwner, err)
	}
	if err := warrant.Validate(); err != nil {
		return err
	}
	p.file.Warrants = append(p.file.Warrants, warrant)
	return nil
}

func (p *parser) registerNumber(number string, rowNumber int) error {
	if err := message.CheckNewWarrantNumber(number); err != nil {
		return err
	}
	if err := p.table.CheckIdentifier("warrant", number, p.options.LiteralNumbers, "--literal-numbers"); err != nil {
		return err
	}
	normalized := message.ComputeWarrantSkeleton(number)
	if firstRow, isDuplicate := p.rowsByWarrant[normalized]; isDuplicate {
		return fmt.Errorf("%q is also in row %d", number, firstRow)
	}
	p.rowsByWarrant[normalized] = rowNumber
	return nil
}

func buildKind(commodity, grade string) (string, error) {
	commodity = receipt.NormalizeKind(commodity)
	if strings.Contains(commodity, "/") || strings.TrimRight(commodity, ".,;") != commodity {
		return "", fmt.Errorf("%q contains a slash or ends with punctuation", commodity)
	}
	kind := receipt.NormalizeKind(commodity + "/" + grade)
	return kind, receipt.ValidateKind(kind)
}

func (p *parser) parseQuantity(text, unit string) (uint64, error) {
	number, err := p.convention.ParseNumber(text)
	if err != nil {
		return 0, err
	}
	milligrams, exact, err := receipt.ConvertQuantity(number, unit)
	if err != nil || exact {
		return milligrams, err
	}
	if !p.options.RoundDown {
		return 0, fmt.Errorf("%s %s is not a whole number of milligrams; --round-down issues %d mg", text, unit, milligrams)
	}
	p.file.RoundedCount++
	return milligrams, nil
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
