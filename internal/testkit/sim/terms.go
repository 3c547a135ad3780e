package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// NoticePeriodSeconds is that of a simulated network, whose runs last seconds.
const NoticePeriodSeconds = 1

// TermsGenerator turns random orders of owners into ones that set, use and try to bypass terms.
type TermsGenerator struct {
	Random   *rand.Rand
	Manifest *proof.Manifest
	// HasAccounts makes the second holder an account.
	HasAccounts bool
}

// Holder returns the key of the holder of locks with the given number. It owns nothing.
func Holder(number int) receipt.PublicKey { return Owner(100 + number) }

// GetHolder is Holder, unless HasAccounts replaces that.
func (g TermsGenerator) GetHolder(number int) receipt.PublicKey {
	if g.HasAccounts && number == 1 {
		return AccountKey(1)
	}
	return Holder(number)
}

// AddTerms changes order, which consumes inputs, at time now. It keeps the inputs. SetFreezeTimes must follow.
func (g TermsGenerator) AddTerms(order *receipt.Order, inputs []receipt.State, now receipt.Timestamp) {
	isAttack, remaining := g.Random.IntN(4) == 0, inputs
	for index := range order.Items {
		item := &order.Items[index]
		states := remaining[:len(item.Inputs)]
		remaining = remaining[len(item.Inputs):]
		if item.Type == receipt.Transfer {
			g.drawChange(&order.Header, item, &states[0], now)
		} else if order.Header.Mode == receipt.ModeFast && order.IsLocalSplit() && len(states[0].Backing) > 1 {
			signer := drawElement(g.Random, states[0].Owner, Holder(0), drawElement(g.Random, g.Manifest.ListKeys(proof.AuthorityHolder)...))
			item.Inputs[0].Authorization = &receipt.Authorization{Rule: receipt.RuleSeparate, Signers: []receipt.PublicKey{signer}}
		}
		item.Authorize(states, now)
		if isAttack {
			inputIndex := g.Random.IntN(len(states))
			item.Inputs[inputIndex].Authorization = g.drawBypass(item.Inputs[inputIndex].GetRule(), &states[inputIndex])
		}
	}
	hasTerms := slices.ContainsFunc(order.Items, func(item receipt.Item) bool { return item.Terms != nil }) ||
		slices.ContainsFunc(inputs, func(state receipt.State) bool { return state.Terms != nil })
	if hasTerms && !isAttack && !order.IsLocalSplit() {
		order.Header.Mode = receipt.ModeConfirmed
	}
}

// drawChange sometimes makes a transfer a lock, a freeze, an unfreeze or a reassignment.
func (g TermsGenerator) drawChange(header *receipt.OrderHeader, item *receipt.Item, state *receipt.State, now receipt.Timestamp) {
	rule := receipt.RuleFreeze
	switch draw := g.Random.IntN(8); {
	case state.Terms.HasFreeze() && draw < 3:
		rule = receipt.RuleReassign
	case state.Terms.HasFreeze() && draw < 6:
		item.Owner = state.Owner
	case draw == 0:
		item.Owner, item.Terms = state.Owner, &receipt.Terms{Freeze: receipt.Freeze{Reference: "court order", Since: now}}
	case draw < 4 && !state.Terms.HasLock() || draw == 1:
		expiry := drawElement(g.Random, 0, now.Add(time.Duration(g.Random.Int64N(int64(4*time.Second)))))
		item.Terms = &receipt.Terms{Lock: receipt.Lock{Holder: g.GetHolder(g.Random.IntN(2)), Purpose: receipt.PurposePledge, ExpiresAt: expiry}}
		return
	default:
		return
	}
	header.Destination, header.Mode, header.AllowTainted = state.Controller, receipt.ModeConfirmed, true
	item.Inputs[0].Authorization = g.Manifest.NewAuthorization(rule, state)
}

// drawBypass returns another rule than rule, or one with a signer replaced.
func (g TermsGenerator) drawBypass(rule receipt.Rule, state *receipt.State) *receipt.Authorization {
	rule = drawElement(g.Random, rule, receipt.RuleOwner, receipt.RuleExpiredLock, receipt.Rule(g.Random.IntN(int(receipt.RuleSeparate)+1)))
	authorization := g.Manifest.NewAuthorization(rule, state)
	if authorization != nil && g.Random.IntN(2) == 0 {
		authorization.Signers[g.Random.IntN(len(authorization.Signers))] = drawElement(g.Random, state.Owner, Holder(0), g.GetHolder(1))
	}
	return authorization
}

// SetFreezeTimes follows the last change to the deadline of order.
func SetFreezeTimes(order *receipt.Order) {
	for index := range order.Items {
		if item := &order.Items[index]; item.Terms.HasFreeze() {
			item.Terms = &receipt.Terms{Freeze: receipt.Freeze{Reference: item.Terms.Freeze.Reference, Since: order.Header.Deadline}}
		}
	}
}

// maybeAddTerms takes an order whose header is final.
func (s *Simulation) maybeAddTerms(order *receipt.Order, inputs []receipt.State) {
	if s.options.HasTerms {
		TermsGenerator{s.Random, s.Manifest, s.options.HasAccounts}.AddTerms(order, inputs, s.Now())
		SetFreezeTimes(order)
	}
}
