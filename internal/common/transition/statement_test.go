package transition_test

import (
	"errors"
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/internal/testkit/messagetest"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

func FuzzParseMessage(f *testing.F) {
	var samples [][]byte
	for kind := message.KindExport; kind <= message.KindRecovered; kind++ {
		if kind.String() != "EarlierConfirmExport" {
			samples = append(samples, messagetest.NewMessage(kind, messagetest.NewState(1), messagetest.NewState(2)).AppendTo(nil))
		}
	}
	var reused transition.Statement
	messagetest.RunFuzzTest(f, samples, messagetest.MakeReencoder(func(encoded []byte) (message.Message, error) {
		if reused.Parse(messagetest.Network, messagetest.Source, encoded) == nil || reused.Parse(messagetest.Network, messagetest.Destination, encoded) == nil {
			return reused.Message, nil
		}
		return message.ParseMessage(encoded)
	}, (*message.Message).AppendTo))
}

func parseLastStep(t *testing.T, author label.LedgerID, sent *message.Message) transition.Step {
	t.Helper()
	parsed, err := transition.ParseStatement(messagetest.Network, author, sent.AppendTo(nil))
	if err != nil || parsed.OrderID != sent.OrderID {
		t.Fatalf("%v: order ID is %v and error is %v, expected %v", sent.Kind, parsed.OrderID, err, sent.OrderID)
	}
	var reloaded transition.Statement
	if err := reloaded.Reload(author, sent.AppendTo(nil), parsed.OrderID); err != nil {
		t.Fatal(err)
	}
	reloaded.BuildSteps()
	reloaded.HashSteps()
	for index, step := range reloaded.Steps {
		step.Item = parsed.Steps[index].Item
		if !reflect.DeepEqual(step, parsed.Steps[index]) {
			t.Errorf("%v: reloaded step %d is %+v, expected %+v", sent.Kind, index, step, parsed.Steps[index])
		}
	}
	return reloaded.Steps[len(parsed.Steps)-1]
}

func TestStepsConsumeWhatEarlierStepsProduce(t *testing.T) {
	parse := func(kind message.Kind, author label.LedgerID) transition.Step {
		return parseLastStep(t, author, messagetest.NewMessage(kind, messagetest.NewState(1), messagetest.NewState(2)))
	}
	export, settle := parse(message.KindExport, messagetest.Source), parse(message.KindSettle, messagetest.Destination)
	returned, restore := parse(message.KindReturn, messagetest.Destination), parse(message.KindRestore, messagetest.Source)
	for name, pair := range map[string][2]receipt.Digest{
		"input":    {export.States[0].Digest(), export.Consumed[0]},
		"Settle":   {export.Produced[0], settle.Consumed[0]},
		"output":   {settle.Produced[0], settle.Outputs[0].Digest()},
		"Return":   {export.Produced[0], returned.Consumed[0]},
		"Restore":  {returned.Produced[0], restore.Consumed[0]},
		"restored": {restore.Produced[0], restore.Outputs[0].Digest()},
	} {
		if pair[0] != pair[1] {
			t.Errorf("%s: digest is %v, expected %v", name, pair[1], pair[0])
		}
	}
	holders := []label.LedgerID{export.Holder, settle.Holder, returned.Holder, restore.Holder}
	if expected := []label.LedgerID{messagetest.Destination, messagetest.Destination, messagetest.Source, messagetest.Source}; !slices.Equal(holders, expected) {
		t.Errorf("holders are %v, expected %v", holders, expected)
	}

	part := messagetest.NewMessage(message.KindExport, messagetest.NewState(1), messagetest.NewState(2))
	part.Order, part.States, part.Labels = (&receipt.ItemSelector{Order: &part.Order.Order}).SelectItems([]int{1}), part.States[1:], nil
	if step := parseLastStep(t, messagetest.Source, part); step.Produced[0] != export.Produced[0] || step.Item.Inputs[0].ID != messagetest.NewState(2).ID {
		t.Errorf("step of the partial order is %+v, expected %+v", step, export)
	}
}

func TestStatementsInvalidInThemselves(t *testing.T) {
	valid, unbacked, exhausted := messagetest.NewState(1), messagetest.NewState(1), messagetest.NewState(1)
	unbacked.Backing, exhausted.Version = nil, math.MaxUint64
	unsigned, incomplete := messagetest.NewMessage(message.KindExport, valid), messagetest.NewMessage(message.KindSettle, valid, messagetest.NewState(2))
	unsigned.Signatures, incomplete.States = nil, incomplete.States[:1]
	misnamed, foreign := messagetest.NewMessage(message.KindExport, valid), valid
	foreign.Backing = receipt.Backing{{Issuer: messagetest.Source, Quantity: 1}}
	misnamed.Order.SetIssuers([]receipt.State{foreign})
	for name, test := range map[string]struct {
		author label.LedgerID
		sent   *message.Message
	}{
		"Export by another ledger":  {messagetest.Issuer, messagetest.NewMessage(message.KindExport, valid)},
		"Settle by another ledger":  {messagetest.Source, messagetest.NewMessage(message.KindSettle, valid)},
		"Return by another ledger":  {messagetest.Source, messagetest.NewMessage(message.KindReturn, valid)},
		"Restore by another ledger": {messagetest.Destination, messagetest.NewMessage(message.KindRestore, valid)},
		"Decline by another ledger": {messagetest.Destination, messagetest.NewMessage(message.KindDecline, valid)},
		"empty backing":             {messagetest.Source, messagetest.NewMessage(message.KindExport, unbacked)},
		"repeated input":            {messagetest.Source, messagetest.NewMessage(message.KindExport, valid, valid)},
		"issuer not in the header":  {messagetest.Source, misnamed},
		"missing signature":         {messagetest.Source, unsigned},
		"missing state":             {messagetest.Destination, incomplete},
		"Settle overflow":           {messagetest.Destination, messagetest.NewMessage(message.KindSettle, exhausted)},
		"Restore overflow":          {messagetest.Source, messagetest.NewMessage(message.KindRestore, exhausted)},
	} {
		parsed, err := transition.ParseStatement(messagetest.Network, test.author, test.sent.AppendTo(nil))
		if err == nil {
			err = parsed.Steps[0].Err
		}
		if !errors.Is(err, transition.ErrInvalidStatement) {
			t.Errorf("%s: error is %v, expected %v", name, err, transition.ErrInvalidStatement)
		}
	}
	// An honest destination returns a state whose version it refuses.
	if step := parseLastStep(t, messagetest.Destination, messagetest.NewMessage(message.KindReturn, exhausted)); step.Err != nil {
		t.Errorf("Return of the highest version: %v", step.Err)
	}
}

// TestQueuedDigestsMatchSingleDigests covers baskets that end before, at and after a batch of hashes.
func TestQueuedDigestsMatchSingleDigests(t *testing.T) {
	const otherIssuer = messagetest.Issuer + 1
	var states []receipt.State
	var parsed transition.Statement
	for number := range 40 {
		states = append(states, messagetest.NewState(byte(number+1)))
		if number%3 == 2 {
			states[number].Backing = receipt.Backing{{Issuer: otherIssuer, Quantity: 1}}
		}
		sent := messagetest.NewMessage(message.KindSettle, states...)
		err := parsed.Parse(messagetest.Network, messagetest.Destination, sent.AppendTo(nil))
		if err != nil || parsed.OrderID != sent.OrderID || len(parsed.Steps) != len(states) {
			t.Fatalf("%d states: order ID is %v with %d steps and error %v, expected %v", len(states), parsed.OrderID, len(parsed.Steps), err, sent.OrderID)
		}
		for index, step := range parsed.Steps {
			expected := [2]receipt.Digest{receipt.TransitDigest(states[index].Digest(), sent.OrderID, step.Position), step.Outputs[0].Digest()}
			if actual := [2]receipt.Digest{step.Consumed[0], step.Produced[0]}; actual != expected {
				t.Errorf("step %d of %d: digests are %v, expected %v", index, len(states), actual, expected)
			}
		}
		// A part with one item hashes that item by itself.
		part := (&receipt.ItemSelector{Order: &sent.Order.Order}).SelectItems([]int{number})
		partID, err := part.ComputeID(messagetest.Network)
		if err != nil || partID != sent.OrderID {
			t.Errorf("item %d: order ID is %v with error %v, expected %v", number, partID, err, sent.OrderID)
		}
	}
}
