package receipt_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/receipt"
)

const deadline receipt.Timestamp = 1e15

var (
	owner, buyer, holder, authority = receipt.PublicKey{7}, receipt.PublicKey{8}, receipt.PublicKey{9}, receipt.PublicKey{10}

	pledge         = receipt.Lock{Holder: holder, Purpose: receipt.PurposePledge}
	expiringPledge = receipt.Lock{Holder: holder, Purpose: receipt.PurposeDelivery, ExpiresAt: 1000}
	newLock        = receipt.Lock{Holder: buyer, Purpose: receipt.PurposeLoadOut}
	oldFreeze      = receipt.Freeze{Reference: "court order 1", Since: 500}
	newFreeze      = receipt.Freeze{Reference: "court order 2", Since: deadline}
)

// ruleSigners has, for each rule, signers that a state with two issuers accepts.
var ruleSigners = map[receipt.Rule][]receipt.PublicKey{
	receipt.RuleOwner: nil, receipt.RuleHolder: {holder}, receipt.RuleOwnerAndHolder: {owner, holder}, receipt.RuleExpiredLock: {owner},
	receipt.RuleFreeze: {authority}, receipt.RuleReassign: {authority, {11}, {12}}, receipt.RuleSeparate: {holder},
}

var inputTerms = map[string]*receipt.Terms{
	"plain": nil, "locked": {Lock: pledge}, "expiring": {Lock: expiringPledge},
	"frozen": {Freeze: oldFreeze}, "locked and frozen": {Lock: expiringPledge, Freeze: oldFreeze},
}

// changes has each kind of item for a state. Those that end in "elsewhere" go to another ledger.
var changes = map[string]func(*receipt.State) receipt.Item{
	"keep":           func(state *receipt.State) receipt.Item { return receipt.NewTransfer(state, owner) },
	"keep elsewhere": func(state *receipt.State) receipt.Item { return receipt.NewTransfer(state, owner) },
	"sell":           func(state *receipt.State) receipt.Item { return receipt.NewTransfer(state, buyer) },
	"merge": func(state *receipt.State) receipt.Item {
		return receipt.NewMerge([]receipt.State{*state, newState(9)}, owner)
	},
	"split": func(state *receipt.State) receipt.Item {
		return receipt.NewSplit(state, []receipt.Output{{Owner: owner, Backing: state.Backing}})
	},
	"separate":           func(state *receipt.State) receipt.Item { return newSeparation(state, owner) },
	"separate elsewhere": func(state *receipt.State) receipt.Item { return newSeparation(state, owner) },
	"separate and sell":  func(state *receipt.State) receipt.Item { return newSeparation(state, buyer) },
	"lock":               setTerms(owner, receipt.Terms{Lock: newLock}),
	"freeze":             setTerms(owner, receipt.Terms{Freeze: newFreeze}),
	"freeze elsewhere":   setTerms(owner, receipt.Terms{Freeze: newFreeze}),
	"freeze and sell":    setTerms(buyer, receipt.Terms{Freeze: newFreeze}),
	"freeze and lock":    setTerms(owner, receipt.Terms{Freeze: newFreeze, Lock: newLock}),
	"backdate a freeze":  setTerms(owner, receipt.Terms{Freeze: oldFreeze}),
	"add a warrant":      setTerms(owner, receipt.Terms{Warrant: "W-2"}),
	"lock a split": func(state *receipt.State) receipt.Item {
		item := newSeparation(state, owner)
		item.Terms = &receipt.Terms{Lock: newLock}
		return item
	},
}

func newSeparation(state *receipt.State, secondOwner receipt.PublicKey) receipt.Item {
	return receipt.NewSplit(state, []receipt.Output{{Owner: owner, Backing: state.Backing[:1]}, {Owner: secondOwner, Backing: state.Backing[1:]}})
}

func setTerms(newOwner receipt.PublicKey, terms receipt.Terms) func(*receipt.State) receipt.Item {
	return func(state *receipt.State) receipt.Item {
		item := receipt.NewTransfer(state, newOwner)
		item.Terms = &terms
		return item
	}
}

// authorizationCase is an order of one item, whose first input has the given terms and rule.
type authorizationCase struct {
	order  receipt.Order
	states []receipt.State
}

