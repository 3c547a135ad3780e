// Package messagetest builds sample messages and checks that their encodings are canonical.
package messagetest

import (
	"bytes"
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// RunFuzzTest checks that each sample decodes, that no prefix or
// extension of it does, and that whatever decodes has exactly one encoding.
func RunFuzzTest(f *testing.F, samples [][]byte, reencode func([]byte) ([]byte, error)) {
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

// MakeReencoder returns a function that decodes with parse and encodes the result.
func MakeReencoder[T any](parse func([]byte) (T, error), appendTo func(*T, []byte) []byte) func([]byte) ([]byte, error) {
	return func(encoded []byte) ([]byte, error) {
		parsed, err := parse(encoded)
		if err != nil {
			return nil, err
		}
		return appendTo(&parsed, nil), nil
	}
}

// The ledgers of the samples.
const Issuer, Source, Destination label.LedgerID = 0, 1, 2

// Network is the network of the samples.
var Network = receipt.NetworkID{7}

// NewState returns a receipt that Source controls, whose ID starts with number.
func NewState(number byte) receipt.State {
	return receipt.State{
		ID: receipt.ID{number}, Version: 3, Kind: "copper/A", Backing: receipt.Backing{{Issuer: Issuer, Quantity: 25}},
		Owner: receipt.PublicKey{9}, Controller: Source,
	}
}

// NewMessage returns a message of the given kind with every field set, about transfers of states.
func NewMessage(kind message.Kind, states ...receipt.State) *message.Message {
	built := &message.Message{
		Kind: kind, States: states, Signatures: []message.OwnerSignature{{Owner: states[0].Owner, Signature: receipt.Signature{5}}},
		Reason: message.ReasonExpired, ReceiptID: states[0].ID, Transit: receipt.Digest{4},
		Accused: 3, FaultKind: message.RequestEvidence, Payload: []byte("payload"),
	}
	built.Order.Header = receipt.OrderHeader{Destination: Destination, Deadline: 1000, Reference: "reference"}
	for _, state := range states {
		built.Order.Items = append(built.Order.Items, receipt.NewTransfer(&state, receipt.PublicKey{8}))
		built.Labels = append(built.Labels, label.New(Issuer))
	}
	built.Order.SetIssuers(states)
	built.OrderID = built.Order.Order.ComputeID(Network)
	built.OrderIDs = slices.Clone(built.OrderID[:])
	return built
}
