package importer

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

func requireRefusal(t *testing.T, text, cause string) {
	t.Helper()
	_, err := parseText(text, Options{})
	if !errors.Is(err, ErrInvalidFile) || !strings.Contains(err.Error(), cause) {
		t.Errorf("file %q: error is %v, expected %q", text, err, cause)
	}
}

// buildFile returns a valid file, except that column has values.
func buildFile(column int, values ...string) string {
	lines := []string{header}
	for index, value := range values {
		cells := []string{fmt.Sprint("W", index), "tin", "A", "1", "t", "bob"}
		cells[column] = `"` + value + `"`
		lines = append(lines, strings.Join(cells, ",")+"\n")
	}
	return strings.Join(lines, "")
}

// A spreadsheet exports a cell in a currency format with its code.
func TestAmountMayHaveItsCode(t *testing.T) {
	options := Options{Manifest: &proof.Manifest{Kinds: []proof.KindInfo{{Code: "USD", Decimals: 2}}}}
	file, err := parseText(header+"W1,USD,,\"1.250,50\u00a0USD\",,bob\nW2,USD,,usd 2.000,,bob\n", options)
	if err != nil || file.Warrants[0].Quantity != 125050 || file.Warrants[1].Quantity != 200000 {
		t.Errorf("the result is %+v with error %v, expected 125050 and 200000", file, err)
	}
	if _, err := parseText(header+"W1,USD,,1.50 EUR,,bob\n", options); !errors.Is(err, ErrInvalidFile) {
		t.Errorf("for another code, error is %v, expected ErrInvalidFile", err)
	}
}

func TestMixedNumberConventionsAreRefused(t *testing.T) {
	for _, quantities := range [][]string{{"24,950", "25,125", "24.5"}, {"24.5", "24,950"}, {"24.950", "24,5"}, {"24,950", "1 024.5"}, {"0.125", "1,250"}} {
		requireRefusal(t, buildFile(columnQuantity, quantities...), "is ambiguous")
	}
	requireRefusal(t, buildFile(columnQuantity, "1,024.5", "1.024,5"), "conflicts with the decimal mark")
	file, err := parseText(buildFile(columnQuantity, "24,950", "24.5"), Options{DecimalMark: '.'})
	if err != nil || file.Warrants[0].Quantity != 24_950e9 {
		t.Errorf("with a decimal point, the result is %+v with error %v", file, err)
	}
}

func TestTruncatedFileNeverChangesAQuantity(t *testing.T) {
	for columns, lastRow := range map[string]string{"quantity,brand": "W,tin,A,t,bob,24.95,", "quantity": "W,tin,A,t,bob,24.95\n"} {
		for length := 1; length < len(lastRow); length++ {
			requireRefusal(t, "warrant,commodity,grade,unit,owner,"+columns+"\n"+lastRow[:length], "may be truncated")
		}
	}
	requireRefusal(t, "warrant,commodity,grade,unit,owner,quantity,brand\nV,tin,A,t,bob,2\nW,tin,A,t,bob,25,X\n", "6 of the header's 7 cells")
}

func TestSpreadsheetArtifactsAreRefused(t *testing.T) {
	for _, value := range []string{"#REF!", "#N/A", "#DIV/0!", "#NAME?", "#BEZUG!", "#NV", "#¡VALOR!", "#Н/Д", "######", "Err:502"} {
		for column := range columnCount {
			requireRefusal(t, buildFile(column, value), "error value")
		}
		requireRefusal(t, replaceInSample("PAMP", value), "error value")
	}
	for _, value := range []string{"NULL", "nan", "=B2"} {
		requireRefusal(t, buildFile(columnGrade, value), "missing value")
	}
	for _, number := range []string{"1234567.0", "1234567,00", "1,234,567", "1.234.567,00", "1\u00a0234\u00a0567", "'1234567", "1-Mar", "3/1/2026"} {
		requireRefusal(t, buildFile(columnWarrant, number), "number or date format")
	}
	requireRefusal(t, buildFile(columnWarrant, "1.234567E6"), "scientific notation")
	requireRefusal(t, buildFile(columnWarrant, "-"), "placeholder")
	for _, unit := range []string{"Mg", "MG", "Mt"} {
		requireRefusal(t, buildFile(columnUnit, unit), "is ambiguous")
	}
	for _, start := range []string{"PK\x03\x04\x14\x00", "\xd0\xcf\x11\xe0\xa1\xb1", `<?xml version="1.0"?>`} {
		requireRefusal(t, start, "workbook")
	}
}

func TestSpellingsOfOneNumberAreDuplicates(t *testing.T) {
	for _, numbers := range [][]string{{"W-1", "Ｗ–1"}, {"W-1", "W\u200b-1"}, {"W 1", "w  1"}, {"000123", "123"}} {
		requireRefusal(t, buildFile(columnWarrant, numbers...), "is also in row 2")
	}
}

func TestUnusualValidFilesAreAccepted(t *testing.T) {
	for text, options := range map[string]Options{
		buildFile(columnWarrant, "#123", "2026.001", "2026/17", "12E45", "MAR-1001", "W-01", "W-1"): {},
		buildFile(columnWarrant, "1.0", "123.456"):                                                  {LiteralNumbers: true},
		buildFile(columnUnit, "mg", "MT", "mt", "Kg"):                                               {},
	} {
		if _, err := parseText(text, options); err != nil {
			t.Errorf("file %q: %v", text, err)
		}
	}
	file, err := parseText(replaceInSample("brand", "\"Brand \nname\""), Options{})
	if err != nil || file.Warrants[0].Attributes[0].Name != "brand name" {
		t.Errorf("with a line break in the header, the result is %+v with error %v", file, err)
	}
}

func TestTotalsAreExactPerKind(t *testing.T) {
	large := message.Warrant{Kind: "tin/A", Quantity: math.MaxUint64}
	var actual []string
	for _, total := range ComputeTotals(nil, []message.Warrant{large, {Kind: "gold/LGD", Quantity: 1500}, large}) {
		actual = append(actual, fmt.Sprintf("%s %d %s", total.Kind, total.WarrantCount, new(proof.Manifest).FormatSum(total.Kind, total.Quantity.BigInt())))
	}
	if expected := "gold/LGD 1 1.5 g; tin/A 2 36893488147.41910323 t"; strings.Join(actual, "; ") != expected {
		t.Errorf("totals are %q, expected %q", actual, expected)
	}
}