func newAuthorizationCase(terms *receipt.Terms, rule receipt.Rule, change string) *authorizationCase {
	state := newState(1, receipt.Share{Issuer: 1, Quantity: 10}, receipt.Share{Issuer: 3, Quantity: 5})
	state.Terms = terms
	c := &authorizationCase{receipt.Order{Items: []receipt.Item{changes[change](&state)}}, []receipt.State{state, newState(9)}}
	c.order.Header = receipt.OrderHeader{Destination: state.Controller, Deadline: deadline}
	if slices.Contains([]string{"keep elsewhere", "separate elsewhere", "freeze elsewhere"}, change) {
		c.order.Header.Destination++
	}
	if rule != receipt.RuleOwner {
		c.order.Items[0].Inputs[0].Authorization = &receipt.Authorization{Rule: rule, Signers: slices.Clone(ruleSigners[rule])}
	}
	c.states = c.states[:c.order.InputCount()]
	c.order.SetIssuers(c.states)
	return c
}

func (c *authorizationCase) checkAuthorization() error {
	return receipt.CheckAuthorization(&c.order.Header, &c.order.Items[0], 0, &c.states[0])
}

// listAllowedChanges lists the changes that each rule allows to each input. Everything else is unauthorized.
func listAllowedChanges() map[string]map[receipt.Rule][]string {
	transfers, splits := []string{"keep", "keep elsewhere", "sell"}, []string{"split", "separate", "separate elsewhere", "separate and sell"}
	anything, freeze, separate := slices.Concat(transfers, splits, []string{"merge", "lock"}), []string{"freeze"}, []string{"separate"}
	frozen := map[receipt.Rule][]string{receipt.RuleFreeze: {"freeze", "keep"}, receipt.RuleReassign: {"keep", "sell"}, receipt.RuleSeparate: separate}
	return map[string]map[receipt.Rule][]string{
		"plain":  {receipt.RuleOwner: anything, receipt.RuleFreeze: freeze, receipt.RuleSeparate: separate},
		"locked": {receipt.RuleHolder: transfers, receipt.RuleOwnerAndHolder: splits, receipt.RuleFreeze: freeze, receipt.RuleSeparate: separate},
		"expiring": {
			receipt.RuleHolder: transfers, receipt.RuleOwnerAndHolder: splits, receipt.RuleExpiredLock: anything,
			receipt.RuleFreeze: freeze, receipt.RuleSeparate: separate,
		},
		"frozen": frozen, "locked and frozen": frozen,
	}
}

// forEachCombination calls check for every input, rule and change.
func forEachCombination(check func(name string, terms *receipt.Terms, rule receipt.Rule, change string, isAllowed bool)) {
	allowed := listAllowedChanges()
	for input, terms := range inputTerms {
		for rule := range ruleSigners {
			for change := range changes {
				check(fmt.Sprintf("%s under rule %d of a %s state", change, rule, input), terms, rule, change, slices.Contains(allowed[input][rule], change))
			}
		}
	}
}

func TestEachRuleAllowsOnlyItsChanges(t *testing.T) {
	forEachCombination(func(name string, terms *receipt.Terms, rule receipt.Rule, change string, isAllowed bool) {
		c := newAuthorizationCase(terms, rule, change)
		_, applyErr := receipt.ApplyOrder(c.order.ComputeID(network), &c.order, c.states)
		for _, err := range []error{c.checkAuthorization(), applyErr} {
			if (err == nil) != isAllowed || err != nil && !errors.Is(err, receipt.ErrUnauthorized) {
				t.Errorf("%s: error is %v, expected it to be allowed: %t", name, err, isAllowed)
			}
		}
	})
}

func TestIndivisibleLotIsOnlyTransferred(t *testing.T) {
	forEachCombination(func(name string, terms *receipt.Terms, rule receipt.Rule, change string, isAllowed bool) {
		lot := receipt.Terms{Warrant: "W-1"}
		if terms != nil {
			lot.Lock, lot.Freeze = terms.Lock, terms.Freeze
		}
		c := newAuthorizationCase(&lot, rule, change)
		outputs, err := receipt.ApplyOrder(c.order.ComputeID(network), &c.order, c.states)
		if isExpected := isAllowed && c.order.Items[0].Type == receipt.Transfer; (err == nil) != isExpected || err == nil && outputs[0].Terms.Warrant != lot.Warrant {
			t.Errorf("%s with a warrant: outputs are %v and error is %v, expected an output with the warrant: %t", name, outputs, err, isExpected)
		}
	})
}

