package wallet

import "testing"

func TestCheckSyntaxRejectsMalformedInputLists(t *testing.T) {
	for _, test := range []struct {
		operation Operation
		isValid   bool
	}{
		{&Transfer{Receipts: []string{"T#1"}}, true},
		{&Transfer{Receipts: []string{"T#1", "T#2", "T#1"}}, false},
		{&Merge{Receipts: []string{"T#1", "t#1"}}, true},
		{&Merge{Receipts: []string{"T#1"}}, false},
		{&Merge{Receipts: []string{"T#1", "T#1"}}, false},
	} {
		switch typed := test.operation.(type) {
		case *Transfer:
			typed.ToLedger = "0"
		case *Merge:
			typed.ToLedger = "0"
		}
		err := CheckSyntax(nil, test.operation)
		if (err == nil) != test.isValid {
			t.Errorf("error for %+v is %v, but isValid is %t", test.operation, err, test.isValid)
		}
	}
}
