package boundedjson

import (
	"encoding/json"
	"errors"
	"math/big"
	"reflect"
	"strings"
	"testing"
)

type answer struct {
	Rows []struct {
		Key  [256]byte `json:"-"`
		Data []byte    `json:"data"`
	} `json:"rows"`
	Totals map[string]*big.Int `json:"totals"`
}

func TestResultEqualsThatOfTheStandardLibrary(t *testing.T) {
	encoded := []byte(`{"ROWS":[{"data":"AQI="},{"data":null}],"unknown":[1],"totals":{"a":340282366920938463463374607431768211456,"b":null}}`)
	var actual, expected answer
	err := errors.Join(Unmarshal(encoded, &actual), json.Unmarshal(encoded, &expected))
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("result is %v with error %v, expected %v", actual.Totals, err, expected.Totals)
	}
}

func TestCostlyInputIsRefused(t *testing.T) {
	for name, encoded := range map[string]string{
		"list":    `{"rows":[{}` + strings.Repeat(",{}", 100_000) + `]}`,
		"integer": `{"totals":{"a":` + strings.Repeat("9", 1000) + `}}`,
	} {
		if err := Unmarshal([]byte(encoded), new(answer)); !errors.Is(err, ErrTooLarge) {
			t.Errorf("%s: error is %v, expected %v", name, err, ErrTooLarge)
		}
	}
}
