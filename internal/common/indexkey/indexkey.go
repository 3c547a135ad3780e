// Package indexkey derives the keys of the archive index, which select candidate
// blocks. Keys can collide, so a reader filters the blocks' contents.
package indexkey

import (
	"encoding/binary"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/common/identifier"
	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// No query uses these two. They are still written, because replicas of different
// releases compare archive entries by a digest that covers the index keys.
const (
	// KeyChanges marks the blocks with an EventKeysChanged.
	KeyChanges uint64 = 0x9e3779b97f4a7c15
	// Faults marks the blocks with an EventLedgerFaulty.
	Faults uint64 = 0xbf58476d1ce4e5b9
)

// ForOrder returns the archive index key of an order or request ID. It
// marks the blocks that have an event with that ID or that applied a
// statement of that order from another ledger.
func ForOrder(id receipt.OrderID) uint64 { return binary.BigEndian.Uint64(id[24:]) }

// ForReceipt returns the archive index key of a receipt ID. It marks
// the blocks with an event that changed the receipt and, at its issuers, those
// that received a statement that consumes or produces it.
func ForReceipt(id receipt.ID) uint64 {
	return binary.BigEndian.Uint64(id[:]) ^ binary.BigEndian.Uint64(id[8:])
}

// ForWarrant returns the archive index key of the block that issued a
// warrant number. From rules version 2 on, blocks have the key of the normalized number.
func ForWarrant(number string) uint64 {
	return ForWarrantHash(message.HashWarrantNumber(number))
}

// ForWarrantHash is ForWarrant for a result of HashWarrantNumber.
func ForWarrantHash(hash receipt.Digest) uint64 { return binary.BigEndian.Uint64(hash[:]) }

// ForWarrantDigits returns the archive index key that the issuances of a non-ASCII number and of all its misdecoded forms share.
func ForWarrantDigits(number string, quantity uint64) uint64 {
	return ForWarrant(fmt.Sprintf("\x00%d\x00%s", quantity, identifier.ExtractDigits(number)))
}

// AppendWarrantDigitKeys appends ForWarrantDigits for each non-ASCII number that event issued.
func AppendWarrantDigitKeys(keys []uint64, event *message.Event) []uint64 {
	for index, warrant := range event.Warrants {
		if identifier.DependsOnEncoding(warrant.Number) {
			keys = append(keys, ForWarrantDigits(warrant.Number, event.Receipts[index].State.Backing.Total()))
		}
	}
	return keys
}

// ForOwner returns the archive index key of an owner, from at least the first 8 bytes of its public key.
func ForOwner(prefix []byte) uint64 { return binary.BigEndian.Uint64(prefix) }

// appendNewOwner omits a repetition of the last key, as the receipts of a basket or a merge mostly have one owner.
func appendNewOwner(keys []uint64, prefix []byte) []uint64 {
	if key := ForOwner(prefix); len(keys) == 0 || keys[len(keys)-1] != key {
		return append(keys, key)
	}
	return keys
}

// AppendEventKeys appends the keys of the order and of the receipts that event changed.
func AppendEventKeys(keys []uint64, event *message.Event) []uint64 {
	if event.ID != (receipt.OrderID{}) {
		keys = append(keys, ForOrder(event.ID))
	}
	if event.Kind == message.EventReadResult {
		return keys
	}
	for index := range event.Receipts {
		keys = append(keys, ForReceipt(event.Receipts[index].State.ID))
	}
	for index := range event.Versions {
		keys = append(keys, ForReceipt(event.Versions[index].ID))
	}
	for index := range event.Inputs {
		if input := &event.Inputs[index]; input.ID != event.Receipts[input.FirstOutput].State.ID {
			keys = append(keys, ForReceipt(input.ID))
		}
	}
	return keys
}

// AppendStatementKeys appends the keys of the order and of the receipts that statement, which receiver has got, consumes or produces.
func AppendStatementKeys(keys []uint64, statement *transition.Statement, receiver label.LedgerID) []uint64 {
	keys = append(keys, ForOrder(statement.OrderID))
	for index := range statement.States {
		keys = append(keys, ForReceipt(statement.States[index].ID))
	}
	if order := &statement.Order; statement.Kind == message.KindExport && order.Header.NamesIssuers() {
		keys = AppendNewIDKeys(keys, &statement.OrderID, order, receiver)
	}
	if statement.Kind != message.KindSettle {
		return keys
	}
	for index := range statement.Steps {
		if step := &statement.Steps[index]; step.Item.Type != receipt.Transfer {
			for outputIndex := range step.Outputs {
				keys = append(keys, ForReceipt(step.Outputs[outputIndex].ID))
			}
		}
	}
	return keys
}

// AppendNewIDKeys appends the keys of the receipts that order creates, but for the outputs of a split that lack the backing of issuer.
// An issuer's only record of a merge or split can be its Export or its own request, since a SettleNotice names no receipt.
func AppendNewIDKeys(keys []uint64, orderID *receipt.OrderID, order *receipt.PartialOrder, issuer label.LedgerID) []uint64 {
	for itemIndex := range order.Items {
		item := &order.Items[itemIndex]
		for index := range item.OutputCount() {
			if item.Type == receipt.Merge || item.Type == receipt.Split && item.Outputs[index].Backing.Contains(issuer) {
				keys = append(keys, ForReceipt(item.DeriveOutputID(*orderID, &order.Header, receipt.Position{Item: order.ItemIndex(itemIndex), Index: index})))
			}
		}
	}
	return keys
}

// AppendEventOwnerKeys appends the keys of the owners and holders that event names, and Stock, Retirements and the keys of AppendWarrantDigitKeys,
// which are not among the keys of the execution either.
func AppendEventOwnerKeys(keys []uint64, event *message.Event) []uint64 {
	if event.Kind == message.EventReadResult { // Anyone can cause one, and no feed has it.
		return keys
	}
	for index := range event.Receipts {
		state := &event.Receipts[index].State
		keys = appendNewOwner(keys, state.Owner[:])
		if state.Terms.HasLock() {
			keys = append(keys, ForOwner(state.Terms.Lock.Holder[:]))
		}
	}
	for index := range event.Inputs {
		input := &event.Inputs[index]
		keys = appendNewOwner(keys, input.OwnerPrefix[:])
		if input.HasHolder() {
			keys = append(keys, ForOwner(input.HolderPrefix[:]))
		}
	}
	return AppendWarrantDigitKeys(appendStatementEventKeys(keys, event), event)
}

// AppendRequestOwnerKeys appends the keys of the owners and named holders of request's inputs, which a source's events do not name.
// It adds Stock if an input may be locked or frozen.
func AppendRequestOwnerKeys(keys []uint64, request *message.Request) []uint64 {
	if request.HasHolder() {
		keys = append(keys, ForOwner(request.Holder[:]))
	}
	if request.Kind == message.RequestRedeem {
		return append(keys, ForOwner(request.Input.Owner[:]))
	}
	for _, input := range request.Order.Inputs {
		keys = appendNewOwner(keys, input.Owner[:])
		if holder := input.GetNamedHolder(); holder != nil {
			keys = append(keys, ForOwner(holder[:]))
		}
		if input.GetRule() != receipt.RuleOwner {
			keys = append(keys, Stock)
		}
	}
	return keys
}
