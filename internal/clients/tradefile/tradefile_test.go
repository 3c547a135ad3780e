package tradefile

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/receipt"
)

const header = "id,op,receipts,from_owner,to_owner\n"

// readTrades expands $X and $Y to receipt IDs. Owners are equal if their first letters are.
func readTrades(text string) ([]*Trade, error) {
	text = strings.NewReplacer("$X", receipt.ID{1}.String(), "$Y", receipt.ID{2}.String()).Replace(text)
	trades, err := Parse(strings.NewReader(text), Options{})
	if err != nil {
		return nil, err
	}
	findNoOutputs := func(*Trade) ([]receipt.ID, error) { return nil, nil }
	return trades, LinkTrades(trades, func(name string) (receipt.PublicKey, error) { return receipt.PublicKey{name[0]}, nil }, findNoOutputs)
}

func TestDependencies(t *testing.T) {
	for name, test := range map[string]struct{ rows, expected string }{
		"independent":          {"1,transfer,$X,a,b 2,transfer,$Y,a,b", ""},
		"chain":                {"1,transfer,$X,a,b 2,transfer,$X,b,a 3,transfer,$X,a,c", "1>2 2>3"},
		"sale before purchase": {"1,transfer,$X,c,d 2,transfer,$X,bob,c 3,transfer,$X,a,b", "2>1 3>2"},
		"second sale":          {"1,transfer,$X,a,b 2,transfer,$X,a,c 3,transfer,$X,b,d 4,transfer,$X,c,e", "1>3 2>4 3>2"},
		"without sellers":      {"1,transfer,$X,b,c 2,transfer,$X,, 3,transfer,$X,a,b", "1>2 2>3"},
		"two names":            {"1,transfer,$X,, 2,transfer,1#1,, 3,transfer,$X,,", "1>2 2>3"},
		"later outputs":        {"1,merge,2#1;3#1,, 2,split,$X,, 3,transfer,2#2,,", "2>3 2>1 3>1"},
		"repeated input":       {"1,merge,$X;$X,,", ""},
	} {
		trades, err := readTrades(header + strings.ReplaceAll(test.rows, " ", "\n") + "\n")
		var edges []string
		for _, trade := range trades {
			for _, dependent := range trade.Dependents {
				edges = append(edges, trade.ID+">"+dependent.ID)
			}
		}
		if err != nil || strings.Join(edges, " ") != test.expected {
			t.Errorf("%s: dependencies are %v with error %v, expected %s", name, edges, err, test.expected)
		}
	}
}

func TestConsistentChainKeepsFileOrder(t *testing.T) {
	for seed := range uint64(200) {
		random, text, seller := rand.New(rand.NewPCG(seed, 0)), header, 'a'
		for index := range 12 {
			buyer := 'a' + random.Int32N(4)
			text += fmt.Sprintf("T%d,transfer,$X,%c,%c\n", index, seller, buyer)
			seller = buyer
		}
		trades, err := readTrades(text)
		if err != nil {
			t.Fatal(err)
		}
		for index, next := range trades[1:] {
			if len(trades[index].Dependents) != 1 || trades[index].Dependents[0] != next {
				t.Fatalf("seed %d: %s does not follow the line above it in\n%s", seed, next.ID, text)
			}
		}
	}
}

func TestInvalidFiles(t *testing.T) {
	for text, expected := range map[string]string{
		"":                                 "no trade",
		`[{"id": "1"}]`:                    "one trade per line",
		`{"id": 1, "op": "merge"}`:         "the strings id and op",
		`{"id": "1", "op": "sell"}`:        `op is "sell"`,
		`{"op": "merge"}`:                  `id is ""`,
		`{"id":"1","op":"merge","to":"b"}`: `unknown field "to"`,
		`{"id":"1","op":"merge","to_owner":null}`:                    "instead of null",
		"id,op,buyer\n1,merge,b\n":                                   `column "buyer" is unknown`,
		header + "1.23E+11,transfer,$X,a,b\n":                        "format the column as text",
		header + "1,transfer,$X,a,#REF!\n":                           "error value",
		header + "1,transfer,$X,a,\xe9\n":                            "parameter encoding",
		header + "1,transfer,$X,a,b":                                 "may be truncated",
		header + "1,transfer,$X,a\n":                                 "may be truncated",
		header + "1,transfer,$X,a,\n":                                "to_owner is empty",
		header + "1,transfer,12,a,b\n":                               "hexadecimal",
		header + "1,transfer,$X,,\n1,transfer,$Y,,\n":                `line 3: id "1" is also in line 2`,
		header + "1,transfer,2#1,,\n":                                "a trade in this file",
		header + "1,split,$X,,\n2,split,1#0,,\n":                     "output number from 1",
		header + "1,transfer,$X,,\n2,split,1#2,,\n":                  "has 1 outputs",
		header + "1,transfer,2#1,,\n2,transfer,1#1,,\n":              "cycle",
		header + "1,split,2#1,,\n2,split,1#1,,\n":                    "cycle",
		header + "1,merge,3#1;$X,,\n2,transfer,$X,,\n3,split,$Y,,\n": "line 2 would run after line 3",
	} {
		_, err := readTrades(text)
		if !errors.Is(err, client.ErrInvalidFile) || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: error is %v, expected %q", text, err, expected)
		}
	}
}

// Equal operations have equal fingerprints, so a file can be resent in another form.
func TestSpreadsheetFormEqualsJSONLines(t *testing.T) {
	fromJSON, jsonError := readTrades(`{"id":"1","op":"split","receipt":"$X","quantities":["1 t","2t"],"confirmed":true}` + "\n" +
		`{"id":"2","op":"merge","receipts":["1#2","$Y"],"to_ledger":3,"from_owner":"a"}`)
	fromCSV, csvError := readTrades("\ufeffTrades of Monday\r\n\r\nID;Op;Receipts;Quantities;To Ledger;from_owner;Confirmed;Notes\r\n" +
		"1;Split;$X;\"1 t; 2t\";;;TRUE;\r\n;;;;;;;\r\n2;merge;1#2, $Y;;3.0;a;FALSE;by phone")
	if jsonError != nil || csvError != nil {
		t.Fatal(jsonError, csvError)
	}
	fromCSV[0].SetOutputs([]receipt.ID{{7}, {8}})
	resolved, err := fromCSV[1].ResolveOperation()
	if err != nil || resolved.(*wallet.Merge).Receipts[0] != (receipt.ID{8}).String() {
		t.Errorf("resolved operation is %+v with error %v, expected the second output", resolved, err)
	}
	for index, expected := range fromJSON {
		if fromCSV[index].Header != expected.Header || !reflect.DeepEqual(fromCSV[index].Operation, expected.Operation) {
			t.Errorf("operation %d is %+v, expected %+v", index, fromCSV[index].Operation, expected.Operation)
		}
	}
}
