package message_test

import (
	"bytes"
	"errors"
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const issuer, source, destination label.LedgerID = 0, 1, 2

var network = receipt.NetworkID{7}

func newState(number byte) receipt.State {
	return receipt.State{
		ID: receipt.ID{number}, Version: 3, Kind: "copper/A", Backing: receipt.Backing{{Issuer: issuer, Quantity: 25}},
		Owner: receipt.PublicKey{9}, Controller: source,
	}
}

// newMessage returns a message of the given kind with every field set, about transfers of states.
func newMessage(kind message.Kind, states ...receipt.State) *message.Message {
	built := &message.Message{
		Kind: kind, States: states, Signatures: []message.OwnerSignature{{Owner: states[0].Owner, Signature: receipt.Signature{5}}},
		Reason: message.ReasonExpired, ReceiptID: states[0].ID, Transit: receipt.Digest{4},
		Accused: 3, FaultKind: message.RequestEvidence, Payload: []byte("payload"),
	}
	built.Order.Header = receipt.OrderHeader{Destination: destination, Deadline: 1000, Reference: "reference"}
	for _, state := range states {
		built.Order.Items = append(built.Order.Items, receipt.NewTransfer(&state, receipt.PublicKey{8}))
		built.Labels = append(built.Labels, label.New(issuer))
	}
	built.OrderID = built.Order.Order.ComputeID(network)
	return built
}

// fuzzCanonicalEncoding checks that each sample decodes, that no prefix or
// extension of it does, and that whatever decodes has exactly one encoding.
func fuzzCanonicalEncoding(f *testing.F, samples [][]byte, reencode func([]byte) ([]byte, error)) {
	for _, sample := range samples {
		f.Add(sample)
		extended := append(slices.Clone(sample), 0)
		for size := range len(extended) + 1 {
			if _, err := reencode(extended[:size]); (err == nil) != (size == len(sample)) {
				f.Fatalf("%d bytes of the %d-byte sample %x: error is %v", size, len(sample), sample, err)
			}
		}
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if reencoded, err := reencode(encoded); err == nil && !bytes.Equal(reencoded, encoded) {
			t.Fatalf("%x decodes, but encodes as %x", encoded, reencoded)
		}
	})
}

// makeReencoder returns a function that decodes with parse and encodes the result.
func makeReencoder[T any](parse func([]byte) (T, error), appendTo func(*T, []byte) []byte) func([]byte) ([]byte, error) {
	return func(encoded []byte) ([]byte, error) {
		parsed, err := parse(encoded)
		if err != nil {
			return nil, err
		}
		return appendTo(&parsed, nil), nil
	}
}

func FuzzParseMessage(f *testing.F) {
	var samples [][]byte
	for kind := message.KindExport; kind <= message.KindProbeReply; kind++ {
		samples = append(samples, newMessage(kind, newState(1), newState(2)).AppendTo(nil))
	}
	var reused message.Statement
	fuzzCanonicalEncoding(f, samples, makeReencoder(func(encoded []byte) (message.Message, error) {
		if reused.Parse(network, source, encoded) == nil || reused.Parse(network, destination, encoded) == nil {
			return reused.Message, nil
		}
		return message.ParseMessage(encoded)
	}, (*message.Message).AppendTo))
}

func parseLastStep(t *testing.T, author label.LedgerID, sent *message.Message) message.Step {
	t.Helper()
	parsed, err := message.ParseStatement(network, author, sent.AppendTo(nil))
	if err != nil || parsed.OrderID != sent.OrderID {
		t.Fatalf("%v: order ID is %v and error is %v, expected %v", sent.Kind, parsed.OrderID, err, sent.OrderID)
	}
	var reloaded message.Statement
	reloaded.Reload(author, sent.AppendTo(nil), parsed.OrderID, parsed.Digests())
	for index, step := range reloaded.Steps {
		step.Item = parsed.Steps[index].Item
		if !reflect.DeepEqual(step, parsed.Steps[index]) {
			t.Errorf("%v: reloaded step %d is %+v, expected %+v", sent.Kind, index, step, parsed.Steps[index])
		}
	}
	return reloaded.Steps[len(parsed.Steps)-1]
}

func TestStepsConsumeWhatEarlierStepsProduce(t *testing.T) {
	parse := func(kind message.Kind, author label.LedgerID) message.Step {
		return parseLastStep(t, author, newMessage(kind, newState(1), newState(2)))
	}
	export, settle := parse(message.KindExport, source), parse(message.KindSettle, destination)
	returned, restore := parse(message.KindReturn, destination), parse(message.KindRestore, source)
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
	if expected := []label.LedgerID{destination, destination, source, source}; !slices.Equal(holders, expected) {
		t.Errorf("holders are %v, expected %v", holders, expected)
	}

	part := newMessage(message.KindExport, newState(1), newState(2))
	part.Order, part.States, part.Labels = (&receipt.ItemSelector{Order: &part.Order.Order}).SelectItems([]int{1}), part.States[1:], nil
	if step := parseLastStep(t, source, part); step.Produced[0] != export.Produced[0] || step.Item.Inputs[0].ID != newState(2).ID {
		t.Errorf("step of the partial order is %+v, expected %+v", step, export)
	}
}

func TestStatementsInvalidInThemselves(t *testing.T) {
	valid, unbacked, exhausted := newState(1), newState(1), newState(1)
	unbacked.Backing, exhausted.Version = nil, math.MaxUint64
	unsigned, incomplete := newMessage(message.KindExport, valid), newMessage(message.KindSettle, valid, newState(2))
	unsigned.Signatures, incomplete.States = nil, incomplete.States[:1]
	for name, test := range map[string]struct {
		author label.LedgerID
		sent   *message.Message
	}{
		"Export by another ledger":  {issuer, newMessage(message.KindExport, valid)},
		"Settle by another ledger":  {source, newMessage(message.KindSettle, valid)},
		"Return by another ledger":  {source, newMessage(message.KindReturn, valid)},
		"Restore by another ledger": {destination, newMessage(message.KindRestore, valid)},
		"Decline by another ledger": {issuer, newMessage(message.KindDecline, valid)},
		"empty backing":             {source, newMessage(message.KindExport, unbacked)},
		"repeated input":            {source, newMessage(message.KindExport, valid, valid)},
		"missing signature":         {source, unsigned},
		"missing state":             {destination, incomplete},
		"Settle overflow":           {destination, newMessage(message.KindSettle, exhausted)},
		"Restore overflow":          {source, newMessage(message.KindRestore, exhausted)},
	} {
		parsed, err := message.ParseStatement(network, test.author, test.sent.AppendTo(nil))
		if err == nil {
			err = parsed.Steps[0].Err
		}
		if !errors.Is(err, message.ErrInvalidStatement) {
			t.Errorf("%s: error is %v, expected %v", name, err, message.ErrInvalidStatement)
		}
	}
	// An honest destination returns a state whose version it refuses.
	if step := parseLastStep(t, destination, newMessage(message.KindReturn, exhausted)); step.Err != nil {
		t.Errorf("Return of the highest version: %v", step.Err)
	}
}
