package transition_test

import (
	"math"
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/internal/testkit/messagetest"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// FuzzParseTransfer compares ParseTransfer with Parse, among other transfers in one hasher.
func FuzzParseTransfer(f *testing.F) {
	overflowing := messagetest.NewState(3)
	overflowing.Version = math.MaxUint64
	for kind := message.KindExport; kind <= message.KindConfirm; kind++ {
		for _, states := range [][]receipt.State{{messagetest.NewState(1)}, {messagetest.NewState(1), messagetest.NewState(2)}, {overflowing}} {
			f.Add(messagetest.NewMessage(kind, states...).AppendTo(nil), uint8(20*kind))
		}
	}
	var hasher transition.TransferHasher
	f.Fuzz(func(t *testing.T, input []byte, otherCount uint8) {
		messages := [][]byte{input}
		for number := range otherCount {
			messages = append(messages, messagetest.NewMessage(message.KindExport+message.Kind(number%3/2), messagetest.NewState(number)).AppendTo(nil))
		}
		var reused transition.Statement
		var accepted []*transition.Statement
		for _, author := range []label.LedgerID{messagetest.Source, messagetest.Destination, messagetest.Source} {
			for _, encoded := range messages {
				parsed, err := transition.ParseStatement(messagetest.Network, author, encoded)
				expected := err == nil && parsed.Kind <= message.KindSettle && parsed.Order.IsComplete() && parsed.Order.IsSingleTransfer() && parsed.Steps[0].Err == nil
				switch actual, actualErr := reused.ParseTransfer(messagetest.Network, author, encoded); {
				case actual != expected || (actualErr == nil) != (err == nil):
					t.Fatalf("%x from ledger %d: ParseTransfer returns %t and %v, expected %t and %v", encoded, author, actual, actualErr, expected, err)
				case actual:
					hasher.AddStatement(messagetest.Network, &reused, len(accepted)%2 == 0)
					accepted = append(accepted, parsed)
				case err == nil && (reused.OrderID != parsed.OrderID || !slices.Equal(reused.Digests(), parsed.Digests())):
					t.Fatalf("%x from ledger %d: ParseTransfer and Parse compute different digests", encoded, author)
				}
			}
		}
		digests := hasher.ComputeDigests()
		for index, expected := range accepted {
			consumed, produced := transition.SelectStepDigests(expected.Kind, &digests[index])
			if digests[index].OrderID != expected.OrderID || !slices.Equal([]receipt.Digest{consumed, produced}, expected.Digests()) {
				t.Fatalf("%v %d: digests are %v, expected order %v and %v", expected.Kind, index, digests[index], expected.OrderID, expected.Digests())
			}
		}
	})
}

// BenchmarkParse reports the time for the two Exports and the Settle of each of 20 transfers.
func BenchmarkParse(b *testing.B) {
	export, settle := messagetest.NewMessage(message.KindExport, messagetest.NewState(1)).AppendTo(nil), messagetest.NewMessage(message.KindSettle, messagetest.NewState(1)).AppendTo(nil)
	var statement transition.Statement
	var hasher transition.TransferHasher
	for name, parse := range map[string]func(label.LedgerID, []byte) bool{
		"separately": func(author label.LedgerID, encoded []byte) bool {
			return statement.Parse(messagetest.Network, author, encoded) == nil
		},
		"together": func(author label.LedgerID, encoded []byte) bool {
			isTransfer, _ := statement.ParseTransfer(messagetest.Network, author, encoded)
			if isTransfer {
				hasher.AddStatement(messagetest.Network, &statement, false)
			}
			return isTransfer
		},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				for index := range 60 {
					author, encoded := messagetest.Source, export
					if index%3 == 2 {
						author, encoded = messagetest.Destination, settle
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
