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

// FuzzOrderIDHasher compares the IDs of Check and the hasher with ComputeID, among other transfers in one hasher.
func FuzzOrderIDHasher(f *testing.F) {
	overflowing := messagetest.NewState(3)
	overflowing.Version = math.MaxUint64
	for kind := message.KindExport; kind <= message.KindConfirm; kind++ {
		for _, states := range [][]receipt.State{{messagetest.NewState(1)}, {messagetest.NewState(1), messagetest.NewState(2)}, {overflowing}} {
			f.Add(messagetest.NewMessage(kind, states...).AppendTo(nil), uint8(20*kind))
		}
	}
	var hasher transition.OrderIDHasher
	f.Fuzz(func(t *testing.T, input []byte, otherCount uint8) {
		messages := [][]byte{input}
		for number := range otherCount {
			messages = append(messages, messagetest.NewMessage(message.KindExport+message.Kind(number%3/2), messagetest.NewState(number)).AppendTo(nil))
		}
		var reused transition.Statement
		var expectedIDs []receipt.OrderID
		for _, author := range []label.LedgerID{messagetest.Source, messagetest.Destination, messagetest.Source} {
			for _, encoded := range messages {
				lacksID, err := reused.Check(messagetest.Network, author, encoded)
				if err != nil || !reused.Kind.IsStatement() {
					continue
				}
				parsed, _ := message.ParseMessage(encoded)
				expectedID, err := parsed.Order.ComputeID(messagetest.Network)
				switch {
				case err != nil || lacksID != (parsed.Order.IsComplete() && parsed.Order.IsSingleTransfer()):
					t.Fatalf("%x from ledger %d: Check returns lacksID %t, and the error of ComputeID is %v", encoded, author, lacksID, err)
				case lacksID:
					hasher.AddTransfer(messagetest.Network, &reused.Order.Order, &reused.States[0])
					expectedIDs = append(expectedIDs, expectedID)
				case reused.OrderID != expectedID:
					t.Fatalf("%x from ledger %d: order ID is %v, expected %v", encoded, author, reused.OrderID, expectedID)
				}
			}
		}
		if actualIDs := hasher.ComputeIDs(); !slices.Equal(actualIDs, expectedIDs) {
			t.Fatalf("order IDs are %v, expected %v", actualIDs, expectedIDs)
		}
	})
}

// BenchmarkParse reports the time for the two Exports and the Settle of each of 20 transfers.
func BenchmarkParse(b *testing.B) {
	export, settle := messagetest.NewMessage(message.KindExport, messagetest.NewState(1)).AppendTo(nil), messagetest.NewMessage(message.KindSettle, messagetest.NewState(1)).AppendTo(nil)
	var statement transition.Statement
	var hasher transition.OrderIDHasher
	for name, parse := range map[string]func(label.LedgerID, []byte) bool{
		"separately": func(author label.LedgerID, encoded []byte) bool {
			return statement.Parse(messagetest.Network, author, encoded) == nil
		},
		"together": func(author label.LedgerID, encoded []byte) bool {
			isTransfer, _ := statement.Check(messagetest.Network, author, encoded)
			if isTransfer {
				hasher.AddTransfer(messagetest.Network, &statement.Order.Order, &statement.States[0])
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
				hasher.ComputeIDs()
			}
		})
	}
}
