package challenge_test

import (
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestOnlyASecondCopyIsAWitness(t *testing.T) {
	gap := findGaps()[0]
	newView := func(id receipt.ID, version uint64, issuer label.LedgerID) message.ReceiptView {
		view := message.ReceiptView{Status: message.StatusActive, State: prooftest.NewState(issuer, 1)}
		view.State.ID, view.State.Version = id, version
		return view
	}
	newSettled := func(inputVersion uint64, output message.ReceiptView) message.Event {
		input := message.SettledInput{ReceiptVersion: message.ReceiptVersion{ID: issued.ID, Version: inputVersion}, OutputCount: 1}
		return message.Event{Kind: message.EventSettled, Inputs: []message.SettledInput{input}, Receipts: []message.ReceiptView{output}}
	}
	newRead := func(version uint64, nonce receipt.ID) message.Event {
		return message.Event{Kind: message.EventReadResult, Receipts: []message.ReceiptView{newView(issued.ID, version, 0), {State: receipt.State{ID: nonce}}}}
	}
	for name, test := range map[string]struct {
		ledger    label.LedgerID
		event     message.Event
		isWitness bool
	}{
		"second_version":             {1, newSettled(2, newView(issued.ID, 3, 0)), true},
		"second_version_at_exporter": {0, newSettled(2, newView(issued.ID, 3, 0)), false},
		"other_backing":              {1, newSettled(2, newView(issued.ID, 3, 2)), false},
		"earlier_transfer":           {1, newSettled(0, newView(issued.ID, 1, 0)), false},
		"earlier_split":              {1, newSettled(1, newView(receipt.ID{9}, 0, 0)), true},
		"split_of_second_export":     {2, newSettled(3, newView(receipt.ID{9}, 0, 0)), false},
		"later_read":                 {1, newRead(1, gap.ComputeNonce()), true},
		"earlier_read":               {1, newRead(1, receipt.ID{9}), false},
		"read_of_later_version":      {2, newRead(4, gap.ComputeNonce()), false},
	} {
		witness := (&prooftest.Chain{Ledger: test.ledger}).EmitEvent(&test.event)
		if err := gap.VerifyWitness(keyring, witness); (err == nil) != test.isWitness {
			t.Errorf("%s: error is %v, expected isWitness %t", name, err, test.isWitness)
		}
		witness.Certified.Header.Height++
		if gap.VerifyWitness(keyring, witness) == nil {
			t.Errorf("%s: an uncertified witness verifies", name)
		}
	}
}
