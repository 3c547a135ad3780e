package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// shareKey identifies one owner's metal of one issuer under the same terms.
type shareKey struct {
	owner  receipt.PublicKey
	issuer label.LedgerID
	terms  receipt.Terms
}

func (k shareKey) String() string {
	return fmt.Sprintf("%x/%d/%x/%d/%s", k.owner[:4], k.issuer, k.terms.Lock.Holder[:4], k.terms.Lock.ExpiresAt, k.terms.Freeze.Reference)
}

// shares has no zero values.
type shares map[shareKey]int64

// addBacking omits the metal of the retired issuers, which is not replaced. sign is 1 or -1.
func (s shares) addBacking(owner receipt.PublicKey, terms receipt.Terms, backing receipt.Backing, sign int64, retired label.Set) {
	for _, share := range backing {
		key := shareKey{owner, share.Issuer, terms}
		s[key] += sign * int64(share.Quantity)
		if s[key] == 0 || retired.Contains(share.Issuer) {
			delete(s, key)
		}
	}
}

// applyOrder returns the shares after the request of terms.
func (s shares) applyOrder(terms *call, retired label.Set) shares {
	next := maps.Clone(s)
	if terms.Warrant != "" {
		next.addBacking(terms.Owner, receipt.Terms{}, terms.Views[0].State.Backing, 1, retired)
	}
	for index, input := range terms.Inputs {
		next.addBacking(input.Owner, input.Terms.GetValue(), input.Backing, -1, retired)
		if !terms.IsRedemption {
			next.addBacking(terms.getNewOwner(index), terms.getNewTerms(index), input.Backing, 1, retired)
		}
	}
	return next
}

// getKind takes an order, or a saved issuance.
func (c *call) getKind() string {
	if len(c.Inputs) > 0 {
		return c.Inputs[0].Kind
	}
	return c.Views[0].State.Kind
}

// lotOrder has the calls about one order of a lot, in order of End.
type lotOrder []*call

// findDecision returns the first call whose outcome can never change, or else the last.
func (o lotOrder) findDecision(destroyed label.Set) (_ *call, isFinal bool) {
	for _, recorded := range o {
		if recorded.Status != client.Pending && !recorded.DependsOn.Intersects(destroyed) {
			return recorded, true
		}
	}
	return o[len(o)-1], false
}

func groupLotOrders(calls []call) map[receipt.OrderID]lotOrder {
	orders := map[receipt.OrderID]lotOrder{}
	for index := range calls {
		if recorded := &calls[index]; recorded.IsLotTrade {
			orders[recorded.OrderID] = append(orders[recorded.OrderID], recorded)
		}
	}
	return orders
}

// checkRetirement checks the calls of the lots and those from the first retirement on, and returns the earlier ones.
func (c *checker) checkRetirement(calls []call) (earlier []call) {
	firstIndex := slices.IndexFunc(calls, func(recorded call) bool { return recorded.Kind == callRetire || recorded.IsLotTrade })
	if firstIndex < 0 {
		return calls
	}
	var finalViews []message.ReceiptView
	for _, recorded := range calls[:firstIndex] {
		if recorded.IsFinal && recorded.Kind == callClaims {
			finalViews = append(finalViews, recorded.Views...)
		}
	}
	listings := map[clientInterface][]call{}
	for index := firstIndex; index < len(calls); index++ {
		recorded := &calls[index]
		if recorded.IsLotTrade {
			continue
		}
		c.require((recorded.Error != "") == recorded.MustFail && recorded.Unavailable.IsEmpty(), ruleRetirement, recorded,
			"unavailable ledgers are %v, error: %q", recorded.Unavailable, recorded.Error)
		c.require(!slices.ContainsFunc(recorded.Balances, balance.hasDifference), ruleRetirement, recorded, "balances differ: %v", recorded.Balances)
		if recorded.Kind == callHoldings {
			listings[recorded.Interface] = append(listings[recorded.Interface], *recorded)
			c.checkEarlierHoldings(recorded, finalViews)
		}
	}
	orders := groupLotOrders(calls)
	for _, order := range orders {
		c.checkLotOutcomes(order)
	}
	for _, ownerListings := range listings {
		c.checkLotHoldings(orders, ownerListings)
	}
	return calls[:firstIndex]
}

