package message_test

import (
	"math"
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// FuzzParseTransfer compares ParseTransfer with Parse, among other transfers in one hasher.
func FuzzParseTransfer(f *testing.F) {
	overflowing := newState(3)
	overflowing.Version = math.MaxUint64
	for kind := message.KindExport; kind <= message.KindConfirm; kind++ {
		for _, states := range [][]receipt.State{{newState(1)}, {newState(1), newState(2)}, {overflowing}} {
			f.Add(newMessage(kind, states...).AppendTo(nil), uint8(20*kind))
		}
	}
	var hasher receipt.TransferHasher
	f.Fuzz(func(t *testing.T, input []byte, otherCount uint8) {
		messages := [][]byte{input}
		for number := range otherCount {
			messages = append(messages, newMessage(message.KindExport+message.Kind(number%3/2), newState(number)).AppendTo(nil))
		}
		var reused message.Statement
		var accepted []*message.Statement
		for _, author := range []label.LedgerID{source, destination, source} {
			for _, encoded := range messages {
				parsed, err := message.ParseStatement(network, author, encoded)
				expected := err == nil && parsed.Kind <= message.KindSettle && parsed.Order.IsComplete() && parsed.Order.IsSingleTransfer() && parsed.Steps[0].Err == nil
				switch actual, actualErr := reused.ParseTransfer(network, author, encoded, &hasher); {
				case actual != expected || (actualErr == nil) != (err == nil):
					t.Fatalf("%x from ledger %d: ParseTransfer returns %t and %v, expected %t and %v", encoded, author, actual, actualErr, expected, err)
				case actual:
					accepted = append(accepted, parsed)
				case err == nil && (reused.OrderID != parsed.OrderID || !slices.Equal(reused.Digests(), parsed.Digests())):
					t.Fatalf("%x from ledger %d: ParseTransfer and Parse compute different digests", encoded, author)
				}
			}
		}
		digests := hasher.ComputeDigests()
		for index, expected := range accepted {
			consumed, produced := message.SelectStepDigests(expected.Kind, &digests[index])
			if digests[index].OrderID != expected.OrderID || !slices.Equal([]receipt.Digest{consumed, produced}, expected.Digests()) {
				t.Fatalf("%v %d: digests are %v, expected order %v and %v", expected.Kind, index, digests[index], expected.OrderID, expected.Digests())
			}
		}
	})
}

// BenchmarkParse reports the time for the two Exports and the Settle of each of 20 transfers.
func BenchmarkParse(b *testing.B) {
	export, settle := newMessage(message.KindExport, newState(1)).AppendTo(nil), newMessage(message.KindSettle, newState(1)).AppendTo(nil)
	var statement message.Statement
	var hasher receipt.TransferHasher
	for name, parse := range map[string]func(label.LedgerID, []byte) bool{
		"separately": func(author label.LedgerID, encoded []byte) bool {
			return statement.Parse(network, author, encoded) == nil
		},
		"together": func(author label.LedgerID, encoded []byte) bool {
			isTransfer, _ := statement.ParseTransfer(network, author, encoded, &hasher)
			return isTransfer
		},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				for index := range 60 {
					author, encoded := source, export
					if index%3 == 2 {
						author, encoded = destination, settle
					}
					if !parse(author, encoded) {
						b.Fatal("a valid statement was rejected")
					}
				}
				hasher.ComputeDigests()
			}
		})
	}
}
