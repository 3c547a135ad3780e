package legacy

import (
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/indexkey"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

func collectIssuers(states []receipt.State) label.Set {
	var issuers label.Set
	for index := range states {
		for _, share := range states[index].Backing {
			issuers.Add(share.Issuer)
		}
	}
	return issuers
}

// sendToIssuers sends each of issuers the items of statement, whose order is
// complete, in which a state carries that issuer's backing. For an order
// with one item, encodedOrder may replace the statement's Order and States.
func (l *Ledger) sendToIssuers(statement *message.Message, encodedOrder []byte, issuers label.Set, urgent bool) {
	if len(statement.Order.Items) > 1 {
		l.sendPartsToIssuers(statement, issuers, urgent)
		return
	}
	for issuer := range issuers.All() {
		l.sendStatement(issuer, statement, encodedOrder, urgent)
	}
}

func groupStatesByItem(statement *message.Message) [][]receipt.State {
	items := statement.Order.Items
	itemStates := make([][]receipt.State, len(items))
	states := statement.States
	for index := range items {
		count := 0
		for inputIndex := range items[index].Inputs {
			if count < len(states) && states[count].ID == items[index].Inputs[inputIndex].ID {
				count++
			}
		}
		itemStates[index], states = states[:count], states[count:]
	}
	return itemStates
}

// sendPartsToIssuers is sendToIssuers for a basket.
func (l *Ledger) sendPartsToIssuers(statement *message.Message, issuers label.Set, urgent bool) {
	itemStates := groupStatesByItem(statement)
	selector := receipt.ItemSelector{Order: &statement.Order.Order}
	part := message.Message{Kind: statement.Kind, Signatures: statement.Signatures, Reason: statement.Reason}
	indexes := make([]int, 0, len(itemStates))
	part.States = make([]receipt.State, 0, len(statement.States))
	for issuer := range issuers.All() {
		indexes, part.States = indexes[:0], part.States[:0]
		for index, states := range itemStates {
			if slices.ContainsFunc(states, func(state receipt.State) bool { return state.Backing.Contains(issuer) }) {
				indexes, part.States = append(indexes, index), append(part.States, states...)
			}
		}
		part.Order = selector.SelectItems(indexes)
		l.sendMessage(issuer, &part, urgent)
	}
}

// indexStatement lets the archive find a received statement by its order and
// by the receipts that it consumes or produces.
func (l *Ledger) indexStatement(statement *preparedMessage) {
	l.output.AddIndexKey(indexkey.ForOrder(statement.OrderID))
	for index := range statement.States {
		l.output.AddIndexKey(indexkey.ForReceipt(statement.States[index].ID))
	}
	for _, step := range statement.Steps {
		for index := range step.Outputs {
			if statement.Kind == message.KindSettle && step.Item.Type != receipt.Transfer {
				l.output.AddIndexKey(indexkey.ForReceipt(step.Outputs[index].ID))
			}
		}
	}
}
