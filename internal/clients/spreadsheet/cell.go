package spreadsheet

import (
	"fmt"
	"regexp"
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
)

const (
	// invalidCharacters result from decoding a file with the wrong encoding.
	invalidCharacters = "\ufffd\x00"
	// maxErrorValueBytes exceeds every name of an error value.
	maxErrorValueBytes = 31
)

// CheckMissingValue returns an error if cell marks a missing value, or is a formula.
func CheckMissingValue(cell string) error {
	if missingValuePattern.MatchString(cell) {
		return fmt.Errorf("%.128q is a formula or marks a missing value", cell)
	}
	return nil
}

func (t *Table) checkCells(cells []string) error {
	for index, cell := range cells {
		switch {
		case cell == "":
		case strings.ContainsAny(cell, invalidCharacters):
			return t.WrapCellError(index, t.schema.ErrEncoding)
		case index >= len(t.Names) || t.Names[index] == "":
			return t.WrapCellError(index, fmt.Errorf("%.256q has no header; quote cells that contain %q", cell, t.separator))
		case len(cell) <= maxErrorValueBytes && (cell[0] == '#' || strings.Contains(cell, ":")) && errorValuePattern.MatchString(cell):
			return t.WrapCellError(index, fmt.Errorf("%q is a spreadsheet's error value; correct the cell", cell))
		}
	}
	return nil
}