// checkEarlierHoldings requires as much of each remaining issuer's metal as in the final reads, all of it at remaining ledgers.
func (c *checker) checkEarlierHoldings(holdings *call, finalViews []message.ReceiptView) {
	actual, expected := shares{}, shares{}
	for _, view := range holdings.Views {
		if state := &view.State; state.Kind == recordedKind && !isUnresolved(view) && !c.retired.Contains(state.Controller) {
			actual.addBacking(state.Owner, state.Terms.GetValue(), state.Backing, 1, c.retired)
		}
	}
	for _, view := range finalViews {
		if view.Status.IsLive() && view.State.Owner == holdings.Owner {
			expected.addBacking(view.State.Owner, view.State.Terms.GetValue(), view.State.Backing, 1, c.retired)
		}
	}
	c.require(maps.Equal(actual, expected), ruleRetirement, holdings, "the owner holds %v, expected %v", actual, expected)
}

// checkLotOutcomes requires that the answers about one order agree, and that it has an outcome after the retirement.
func (c *checker) checkLotOutcomes(order lotOrder) {
	decided, isFinal := order.findDecision(c.destroyed)
	for _, recorded := range order {
		if isFinal && recorded.Status != client.Pending && !recorded.DependsOn.Intersects(c.destroyed) {
			c.require(recorded.Status == decided.Status, ruleFinalOutcome, recorded,
				"order %v is %v, and differs from the earlier %v", recorded.OrderID, recorded.Status, decided.Status)
		}
		c.require(!recorded.IsInvalidAnswer, ruleInterface, recorded, "a valid call failed: %s", recorded.Error)
		// Only the issuers can answer for a retired destination. An ID alone is unknown if no remaining ledger has had the order.
		isLost := c.retired.Contains(recorded.Ledger) && (recorded.IsRedemption || recorded.listIssuers().IsSubsetOf(c.retired))
		isUnknown := recorded.Kind == callStatus && strings.Contains(recorded.Error, "no remaining ledger") && (decided.Status != client.Saved || !isFinal)
		if recorded.IsFinal && len(recorded.Inputs) > 0 && !isLost && !isUnknown && !recorded.IsPruned {
			c.require(recorded.Status != client.Pending, ruleProgress, recorded,
				"order %v is PENDING after the retirement, and was %v: %s", recorded.OrderID, decided.Status, recorded.Error)
		}
	}
}

// checkLotHoldings takes one listing of each owner. A lot's shares must follow from its saved orders,
// and from some of those that have no final outcome, each applied as a whole.
func (c *checker) checkLotHoldings(orders map[receipt.OrderID]lotOrder, listings []call) {
	possible, hasOpenOrder := map[string]map[string]shares{}, map[string]bool{}
	for _, order := range orders {
		decided, isFinal := order.findDecision(c.destroyed)
		if decided.Warrant != "" && decided.Status != client.Saved {
			continue
		}
		kind := decided.getKind()
		hasOpenOrder[kind] = hasOpenOrder[kind] || decided.IsDestinationRetired
		if decided.Status == client.Refused {
			continue
		}
		if possible[kind] == nil {
			possible[kind] = map[string]shares{fmt.Sprint(shares{}): {}}
		}
		next := map[string]shares{}
		if !isFinal {
			next = maps.Clone(possible[kind])
		}
		for _, before := range possible[kind] {
			after := before.applyOrder(decided, c.retired)
			next[fmt.Sprint(after)] = after
		}
		possible[kind] = next
	}
	for kind, expected := range possible {
		actual, checked := c.sumLotShares(kind, listings), ruleRetirement
		if hasOpenOrder[kind] {
			checked = ruleOpenOrder
		}
		c.require(expected[fmt.Sprint(actual)] != nil, checked, &listings[0], "the owners hold %v of %s, expected one of %v", actual, kind, slices.Collect(maps.Keys(expected)))
	}
}

func (c *checker) sumLotShares(kind string, listings []call) shares {
	sums := shares{}
	for index := range listings {
		for _, view := range listings[index].Views {
			state := &view.State
			if state.Kind != kind {
				continue
			}
			c.require(view.Status == message.StatusActive && !c.retired.Contains(state.Controller) && (view.Confirmed || view.TaintedBy.Intersects(c.retired)),
				ruleRetirement, &listings[index], "receipt %v is %v at ledger %d with confirmed %t", state.ID, view.Status, state.Controller, view.Confirmed)
			// The copy that an undone fast order leaves is never confirmed. Nor is a restored receipt that a retired ledger backs in part.
			if view.Confirmed || state.Backing.Issuers().Intersects(c.retired) {
				sums.addBacking(state.Owner, state.Terms.GetValue(), state.Backing, 1, c.retired)
			}
		}
	}
	return sums
}
