package importer

import (
	"fmt"
	"regexp"

	"github.com/tevora-clearing/tessera/internal/clients/spreadsheet"
	"github.com/tevora-clearing/tessera/internal/common/identifier"
	"github.com/tevora-clearing/tessera/message"
)

// placeholderPattern matches text that may be a grade, but is no warrant number.
var placeholderPattern = regexp.MustCompile(`^(?i:n/a|none|true|false|[^\pL\pN]*)$`)

// checkCell applies to every column, because an issued attribute can never be corrected.
func checkCell(cell string) error {
	switch {
	case spreadsheet.HasInvalidCharacter(cell):
		return errEncoding
	case len(cell) > message.MaxAttributeBytes:
		return fmt.Errorf("the cell has %d bytes, limit is %d", len(cell), message.MaxAttributeBytes)
	}
	return spreadsheet.CheckErrorValue(cell)
}

// checkNumberFormat rejects a warrant number that a spreadsheet has probably rewritten.
// The ledger would take it for a new number, and issue the warrant twice.
func checkNumberFormat(number string) error {
	const override = "or pass --literal-numbers if it is correct"
	switch cleaned := identifier.Clean(number); {
	case spreadsheet.IsScientific(cleaned):
		return fmt.Errorf("%q has lost digits to scientific notation; format the column as text and enter it again, %s", number, override)
	case spreadsheet.IsFormatted(cleaned):
		return fmt.Errorf("%q has a spreadsheet's number or date format; format the column as text, %s", number, override)
	case placeholderPattern.MatchString(cleaned):
		return fmt.Errorf("%q is a placeholder; enter the warrant number, %s", number, override)
	}
	return nil
}
