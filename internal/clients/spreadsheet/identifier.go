package spreadsheet

import (
	"fmt"
	"regexp"
	"strings"
	"unicode"

	"github.com/tevora-clearing/tessera/internal/common/identifier"
)

const (
	englishMonths = `(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)`
	// localizedMonths adds full names, and the abbreviations of the common European locales.
	localizedMonths = `(` + englishMonths + `|january|february|march|april|june|july|august|september|october|november|december|` +
		`januar|februar|oktober|dezember|jän|märz?|mrz|mai|juni|juli|sept|okt|dez|janv|févr?|mars|avr|juin|juil|août|déc|` +
		`ene|abr|ago|dic|fev|set|out|gen|mag|giu|lug|ott|mrt|mei|maj|des|sty|lut|kwi|cze|lip|sie|wrz|paź|lis|gru|` +
		`oca|şub|nis|haz|tem|ağu|eyl|eki|kas|ara|янв|февр?|март?|апр|ма[йя]|июнь?|июль?|авг|сент?|окт|нояб?|дек)\.?`
	dayPattern   = `(0?[1-9]|[12]\d|3[01])`
	monthPattern = `(0?[1-9]|1[0-2])`
	yearPattern  = `(19|20)\d\d`
	timePattern  = `\d\d?:\d\d`
)

var (
	// numberFormatPattern matches a decimal with an outer 0, or a plus sign, which a spreadsheet drops, grouped digits, or the apostrophe that marks text.
	numberFormatPattern = compileAlternatives(`\d+[.,](\d*0)?`, `0\d+[.,]\d+`, `\+\d+([.,]\d*)?`, `\d{1,3}([.,'’ ]\d{2,3})*[.,'’ ]\d{3}([.,]0+)?`, `'.*`)
	dateFormatPattern   = compileAlternatives(
		`\d\d?[-. ]+`+englishMonths+`([-. ]+\d{2,4})?`, englishMonths+`-\d\d`,
		`\d\d?[/.]\d\d?[/.]\d{4}`, dayPattern+`[/.]`+dayPattern+`[/.]\d\d`, dayPattern+`(-|\. )`+dayPattern+`(-|\. )`+yearPattern,
		`(0[1-9]|[12]\d|3[01])-(0[1-9]|[12]\d|3[01])-\d\d`, yearPattern+`[-/.] ?`+monthPattern+`[-/.] ?`+dayPattern+`\.?`,
		`(\d+[年년] ?)?\d\d?[月월]( ?\d\d?[日일])?`, timePattern+`(:\d\d|(:\d\d)? [AP]M)`)
	namedMonthPattern = compileAlternatives(
		dayPattern+`[-./ ]+`+localizedMonths+`([-./ ]+\d{2,4})?`,
		localizedMonths+`[-./ ]+(\d\d|(`+dayPattern+`,? )?`+yearPattern+`)`, `\d\d-`+localizedMonths)
	// timeSuffixPattern does not match a time before a counter, which no spreadsheet writes.
	timeSuffixPattern = regexp.MustCompile(`[ T]` + timePattern + `(:\d\d([.,]\d+)?)?( ?[+-]\d\d|[\pL. ]*([+-]\d\d:?\d\d)?)$`)
	// A spreadsheet keeps 15 digits of a number. It has not rounded a column that has an exact longer one.
	roundedNumberPattern, exactNumberPattern = compileAlternatives(`[1-9]\d{14}0+`), compileAlternatives(`[1-9]\d{14}0*[1-9]\d*`)
	// placeholderPattern matches text that may be a grade, but is no identifier.
	placeholderPattern = compileAlternatives(`n/a`, `none`, `true`, `false`, `[^\pL\pN]*`)
)

func compileAlternatives(patterns ...string) *regexp.Regexp {
	return regexp.MustCompile(`^(?i:` + strings.Join(patterns, "|") + `)$`)
}

func hasDateFormat(cell string) bool {
	date := timeSuffixPattern.ReplaceAllString(cell, "")
	// No locale writes months in upper case, whereas codes such as MAG-12 usually are.
	return dateFormatPattern.MatchString(date) || strings.ContainsFunc(date, unicode.IsLower) && namedMonthPattern.MatchString(date)
}

// CheckIdentifier rejects a warrant number or trade ID that a spreadsheet has probably rewritten, which
// would count as new and act twice. isLiteral accepts any format; literalOption is how users set it.
func (t *Table) CheckIdentifier(column, cell string, isLiteral bool, literalOption string) error {
	if err := CheckMissingValue(cell); err != nil {
		return err
	}
	var problem string
	switch cleaned := identifier.Clean(cell); {
	case strings.ContainsFunc(cell, unicode.IsControl):
		return fmt.Errorf("%.128q contains a control character", cell)
	case isLiteral:
		return nil
	case scientificPattern.MatchString(cleaned):
		problem = "has lost digits to scientific notation; format the column as text and enter it again"
	case numberFormatPattern.MatchString(cleaned) || hasDateFormat(cleaned):
		problem = "has a spreadsheet's number or date format; format the column as text"
	case roundedNumberPattern.MatchString(cleaned) && !t.hasExactNumber(column):
		problem = "may have been rounded to 15 digits; format the column as text and enter it again"
	case placeholderPattern.MatchString(cleaned):
		problem = "is a placeholder; enter the number"
	case strings.Contains(cell, "?"):
		problem = `may have lost letters to a wrong encoding; enter it again and save the sheet as "CSV UTF-8"`
	default:
		return nil
	}
	return fmt.Errorf("%.128q %s, or pass %s if it is correct", cell, problem, literalOption)
}

// hasExactNumber reports whether a cell of column matches exactNumberPattern. It reads the rows once.
func (t *Table) hasExactNumber(column string) bool {
	t.findExactColumns.Do(func() {
		t.isExactColumn = map[int]bool{}
		for row, err := range t.IterateRows {
			if err != nil {
				continue // The caller's own iteration reports it.
			}
			for index, cell := range row.Cells {
				t.isExactColumn[index] = t.isExactColumn[index] || exactNumberPattern.MatchString(cell)
			}
		}
	})
	return t.isExactColumn[t.indexesByName[column]]
}
