package importer

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/tevora-clearing/tessera/internal/common/identifier"
	"github.com/tevora-clearing/tessera/message"
)

// These patterns match what spreadsheets and export scripts write instead of a cell's value.
var (
	// errorValuePattern covers translated names, such as #BEZUG! and #¡REF!, and the #### of a narrow column.
	errorValuePattern = regexp.MustCompile(`^(?i:##+|#[\pL¡¿][\pL/_.0]*[!?]|#(\pL/\pL|NV|GETTING_DATA)|Err:\d{3})$`)
	// missingValuePattern also covers a formula that was not evaluated.
	missingValuePattern = regexp.MustCompile(`^(?i:null|nan|undefined|<NA>|\\N|=.*)$`)
	// placeholderPattern matches text that may be a grade, but is no warrant number.
	placeholderPattern = regexp.MustCompile(`^(?i:n/a|none|true|false|[^\pL\pN]*)$`)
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

// checkCell applies to every column, because an issued attribute can never be corrected.
func checkCell(cell string) error {
	switch {
	case strings.ContainsAny(cell, invalidCharacters):
		return errEncoding
	case len(cell) > message.MaxAttributeBytes:
		return fmt.Errorf("the cell has %d bytes, limit is %d", len(cell), message.MaxAttributeBytes)
	case errorValuePattern.MatchString(cell):
		return fmt.Errorf("%q is a spreadsheet's error value; correct the cell", cell)
	}
	return nil
}

// checkNumberFormat rejects a warrant number that a spreadsheet has probably rewritten.
// The ledger would take it for a new number, and issue the warrant twice.
func checkNumberFormat(number string) error {
	const override = "or pass --literal-numbers if it is correct"
	switch cleaned := identifier.Clean(number); {
	case scientificPattern.MatchString(cleaned):
		return fmt.Errorf("%q has lost digits to scientific notation; format the column as text and enter it again, %s", number, override)
	case formattedPattern.MatchString(cleaned):
		return fmt.Errorf("%q has a spreadsheet's number or date format; format the column as text, %s", number, override)
	case placeholderPattern.MatchString(cleaned):
		return fmt.Errorf("%q is a placeholder; enter the warrant number, %s", number, override)
	}
	return nil
}
