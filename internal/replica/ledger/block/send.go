package block

import (
	"cmp"
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

type localMessage struct {
	orderID receipt.OrderID
	encoded []byte
}

// SendMessage sends outgoing to a ledger, which may be this one. A statement or Decline must have its OrderID.
// A client is waiting for an urgent message.
func (c *Context) SendMessage(to label.LedgerID, outgoing *message.Message, urgent bool) {
	c.SendStatement(to, outgoing, nil, urgent)
}

// SendStatement is SendMessage with the encodedOrder of message.Message.AppendWithEncodedOrder.
func (c *Context) SendStatement(to label.LedgerID, outgoing *message.Message, encodedOrder []byte, urgent bool) {
	if c.Retired.Contains(to) {
		return
	}
	c.encodeBuffer = outgoing.AppendWithEncodedOrder(c.encodeBuffer[:0], encodedOrder)
	c.ChargeWork(len(c.encodeBuffer))
	if to != c.ID {
		c.Output.SendMessage(to, c.encodeBuffer, urgent)
		return
	}
	c.localMessages = state.ExtendSlice(c.localMessages)
	last := &c.localMessages[len(c.localMessages)-1]
	last.orderID, last.encoded = outgoing.OrderID, append(last.encoded[:0], c.encodeBuffer...)
}

// SendToPeers sends outgoing to each of receivers except this ledger.
func (c *Context) SendToPeers(receivers label.Set, outgoing *message.Message, urgent bool) {
	receivers.Remove(c.ID)
	for receiver := range receivers.All() {
		c.SendMessage(receiver, outgoing, urgent)
	}
}

// LoadLocalMessage removes the next message to this ledger, and reports whether there was one.
// It is valid until a call returns false.
func (c *Context) LoadLocalMessage(destination *Message) bool {
	if c.nextLocalIndex == len(c.localMessages) {
		c.localMessages, c.nextLocalIndex = c.localMessages[:0], 0
		return false
	}
	next := &c.localMessages[c.nextLocalIndex]
	c.nextLocalIndex++
	destination.Load(c.ID, c.Block.Height, &next.orderID, next.encoded)
	return true
}

// SendToIssuers urgently sends each of issuers the items of statement in which a state carries that issuer's backing.
// An order that has one item or is not complete goes to all, and encodedOrder may then replace the statement's Order
// and States. For a basket, selector may have the hashes of its items.
func (c *Context) SendToIssuers(issuers label.Set, statement *message.Message, encodedOrder []byte, selector *receipt.ItemSelector) {
	if len(statement.Order.Items) == 1 || !statement.Order.IsComplete() {
		for issuer := range issuers.All() {
			c.SendStatement(issuer, statement, encodedOrder, true)
		}
	} else if !issuers.IsEmpty() {
		// The Merkle proofs of the parts cover the input digests, which decoding may have left zero.
		c.digests.HashStates(statement)
		c.sendPartsToIssuers(issuers, *statement, *cmp.Or(selector, &receipt.ItemSelector{}))
	}
}

func (c *Context) sendPartsToIssuers(issuers label.Set, statement message.Message, selector receipt.ItemSelector) {
	itemStates := groupStatesByItem(&statement)
	selector.Order = &statement.Order.Order
	part := message.Message{Kind: statement.Kind, OrderID: statement.OrderID, Signatures: statement.Signatures, Reason: statement.Reason}
	indexes := make([]int, 0, len(itemStates))
	part.States = make([]receipt.State, 0, len(statement.States))
	for issuer := range issuers.All() {
		indexes, part.States = indexes[:0], part.States[:0]
		for index, states := range itemStates {
			if slices.ContainsFunc(states, func(input receipt.State) bool { return input.Backing.Contains(issuer) }) {
				indexes, part.States = append(indexes, index), append(part.States, states...)
			}
		}
		part.Order = selector.SelectItems(indexes)
		c.SendMessage(issuer, &part, true)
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

// OrderLists collects the order IDs of the Forget or Recovered messages to each ledger.
type OrderLists struct {
	receivers label.Set
	orderIDs  [label.MaxLedgers][]byte
}

// AddOrder lists orderID for each of receivers. It counts toward the budget at once.
func (l *OrderLists) AddOrder(context *Context, receivers label.Set, orderID *receipt.OrderID) {
	l.receivers = l.receivers.Union(receivers)
	for receiver := range receivers.All() {
		l.orderIDs[receiver] = append(l.orderIDs[receiver], orderID[:]...)
		context.ChargeWork(len(orderID))
	}
}

// SendLists sends and empties the lists.
func (l *OrderLists) SendLists(context *Context, kind message.Kind, urgent bool) {
	for receiver := range l.receivers.All() {
		for orderIDs := range slices.Chunk(l.orderIDs[receiver], message.MaxListedOrders*state.OrderIDSize) {
			context.SendMessage(receiver, &message.Message{Kind: kind, OrderIDs: orderIDs}, urgent)
		}
		l.orderIDs[receiver] = nil
	}
	l.receivers = label.Set{}
}

// SelectKeepingIssuers returns those of an order's issuers that keep its settlement until a Forget. One alone has nobody
// to tell of it. The only fast order with several issuers changes no owner, so it need not be atomic.
func SelectKeepingIssuers(issuers label.Set, destination label.LedgerID, mode receipt.Mode) label.Set {
	issuers.Remove(destination)
	if issuers.Len() < 2 || mode == receipt.ModeFast {
		return label.Set{}
	}
	return issuers
}
