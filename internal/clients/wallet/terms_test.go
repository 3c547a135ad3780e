package wallet

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/receipt"
)

func TestEmptyNewOwnerIsRejected(t *testing.T) {
	for body, isValid := range map[string]bool{`{}`: true, `{"to_owner": null}`: true, `{"to_owner": "bob"}`: true, `{"to_owner": ""}`: false} {
		if err := json.Unmarshal([]byte(body), new(Transfer)); (err == nil) != isValid {
			t.Errorf("body %s: error is %v, expected isValid %t", body, err, isValid)
		}
	}
}

// A caller's unset variable must not make a lock without an expiry, which the owner cannot end.
func TestEmptyExpiryIsRejected(t *testing.T) {
	for body, isValid := range map[string]bool{`{}`: true, `{"expires": "90d"}`: true, `{"expires": ""}`: false} {
		for _, operation := range []any{new(Lock), new(Draft)} {
			if err := json.Unmarshal([]byte(body), operation); (err == nil) != isValid {
				t.Errorf("body %s of %T: error is %v, expected isValid %t", body, operation, err, isValid)
			}
		}
	}
}

func TestBlankReferenceOfAFreezeIsRejected(t *testing.T) {
	freeze := Freeze{Selection{Terms: Terms{Reference: " "}, Receipts: []string{receipt.ID{1}.String()}}}
	if err := CheckSyntax(nil, &freeze); err == nil || !strings.Contains(err.Error(), "reference") {
		t.Errorf("error is %v, expected one that names the reference", err)
	}
}
