package wallet

import (
	"encoding/json"
	"testing"
)

func TestEmptyNewOwnerIsRejected(t *testing.T) {
	for body, isValid := range map[string]bool{`{}`: true, `{"to_owner": null}`: true, `{"to_owner": "bob"}`: true, `{"to_owner": ""}`: false} {
		if err := json.Unmarshal([]byte(body), new(Transfer)); (err == nil) != isValid {
			t.Errorf("body %s: error is %v, expected isValid %t", body, err, isValid)
		}
	}
}