func TestOnlyASeparationWithTermsIsFast(t *testing.T) {
	forEachCombination(func(name string, terms *receipt.Terms, rule receipt.Rule, change string, isAllowed bool) {
		c := newAuthorizationCase(terms, rule, change)
		hasTerms := terms != nil || rule != receipt.RuleOwner || c.order.Items[0].Terms != nil
		c.order.Header.Mode = receipt.ModeFast
		if err, isExpected := c.checkAuthorization(), isAllowed && (!hasTerms || rule == receipt.RuleSeparate); (err == nil) != isExpected {
			t.Errorf("%s in fast mode: error is %v, expected it to be allowed: %t", name, err, isExpected)
		}
		c.order.Header = receipt.OrderHeader{Destination: c.order.Header.Destination, Deadline: deadline}
		if err := c.checkAuthorization(); (err == nil) == hasTerms {
			t.Errorf("%s with an earlier release's header: error is %v, expected one only with terms", name, err)
		}
	})
}

func TestRulesNeedTheirSigners(t *testing.T) {
	for _, test := range []struct {
		input, change string
		rule          receipt.Rule
		signers       [][]receipt.PublicKey
	}{
		{"locked", "sell", receipt.RuleHolder, [][]receipt.PublicKey{{owner}, {buyer}, {holder, owner}}},
		{"locked", "split", receipt.RuleOwnerAndHolder, [][]receipt.PublicKey{{owner}, {holder}, {owner, owner}, {holder, holder}, {owner, buyer}}},
		{"expiring", "sell", receipt.RuleExpiredLock, [][]receipt.PublicKey{{holder}, {buyer}, {owner, holder}}},
		{"plain", "freeze", receipt.RuleFreeze, [][]receipt.PublicKey{{authority, owner}}},
		{"frozen", "sell", receipt.RuleReassign, [][]receipt.PublicKey{{authority}, {authority, {11}}, {authority, {11}, {12}, {13}}}},
		{"frozen", "separate", receipt.RuleSeparate, [][]receipt.PublicKey{{owner, holder}}},
	} {
		c := newAuthorizationCase(inputTerms[test.input], test.rule, test.change)
		if actual := slices.Collect(c.order.Signers); !slices.EqualFunc(actual, ruleSigners[test.rule], func(a *receipt.PublicKey, b receipt.PublicKey) bool { return *a == b }) {
			t.Errorf("rule %d: the order's signers are %v, expected %v", test.rule, actual, ruleSigners[test.rule])
		}
		for _, c.order.Items[0].Inputs[0].Authorization.Signers = range test.signers {
			if err := c.checkAuthorization(); !errors.Is(err, receipt.ErrUnauthorized) {
				t.Errorf("rule %d with signers %v: error is %v, expected %v", test.rule, c.order.Items[0].Inputs[0].Authorization.Signers, err, receipt.ErrUnauthorized)
			}
		}
	}
}

func TestOutputsHaveTheTermsOfTheirRule(t *testing.T) {
	for _, test := range []struct {
		input, change string
		rule          receipt.Rule
		expected      *receipt.Terms
	}{
		{"plain", "lock", receipt.RuleOwner, &receipt.Terms{Lock: newLock}},
		{"locked", "keep", receipt.RuleHolder, nil},
		{"locked", "sell", receipt.RuleHolder, nil},
		{"locked", "separate and sell", receipt.RuleOwnerAndHolder, inputTerms["locked"]},
		{"expiring", "merge", receipt.RuleExpiredLock, nil},
		{"expiring", "split", receipt.RuleExpiredLock, nil},
		{"expiring", "lock", receipt.RuleExpiredLock, &receipt.Terms{Lock: newLock}},
		{"locked", "freeze", receipt.RuleFreeze, &receipt.Terms{Lock: pledge, Freeze: newFreeze}},
		{"frozen", "keep", receipt.RuleFreeze, nil},
		{"locked and frozen", "keep", receipt.RuleFreeze, inputTerms["expiring"]},
		{"locked and frozen", "sell", receipt.RuleReassign, inputTerms["expiring"]},
		{"locked and frozen", "separate", receipt.RuleSeparate, inputTerms["locked and frozen"]},
	} {
		c := newAuthorizationCase(inputTerms[test.input], test.rule, test.change)
		outputs, err := receipt.ApplyOrder(c.order.ComputeID(network), &c.order, c.states)
		if err != nil {
			t.Fatalf("%+v: %v", test, err)
		}
		for _, output := range outputs {
			if (output.Terms == nil) != (test.expected == nil) || output.Terms != nil && *output.Terms != *test.expected {
				t.Errorf("%+v: an output has terms %+v, expected %+v", test, output.Terms, test.expected)
			}
		}
	}
}
