package proof_test

import (
	"errors"
	"testing"

	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestCheckNewKeysSkipsOnlyKnownKeys(t *testing.T) {
	validKey, smallOrderKey := receipt.PublicKey{3}, receipt.PublicKey{1}
	ledger := proof.LedgerInfo{OperatorKey: validKey}
	for index := range ledger.Replicas {
		ledger.Replicas[index].Key = validKey
	}
	first := &proof.Manifest{AuthorityKey: validKey, Ledgers: []proof.LedgerInfo{ledger}}
	second := &proof.Manifest{AuthorityKey: validKey, Ledgers: []proof.LedgerInfo{ledger, ledger}}
	second.Ledgers[1].Replicas[2].Key = smallOrderKey
	accountKey := (&receipt.Account{Threshold: 1, Members: []receipt.PublicKey{validKey}}).ComputeKey()
	accountLedger := ledger
	accountLedger.OperatorKey = accountKey
	for index, test := range []struct {
		previous, next *proof.Manifest
		expected       error
	}{
		{nil, first, nil},
		{nil, &proof.Manifest{AuthorityKey: smallOrderKey}, receipt.ErrInvalidKey},
		{first, second, receipt.ErrInvalidKey},
		{second, second, nil},
		{nil, &proof.Manifest{AuthorityKey: accountKey}, receipt.ErrInvalidKey},
		{nil, &proof.Manifest{AuthorityKey: validKey, Ledgers: []proof.LedgerInfo{accountLedger}}, receipt.ErrInvalidKey},
	} {
		if err := test.next.CheckNewKeys(test.previous); !errors.Is(err, test.expected) {
			t.Errorf("case %d: error is %v, expected %v", index, err, test.expected)
		}
	}
}
