// Package importer reads warrants from CSV as spreadsheets save it, and issues them.
package importer

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// maxReportedErrors bounds the length of Parse's error.
const maxReportedErrors = 20

// ErrInvalidFile matches every error caused by a file's contents.
var ErrInvalidFile = errors.New("invalid warrant file")

// scientificPattern matches a long number that a spreadsheet has abbreviated.
var scientificPattern = regexp.MustCompile(`^\d([.,]\d+)?[eE][+-]\d+$`)

// Options says how to read a file.
type Options struct {
	// Encoding applies to a file without a byte-order mark. Empty means UTF-8.
	Encoding string
	// DecimalMark is '.' or ','. With 0, the file's quantities must determine it.
	DecimalMark byte
	// RoundDown accepts quantities that are not whole milligrams.
	RoundDown bool
	// ResolveOwner converts a cell of the owner column.
	ResolveOwner func(text string) (receipt.PublicKey, error)
}

// File is a fully validated file.
type File struct {
	Warrants []message.Warrant
	// RoundedCount is the number of quantities that Options.RoundDown changed.
	RoundedCount int
}

type parser struct {
	options Options
	layout  *layout
	file    File
	// decimalMarkOrigin says, for error messages, what set options.DecimalMark.
	decimalMarkOrigin string
	owners            map[string]receipt.PublicKey
	rowsByWarrant     map[string]int
}

// Parse validates a whole file. Its error lists the first invalid rows.
func Parse(input io.Reader, options Options) (*File, error) {
	text, err := decodeText(input, options.Encoding)
	if err != nil {
		return nil, err
	}
	p := parser{options: options, decimalMarkOrigin: "--decimal", owners: map[string]receipt.PublicKey{}, rowsByWarrant: map[string]int{}}
	if p.layout, err = findLayout(text); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidFile, err)
	}
	if options.DecimalMark == 0 {
		p.inferDecimalMark()
	}
	var reported []error
	errorCount := 0
	for current, err := range p.layout.iterateRows {
		if err == nil {
			err = p.addRow(current)
		}
		if err != nil {
			if errorCount++; errorCount <= maxReportedErrors {
				reported = append(reported, fmt.Errorf("  row %d, %w", current.number, err))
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
		return nil, fmt.Errorf("%w: there is no row below the header in row %d", ErrInvalidFile, p.layout.headerRow)
	}
	return &p.file, nil
}

func (p *parser) inferDecimalMark() {
	for current, err := range p.layout.iterateRows {
		if err != nil {
			continue
		}
		text := current.cells[p.layout.indexes[columnQuantity]]
		if mark := detectDecimalMark(text); mark != 0 {
			p.options.DecimalMark, p.decimalMarkOrigin = mark, fmt.Sprintf("%q in row %d", text, current.number)
			return
		}
	}
}

func (p *parser) addRow(current row) (err error) {
	var warrant message.Warrant
	for index, cell := range current.cells {
		switch {
		case strings.ContainsRune(cell, utf8.RuneError):
			return p.layout.wrapCellError(index, errEncoding)
		case len(cell) > message.MaxAttributeBytes:
			return p.layout.wrapCellError(index, fmt.Errorf("the cell has %d bytes, limit is %d", len(cell), message.MaxAttributeBytes))
		case cell == "" || slices.Contains(p.layout.indexes[:], index):
		case index >= len(p.layout.names) || p.layout.names[index] == "":
			return p.layout.wrapCellError(index, fmt.Errorf("%q has no header; quote cells that contain %q", cell, p.layout.separator))
		default:
			warrant.Attributes = append(warrant.Attributes, message.Attribute{Name: p.layout.names[index], Value: cell})
		}
	}
	slices.SortFunc(warrant.Attributes, func(a, b message.Attribute) int { return strings.Compare(a.Name, b.Name) })
	var values [columnCount]string
	for column, index := range p.layout.indexes {
		if values[column] = current.cells[index]; values[column] == "" {
			return p.layout.wrapCellError(index, errors.New("the cell is empty"))
		}
	}
	wrapError := func(column int, err error) error { return p.layout.wrapCellError(p.layout.indexes[column], err) }
	warrant.Number = values[columnWarrant]
	if err := p.registerNumber(warrant.Number, current.number); err != nil {
		return wrapError(columnWarrant, err)
	}
	if warrant.Kind, err = buildKind(values[columnCommodity], values[columnGrade]); err != nil {
		return wrapError(columnCommodity, err)
	}
	if warrant.Quantity, err = p.parseQuantity(values[columnQuantity], values[columnUnit]); err != nil {
		if _, _, err := receipt.ConvertQuantity("1", values[columnUnit]); err != nil {
			return wrapError(columnUnit, err)
		}
		return wrapError(columnQuantity, err)
	}
	if warrant.Owner, err = p.resolveOwner(values[columnOwner]); err != nil {
		return wrapError(columnOwner, err)
	}
	if err := warrant.Validate(); err != nil {
		return err
	}
	p.file.Warrants = append(p.file.Warrants, warrant)
	return nil
}

func (p *parser) registerNumber(number string, rowNumber int) error {
	key := strings.ToUpper(number)
	switch firstRow, isDuplicate := p.rowsByWarrant[key]; {
	case scientificPattern.MatchString(number):
		return fmt.Errorf("%q has lost digits to scientific notation; format the column as text and enter it again", number)
	case strings.ContainsFunc(number, func(character rune) bool { return !unicode.IsGraphic(character) }):
		return fmt.Errorf("%q contains an invisible character", number)
	case isDuplicate:
		return fmt.Errorf("%q is also in row %d", number, firstRow)
	}
	p.rowsByWarrant[key] = rowNumber
	return nil
}

// buildKind normalizes case and width, because only receipts of equal kinds merge.
func buildKind(commodity, grade string) (string, error) {
	commodity, grade = norm.NFKC.String(commodity), norm.NFKC.String(grade)
	if strings.Contains(commodity, "/") || strings.TrimRight(commodity, ".,;") != commodity {
		return "", fmt.Errorf("%q contains a slash or ends with punctuation", commodity)
	}
	kind := strings.ToLower(commodity) + "/" + strings.ToUpper(grade)
	kind = strings.Join(strings.Fields(kind), " ")
	return kind, receipt.ValidateKind(kind)
}

func (p *parser) parseQuantity(text, unit string) (uint64, error) {
	number, err := parseNumber(text, p.options.DecimalMark, p.decimalMarkOrigin)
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
		if owner, err = p.options.ResolveOwner(text); err == nil {
			p.owners[text] = owner
		}
	}
	return owner, err
}
