package importer

import (
	_ "embed"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"

	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

//go:embed testdata/warrants.csv
var sampleFile string

const header = "warrant,commodity,grade,quantity,unit,owner\n"

func parseText(text string, options Options) (*File, error) {
	options.ResolveOwner = func(name string) (receipt.PublicKey, error) {
		if name != "alice" && name != "bob" {
			return receipt.PublicKey{}, fmt.Errorf("unknown owner %q", name)
		}
		return receipt.PublicKey{name[0]}, nil
	}
	options.ListOwnerNames = func() ([]string, error) { return []string{"alice", "alice-2", "bob"}, nil }
	return Parse(strings.NewReader(text), options)
}

func replaceInSample(pairs ...string) string {
	return strings.NewReplacer(pairs...).Replace(sampleFile)
}

func TestVariantsGiveTheSameWarrants(t *testing.T) {
	expected, err := parseText(sampleFile, Options{})
	if err != nil {
		t.Fatal(err)
	}
	gold := message.Warrant{Number: "AU-7", Kind: "gold/LGD", Quantity: 38_879_346, Owner: receipt.PublicKey{'b'}, Attributes: []message.Attribute{
		{Name: "brand", Value: "PAMP"}, {Name: "facility", Value: "Zürich"}, {Name: "stored", Value: "2026-11-30"},
	}}
	if first := expected.Warrants[0]; first.Number != "000123" || first.Quantity != 24_950_000_000 || !reflect.DeepEqual(expected.Warrants[2], gold) {
		t.Fatalf("sample was read as %+v", expected.Warrants)
	}
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(replaceInSample(", ", ", ", ",", "\t"))
	windows, _ := charmap.Windows1252.NewEncoder().String(sampleFile)
	headerLine, _, _ := strings.Cut(sampleFile, "\n")
	for name, text := range map[string]string{
		"byte-order mark":  "\ufeff" + replaceInSample("\n", "\r\n"),
		"carriage returns": replaceInSample("\n", "\r"),
		"UTF-16 with tabs": utf16,
		"windows-1252":     windows,
		"decimal commas":   "sep=;\n" + replaceInSample(", ", ", ", ",", ";", "24.95", "24,950", "25012.5", "25.012,5", "1250", "1.250"),
		"grouping":         replaceInSample("25012.5", "25'012.5", "1250", "1 250", "5000000", "5\u00a0000\u00a0000"),
		"comma grouping":   replaceInSample("25012.5", `"25,012.5"`, "1250", `"1,250"`),
		"wrapped header":   replaceInSample("quantity", "\"Quantity\r\n\""),
		"spaced kind":      replaceInSample("copper,A", "cop\u200bper,Ａ"),
		"letter case":      replaceInSample(headerLine, strings.ToUpper(headerLine), "copper,A", "Copper,a", "kg", "KG", "ozt", "Troy Ounces"),
		"title and empty":  "Stock \"March\",,\n\n" + replaceInSample("\n", ",,\n,,,\n\n"),
		"repeated header":  replaceInSample("AU-7", headerLine+"\nAU-7"),
		"padding":          replaceInSample("alice,", " alice , ", "000123", `"=""000123"""`),
	} {
		var options Options
		if name == "windows-1252" {
			options.Encoding = name
		}
		if actual, err := parseText(text, options); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: result is %+v with error %v, expected %+v", name, actual, err, expected)
		}
	}
}

func TestErrorsNameRowAndColumn(t *testing.T) {
	for expected, text := range map[string]string{
		`row 2, column 4 "quantity": "1.250" is ambiguous`:              header + "W,tin,A,1.250,t,bob",
		`"1,5" conflicts with the decimal mark '.' of "24.95" in row 2`: replaceInSample("1250", `"1,5"`),
		`row 4, column 4 "quantity": 400 ozt is not a whole number`:     replaceInSample("1250", "400"),
		`row 4, column 4 "quantity": "-5" is not a positive number`:     replaceInSample("1250", "-5", "shed 4", "shed\n4"),
		`row 3, column 5 "unit"`:                                        replaceInSample("kg", "oz"),
		`row 4, column 1 "warrant": "cu-124" is also in row 3`:          replaceInSample("AU-7", "cu-124"),
		`row 2, column 1 "warrant": "1.23E+11" has lost digits`:         replaceInSample("000123", "1.23E+11"),
		`row 7, column 6 "owner": unknown owner "eve"`:                  "Title\n\n" + replaceInSample("bob", "eve"),
		`row 3, column 7 "facility": the text is not valid`:             replaceInSample("ö", "\xf6"),
		`row 2, column 11: "2026-03-14" has no header`:                  replaceInSample(`"`, ""),
		`row 2, column 7 "facility": extraneous or missing "`:           replaceInSample(`4"`, "4"),
		`row 6, column 2 "commodity": the cell is empty`:                sampleFile + "Total,,,,,,,,,",
		`the header in row 1 has no column named quantity`:              replaceInSample("quantity", "weight"),
		`two columns named "brand"`:                                     replaceInSample("origin", "Brand"),
		`no row below the header`:                                       header,
		`and 9 more invalid rows`:                                       header + strings.Repeat("W,tin,A,1,t,bob\n", 30),
	} {
		if file, err := parseText(text, Options{}); file != nil || !errors.Is(err, ErrInvalidFile) || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %s", err, expected)
		}
	}
}

func TestOptionsResolveAmbiguityAndRounding(t *testing.T) {
	for mark, expected := range map[byte]uint64{'.': 1250, ',': 1_250_000} {
		file, err := parseText(header+"W1,tin,A,1.250,g,bob\nW2,gold,A,400,ozt,bob", Options{DecimalMark: mark, RoundDown: true})
		if err != nil || file.Warrants[0].Quantity != expected || file.Warrants[1].Quantity != 12_441_390 || file.RoundedCount != 1 {
			t.Errorf("decimal mark %q: result is %+v with error %v", mark, file, err)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(sampleFile)
	f.Fuzz(func(t *testing.T, text string) {
		file, err := parseText(text, Options{})
		if errors.Is(err, ErrInvalidFile) {
			return
		}
		numbers := map[string]bool{}
		for _, warrant := range file.Warrants {
			if warrant.Validate() != nil || numbers[warrant.Number] {
				t.Fatalf("accepted the invalid or repeated warrant %+v", warrant)
			}
			numbers[warrant.Number] = true
		}
	})
}

func BenchmarkParse100000Rows(b *testing.B) {
	text := []byte(strings.TrimSpace(header) + ",facility,brand\n")
	for index := range 100_000 {
		text = fmt.Appendf(text, "W-%07d,copper,A,24.%04d,t,alice,Antwerp,Aurubis\n", index, index%9973)
	}
	for b.Loop() {
		if _, err := parseText(string(text), Options{}); err != nil {
			b.Fatal(err)
		}
	}
}
