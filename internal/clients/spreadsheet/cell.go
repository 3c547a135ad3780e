package spreadsheet

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// These patterns match what spreadsheets and export scripts write instead of a cell's value.
var (
	// errorValuePattern covers translated names, such as #BEZUG! and #¡REF!, and the #### of a narrow column.
	errorValuePattern = regexp.MustCompile(`^(?i:##+|#[\pL¡¿][\pL/_.0]*[!?]|#(\pL/\pL|NV|GETTING_DATA)|Err:\d{3})$`)
	// missingValuePattern also covers a formula that was not evaluated.
	missingValuePattern = regexp.MustCompile(`^(?i:null|nan|undefined|<NA>|\\N|=.*)$`)
	// scientificPattern matches a long number that has been abbreviated.
	scientificPattern = regexp.MustCompile(`^\d([eE][+-]|[.,]\d+[eE][+-]?)\d+$`)
	// formattedPattern matches an integer with a zero fraction or grouped digits, one with
	// the apostrophe that marks text, and text that was converted to a date.
	formattedPattern = regexp.MustCompile(`^(?i:\d+[.,]0*|\d{1,3}([.,'’ ]\d{2,3})*[.,'’ ]\d{3}([.,]0+)?|'.*|` +
		`\d\d?[-. ]+` + monthPattern + `([-. ]+\d{2,4})?|` + monthPattern + `-\d\d|\d\d?[/.]\d\d?[/.]\d{4}|\d{4}-\d\d-\d\d[ T]00:00.*)$`)
)

const monthPattern = `(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)`

const (
	// invalidCharacters result from decoding a file with the wrong encoding.
	invalidCharacters = "\ufffd\x00"
	// maxErrorValueBytes exceeds every name of an error value.
	maxErrorValueBytes = 31
)

// HasInvalidCharacter reports whether cell shows that its file was decoded with the wrong encoding.
func HasInvalidCharacter(cell string) bool { return strings.ContainsAny(cell, invalidCharacters) }

// IsMissingValue reports whether cell marks a missing value, or is a formula.
func IsMissingValue(cell string) bool { return missingValuePattern.MatchString(cell) }

// IsScientific reports whether cell is a number in scientific notation.
func IsScientific(cell string) bool { return scientificPattern.MatchString(cell) }

// IsFormatted reports whether cell has a number or date format.
func IsFormatted(cell string) bool { return formattedPattern.MatchString(cell) }

// CheckErrorValue returns an error if cell is the result of a failed formula, such as #REF!.
func CheckErrorValue(cell string) error {
	if errorValuePattern.MatchString(cell) {
		return fmt.Errorf("%q is a spreadsheet's error value; correct the cell", cell)
	}
	return nil
}

// IterateCheckedRows is IterateRows, but reports altered cells. Each Row has its own copy of one cell per column.
func (t *Table) IterateCheckedRows(yield func(Row, error) bool) {
	for current, err := range t.IterateRows {
		for index := 0; err == nil && index < len(current.Cells); index++ {
			err = t.checkCell(index, current.Cells[index])
		}
		current.Cells = slices.Clone(current.Cells[:min(len(current.Cells), len(t.Names))])
		if !yield(current, err) {
			return
		}
	}
}

func (t *Table) checkCell(index int, cell string) error {
	switch {
	case cell == "":
		return nil
	case index >= len(t.Names) || t.Names[index] == "":
		return t.NewMissingHeaderError(index, cell)
	case HasInvalidCharacter(cell):
		return t.WrapCellError(index, t.schema.ErrEncoding)
	case len(cell) <= maxErrorValueBytes && errorValuePattern.MatchString(cell):
		return t.WrapCellError(index, CheckErrorValue(cell))
	case t.Names[index] == t.schema.Identifier &&
		(scientificPattern.MatchString(cell) || formattedPattern.MatchString(cell) || missingValuePattern.MatchString(cell)):
		return t.WrapCellError(index, fmt.Errorf("%.64q has a spreadsheet's number or date format, or marks a missing value; format the column as text", cell))
	}
	return nil
}
