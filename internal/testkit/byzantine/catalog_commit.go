package byzantine

import (
	"slices"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// The lies of the commit protocol: each of its messages, whatever the state of the order, to some of the order's ledgers.
var (
	FalseConfirmExport = LieKind{"false_confirm_export", IssuerRole, func(c *LieContext) Lie { return c.forgeOrderNotice(message.KindConfirmExport) }}
	FalseRecovered     = LieKind{"false_recovered", IssuerRole, func(c *LieContext) Lie { return c.forgeOrderNotice(message.KindRecovered) }}
	IssuerDecline      = LieKind{"issuer_decline", IssuerRole, func(c *LieContext) Lie { return c.forgeDecline(message.ReasonIssuerDeclined) }}
	SourceDecline      = LieKind{"source_decline", SourceRole, func(c *LieContext) Lie { return c.forgeDecline(message.ReasonUntrusted) }}
	FalseExport        = LieKind{"false_export", SourceRole, func(c *LieContext) Lie { return c.forgeSourceStatement(message.KindExport, c.Liar) }}
	FalseRestore       = LieKind{"false_restore", SourceRole, func(c *LieContext) Lie { return c.forgeSourceStatement(message.KindRestore, c.Liar) }}
	FalseSettleNotice  = LieKind{"false_settle_notice", DestinationRole, func(c *LieContext) Lie { return c.forgeOrderNotice(message.KindSettleNotice) }}
	FalseForget        = LieKind{"false_forget", DestinationRole, func(c *LieContext) Lie { return c.forgeOrderNotice(message.KindForget) }}
	FalseReturn        = LieKind{"false_return", DestinationRole, func(c *LieContext) Lie {
		return c.forgeSourceStatement(message.KindReturn, chooseValue(c, c.Earlier.Inputs[0], c.Earlier.Inputs...).Controller)
	}}
	// FalseSettle also settles orders that an issuer has declined, or of which it has reserved only some inputs.
	FalseSettle = LieKind{"false_settle", DestinationRole, func(c *LieContext) Lie {
		return Lie{Messages: []Forgery{ForgeStatement(message.KindSettle, c.Earlier.Request, c.Earlier.Inputs, c.chooseParticipants(c.Earlier))}}
	}}
	// PartialSettle settles only the first item.
	PartialSettle = LieKind{"partial_settle", DestinationRole, func(c *LieContext) Lie {
		selector := receipt.ItemSelector{Order: &c.Earlier.Request.Order}
		settle := message.Message{Kind: message.KindSettle, Order: selector.SelectItems([]int{0})}
		settle.States = c.Earlier.Inputs[:settle.Order.InputCount()]
		return Lie{Messages: []Forgery{{To: c.chooseParticipants(c.Earlier), Encoded: settle.AppendTo(nil)}}}
	}}
	// FalseSealed precedes the liar's Recovered, or names a ledger that the authority has not retired.
	FalseSealed = LieKind{"false_sealed", AnyRole, func(c *LieContext) Lie {
		accused := chooseValue(c, c.Earlier.Request.Order.Header.Destination, c.Ledgers.Members()...)
		sealed := message.Message{Kind: message.KindSealed, Accused: accused, Payload: c.Retirements[accused]}
		if sealed.Payload == nil {
			sealed.Payload = c.Retirements[chooseValue(c, accused, c.Ledgers.Members()...)]
		}
		return Lie{Messages: []Forgery{{To: c.chooseReceivers(c.Victim), Encoded: sealed.AppendTo(nil)}}}
	}}
	WithheldKind = LieKind{"withheld_kind", AnyRole, func(c *LieContext) Lie {
		return Lie{Policy: &Policy{WithholdFrom: c.chooseReceivers(c.Victim), WithheldKind: chooseValue(c, message.KindSettleNotice, withholdableKinds...)}}
	}}
	// WrongIssuers exports a receipt under a signed header that has another issuer, one more issuer, or a wrong count.
	WrongIssuers = LieKind{"wrong_issuers", DestinationRole, func(c *LieContext) Lie {
		other := InventState(c.Liar, chooseValue(c, c.Liar, c.Ledgers.Members()...), c.Owner, 0)
		return c.forgeTransferWithIssuers(chooseValue(c, []receipt.State{c.State, c.State}, []receipt.State{other}, []receipt.State{c.State, other}))
	}}
	// EarlierHeader exports a receipt under a header without issuers.
	EarlierHeader = LieKind{"earlier_header", DestinationRole, func(c *LieContext) Lie { return c.forgeTransferWithIssuers(nil) }}
)

// CommitCatalog lists these lies. It is part of Catalog.
var CommitCatalog = []LieKind{
	FalseConfirmExport, FalseRecovered, IssuerDecline, SourceDecline, FalseExport, FalseRestore, FalseSettleNotice, FalseForget,
	FalseReturn, FalseSettle, PartialSettle, FalseSealed, WithheldKind, WrongIssuers, EarlierHeader,
}

// chooseParticipants returns all the ledgers of order, or a random subset of them.
func (c *LieContext) chooseParticipants(order Order) label.Set {
	header := &order.Request.Order.Header
	participants := order.Request.Order.Sources().Union(label.NewSet(header.Destination))
	for _, input := range order.Inputs {
		participants = participants.Union(input.Backing.Issuers())
	}
	participants = participants.Intersect(c.Ledgers)
	return chooseValue(c, participants, participants, participants.Intersect(label.NewBitmapSet(c.chooseBits())))
}

func (c *LieContext) forgeOrderNotice(kind message.Kind) Lie {
	return Lie{Messages: []Forgery{ForgeNotice(kind, c.Earlier.ID, &c.Earlier.Inputs[0], c.chooseParticipants(c.Earlier))}}
}

func (c *LieContext) forgeDecline(reason message.Reason) Lie {
	order := c.Earlier.Request.Order
	decline := message.Message{Kind: message.KindDecline, Order: receipt.PartialOrder{Order: order}, Reason: reason, Issuer: c.Liar}
	return Lie{Messages: []Forgery{{To: label.NewSet(order.Header.Destination), Encoded: decline.AppendTo(nil)}}}
}

// forgeSourceStatement returns a statement about the inputs of c.Earlier that are at source.
func (c *LieContext) forgeSourceStatement(kind message.Kind, source label.LedgerID) Lie {
	states := slices.DeleteFunc(slices.Clone(c.Earlier.Inputs), func(state receipt.State) bool { return state.Controller != source })
	return Lie{Messages: []Forgery{ForgeStatement(kind, c.Earlier.Request, states, c.chooseParticipants(c.Earlier))}}
}

// forgeTransferWithIssuers exports c.State under a header with the issuers of headerStates. If the liar is the destination, it also settles the order.
func (c *LieContext) forgeTransferWithIssuers(headerStates []receipt.State) Lie {
	order := receipt.Order{Header: receipt.OrderHeader{Destination: chooseValue(c, c.Victim, c.Victim, c.Liar)}, Items: []receipt.Item{receipt.NewTransfer(&c.State, c.State.Owner)}}
	if headerStates != nil {
		order.SetIssuers(headerStates)
	}
	if order.AllowsFastMode() {
		order.Header.Mode = chooseValue(c, receipt.ModeConfirmed, receipt.ModeConfirmed, receipt.ModeFast)
	}
	forged := c.SignOrder(order, []receipt.State{c.State})
	receivers := c.State.Backing.Issuers().Intersect(c.Ledgers).Union(label.NewSet(order.Header.Destination))
	lie := Lie{Messages: append([]Forgery{ForgeStatement(message.KindExport, forged.Request, forged.Inputs, receivers)}, c.forgeConfirmations(forged)...)}
	if order.Header.Destination == c.Liar {
		lie.Messages = append(lie.Messages, ForgeStatement(message.KindSettle, forged.Request, forged.Inputs, receivers))
	}
	return lie
}
