package byzantine

import (
	"math/rand/v2"
	"slices"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// Role is the part that the liar must have had in the earlier order that it lies about.
type Role int

// The roles.
const (
	AnyRole Role = iota
	SourceRole
	DestinationRole
	IssuerRole
)

// LieKind is one dishonest behavior of a whole ledger.
type LieKind struct {
	Name  string
	Role  Role
	Build func(*LieContext) Lie
}

// Order is an order with its input states.
type Order struct {
	ID      receipt.OrderID
	Request *message.Request
	Inputs  []receipt.State
}

// HasRole reports whether ledger has role in o.
func (o *Order) HasRole(ledger label.LedgerID, role Role) bool {
	switch role {
	case SourceRole:
		return o.Request.Order.Sources().Contains(ledger)
	case DestinationRole:
		return o.Request.Order.Header.Destination == ledger
	case IssuerRole:
		return slices.ContainsFunc(o.Inputs, func(input receipt.State) bool { return input.Backing.Contains(ledger) })
	default:
		return true
	}
}

// SelectState returns the LieContext.State of a lie about o: the first output for DestinationRole,
// and otherwise the first input at liar. Failing that, it is the first input.
func (o *Order) SelectState(liar label.LedgerID, role Role) receipt.State {
	if outputs, err := receipt.ApplyOrder(o.ID, &o.Request.Order, o.Inputs); role == DestinationRole && err == nil {
		return outputs[0]
	}
	return o.Inputs[max(0, slices.IndexFunc(o.Inputs, func(input receipt.State) bool { return input.Controller == liar }))]
}

// LieContext holds the parameters of one lie.
type LieContext struct {
	Liar, Colluder, Victim label.LedgerID
	// Earlier is the order that the lie is about. State is one of its inputs or, for DestinationRole, its first output.
	Earlier Order
	State   receipt.State
	// BuildOrder returns a new order of state, which has its owner's valid signature if isAuthorized.
	BuildOrder func(destination label.LedgerID, state receipt.State, isAuthorized bool) Order
	// SignOrder gives order a new deadline and reference, and the signatures of the owners of states.
	SignOrder func(order receipt.Order, states []receipt.State) Order
	// Retirements are those that the authority has signed, encoded.
	Retirements map[label.LedgerID][]byte
	// Owner owns invented states.
	Owner receipt.PublicKey

	// Random, unless nil, varies the lie: it draws the fields below it from Ledgers
	// and Honest, adds receivers, and draws the values that are otherwise fixed.
	Ledgers, Honest label.Set
	Random          *rand.Rand
	// Issuer is named by invented states. Witness gets the other branch of a fork.
	Issuer, Witness label.LedgerID
	FloodCount      uint32
}

const maxRandomFloodCount = 30

// The dishonest behaviors.
var (
	DoubleSpend = LieKind{"double_spend", SourceRole, func(c *LieContext) Lie { return c.forgeExport(c.Victim, c.State, true) }}
	Fork        = LieKind{"fork", SourceRole, func(c *LieContext) Lie {
		forged := c.BuildOrder(c.Victim, c.State, true)
		return NewFork(forged.Request, forged.Inputs, chooseValue(c, c.Witness, c.Honest.Subtract(label.NewSet(c.Victim)).Members()...))
	}}
	Theft           = LieKind{"theft", DestinationRole, func(c *LieContext) Lie { return c.forgeExport(c.Victim, c.State, false) }}
	SpendAndKeep    = LieKind{"spend_and_keep", DestinationRole, DoubleSpend.Build}
	SettleAndReturn = LieKind{"settle_and_return", DestinationRole, func(c *LieContext) Lie {
		receivers := c.chooseReceivers(c.Earlier.Inputs[0].Controller)
		return Lie{Messages: []Forgery{ForgeStatement(message.KindReturn, c.Earlier.Request, c.Earlier.Inputs[:1], receivers)}}
	}}
	InventedState = LieKind{"invented_state", AnyRole, func(c *LieContext) Lie {
		return c.forgeExport(c.Victim, InventState(c.Liar, chooseValue(c, c.Issuer, c.Ledgers.Members()...), c.Owner, c.chooseBits()), true)
	}}
	InventedCopy = LieKind{"invented_copy", AnyRole, func(c *LieContext) Lie {
		state := c.State
		state.Controller, state.Version = c.Liar, state.Version+chooseValue[uint64](c, 1, 1, 2, 3, 4, 5, 6, 7, 8)
		return c.forgeExport(c.Victim, state, true)
	}}
	VersionGap = LieKind{"version_gap", SourceRole, (*LieContext).forgeVersionGap}
	// Collusion gives the colluder a second copy, which it passes on in later orders.
	Collusion          = LieKind{"collusion", SourceRole, func(c *LieContext) Lie { return c.forgeExport(c.Colluder, c.State, true) }}
	FalseConfirm       = LieKind{"false_confirm", IssuerRole, func(c *LieContext) Lie { return c.forgeNotice(message.KindConfirm) }}
	FalseDispute       = LieKind{"false_dispute", IssuerRole, func(c *LieContext) Lie { return c.forgeNotice(message.KindDispute) }}
	UnauthorizedNotice = LieKind{"unauthorized_notice", AnyRole, func(c *LieContext) Lie {
		return c.forgeNotice(chooseValue(c, message.KindSettleNotice,
			message.KindConfirm, message.KindDispute, message.KindSettleNotice, message.KindConfirmExport, message.KindForget, message.KindRecovered))
	}}
	WithheldStatements = LieKind{"withheld_statements", AnyRole, func(c *LieContext) Lie {
		return Lie{Policy: &Policy{WithholdFrom: c.chooseReceivers(c.Victim), EraseLabels: chooseValue(c, false, true, false)}}
	}}
	// EditedLabel also withholds from the issuer in its fixed form, since a confirmation would endorse the liar away.
	EditedLabel = LieKind{"edited_label", AnyRole, func(c *LieContext) Lie {
		if c.Random == nil {
			return Lie{Policy: &Policy{EraseLabels: true, WithholdFrom: label.NewSet(c.Issuer)}}
		}
		return Lie{Policy: &Policy{EraseLabels: true}}
	}}
	Disclosure      = LieKind{"disclosure", AnyRole, func(*LieContext) Lie { return Lie{Disclose: true} }}
	ParkedStepFlood = LieKind{"parked_step_flood", AnyRole, func(c *LieContext) Lie {
		flood := Flood{Issuer: chooseValue(c, c.Issuer, c.Honest.Members()...), Destination: c.Victim, Count: c.FloodCount}
		if c.Random != nil {
			flood.Count = 1 + c.Random.Uint32N(maxRandomFloodCount)
		}
		return Lie{Flood: flood}
	}}
)

// Catalog lists every LieKind. Simulator seeds draw from it by index.
var Catalog = append([]LieKind{
	DoubleSpend, Fork, Theft, SpendAndKeep, SettleAndReturn, InventedState, InventedCopy, VersionGap, Collusion,
	FalseConfirm, FalseDispute, UnauthorizedNotice, WithheldStatements, EditedLabel, Disclosure, ParkedStepFlood,
	UnknownIssuers, CompleteLabel, UnrelatedConfirms, DecoyExports, EarlyArrival, ConfirmedVariant, PartialExports, OversizedStatement,
}, CommitCatalog...)

// chooseValue returns a random one of candidates, or fixed without c.Random.
func chooseValue[T any](c *LieContext, fixed T, candidates ...T) T {
	if c.Random == nil {
		return fixed
	}
	return candidates[c.Random.IntN(len(candidates))]
}

// chooseBits returns 64 random bits, or zero without c.Random.
func (c *LieContext) chooseBits() uint64 {
	if c.Random == nil {
		return 0
	}
	return c.Random.Uint64()
}

func (c *LieContext) chooseReceivers(required label.LedgerID) label.Set {
	return label.NewBitmapSet(c.chooseBits()).Intersect(c.Ledgers).Union(label.NewSet(required))
}

func (c *LieContext) forgeExport(destination label.LedgerID, state receipt.State, isAuthorized bool) Lie {
	return c.forgeExportOf(c.BuildOrder(destination, state, isAuthorized))
}

func (c *LieContext) forgeExportOf(forged Order) Lie {
	receivers := c.chooseReceivers(forged.Request.Order.Header.Destination)
	return Lie{Messages: []Forgery{ForgeStatement(message.KindExport, forged.Request, forged.Inputs, receivers)}}
}

// forgeVersionGap exports a spent receipt again at a higher version, and confirms that, in case the liar is its issuer.
func (c *LieContext) forgeVersionGap() Lie {
	state := c.State
	state.Version += chooseValue[uint64](c, 2, 1, 2, 4, 1<<40)
	forged := c.BuildOrder(c.Victim, state, true)
	lie := c.forgeExportOf(forged)
	lie.Messages = append(lie.Messages, c.forgeConfirmations(forged)...)
	return lie
}

// forgeConfirmations returns what an issuer sends the destination before and after it has settled the order.
func (c *LieContext) forgeConfirmations(order Order) []Forgery {
	receivers := label.NewSet(c.Victim)
	return []Forgery{
		ForgeNotice(message.KindConfirmExport, order.ID, &order.Inputs[0], receivers), ForgeNotice(message.KindConfirm, order.ID, &order.Inputs[0], receivers),
	}
}

func (c *LieContext) signItems(destination label.LedgerID, states []receipt.State, items ...receipt.Item) Order {
	order := receipt.Order{Header: receipt.OrderHeader{Destination: destination}, Items: items}
	order.SetIssuers(states)
	return c.SignOrder(order, states)
}

func (c *LieContext) forgeNotice(kind message.Kind) Lie {
	receivers := c.Honest.Union(label.NewSet(c.Victim))
	return Lie{Messages: []Forgery{ForgeNotice(kind, c.Earlier.ID, &c.Earlier.Inputs[0], receivers)}}
}
