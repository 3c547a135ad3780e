package receipt

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/label"
)

const (
	// maxSigners is the authority and the operator of each issuer.
	maxSigners = 1 + label.MaxLedgers
	// MaxOrderSigners limits the signers of all inputs together, with repetitions. Without it, an Export could fill
	// a delivery, and the larger Decline or Return of an honest ledger would fit in none.
	MaxOrderSigners = 2 * MaxInputs
)

// ErrUnauthorized matches every error of CheckAuthorization.
var ErrUnauthorized = errors.New("input is not authorized")

// Rule says which change an order makes to an input, and so who must sign for it.
type Rule uint8

// The rules. The outputs depend on the rule that an input names, and never on a clock.
const (
	// RuleOwner allows any change to a state without a lock or freeze. The owner signs.
	RuleOwner Rule = iota
	// RuleHolder transfers a locked state, and clears the lock. The holder signs.
	RuleHolder
	// RuleOwnerAndHolder splits a locked state. The outputs keep the lock.
	RuleOwnerAndHolder
	// RuleExpiredLock is RuleOwner for a state whose lock has expired. It clears the lock.
	RuleExpiredLock
	// RuleFreeze sets or clears the freeze. The authority signs.
	RuleFreeze
	// RuleReassign gives a frozen state to another owner. The authority signs, and then each issuer's operator.
	RuleReassign
	// RuleSeparate splits a state of several issuers by issuer inside its ledger, and keeps the owner and all terms.
	// The owner, the holder or the authority signs.
	RuleSeparate
	ruleCount
)

// Authorization names the rule and the signers of an input that does not use RuleOwner.
type Authorization struct {
	Rule    Rule        `json:"rule"`
	Signers []PublicKey `json:"signers"`
}

// GetRule returns the rule under which the order consumes i.
func (i *Input) GetRule() Rule {
	if i.Authorization == nil {
		return RuleOwner
	}
	return i.Authorization.Rule
}

// Signers iterates over the keys that must sign the order ID for i: for key := range input.Signers.
func (i *Input) Signers(yield func(*PublicKey) bool) {
	if i.Authorization == nil {
		yield(&i.Owner)
		return
	}
	for index := range i.Authorization.Signers {
		if !yield(&i.Authorization.Signers[index]) {
			return
		}
	}
}

// CheckAuthorization reports whether the owner and terms of state allow the rule and the signers that its input, at
// inputIndex of item, names. The source and every issuer call it, and an Export that fails it is evidence.
// So it depends on no clock or manifest: an expiry and the keys of the authority and the operators are checked elsewhere.
func CheckAuthorization(header *OrderHeader, item *Item, inputIndex int, state *State) error {
	input := &item.Inputs[inputIndex]
	if state.Terms == nil && item.Terms == nil && input.Authorization == nil {
		return nil
	}
	rule := input.GetRule()
	switch {
	case !header.NamesIssuers():
		return fmt.Errorf("%w: receipt %v has terms, but the order's header is of an earlier release", ErrUnauthorized, state.ID)
	case header.Mode == ModeFast && rule != RuleSeparate:
		return fmt.Errorf("%w: receipt %v has terms, but the mode is fast", ErrUnauthorized, state.ID)
	case state.Terms.IsIndivisible() && item.Type != Transfer:
		return fmt.Errorf("%w: receipt %v is indivisible, but the item is a %v", ErrUnauthorized, state.ID, item.Type)
	case !rule.allowsChange(header, item, state):
		return fmt.Errorf("%w: rule %d does not allow this %v of receipt %v", ErrUnauthorized, rule, item.Type, state.ID)
	case input.Authorization != nil && !rule.allowsSigners(input.Authorization.Signers, state):
		return fmt.Errorf("%w: rule %d needs other signers than %v for receipt %v", ErrUnauthorized, rule, input.Authorization.Signers, state.ID)
	}
	return nil
}

func (r Rule) allowsChange(header *OrderHeader, item *Item, state *State) bool {
	terms, added := state.Terms, item.Terms.GetValue()
	isOnlyLocked, staysAtLedger := terms.HasLock() && !terms.HasFreeze(), header.Destination == state.Controller
	addsAtMostLock := item.Terms == nil || item.Type == Transfer && added == Terms{Lock: added.Lock}
	switch r {
	case RuleOwner:
		return !terms.HasLock() && !terms.HasFreeze() && addsAtMostLock
	case RuleExpiredLock:
		return isOnlyLocked && terms.Lock.ExpiresAt != 0 && addsAtMostLock
	case RuleHolder:
		return isOnlyLocked && item.Type == Transfer && item.Terms == nil
	case RuleOwnerAndHolder:
		return isOnlyLocked && item.Type == Split && item.Terms == nil
	case RuleFreeze:
		setsFreeze := added == Terms{Freeze: Freeze{Reference: added.Freeze.Reference, Since: header.Deadline}}
		return staysAtLedger && item.Type == Transfer && item.Owner == state.Owner && (setsFreeze || item.Terms == nil && terms.HasFreeze())
	case RuleReassign:
		return staysAtLedger && item.Type == Transfer && item.Terms == nil && terms.HasFreeze()
	default:
		// With one issuer, this would only change the ID, by which an owner could evade the holder's or the authority's orders.
		return staysAtLedger && item.keepsOwner() && item.Terms == nil && len(state.Backing) > 1 && len(item.Outputs) == len(state.Backing) &&
			!slices.ContainsFunc(item.Outputs, func(output Output) bool { return len(output.Backing) > 1 })
	}
}

// allowsSigners takes a state for which allowsChange is true.
func (r Rule) allowsSigners(signers []PublicKey, state *State) bool {
	switch r {
	case RuleReassign:
		return len(signers) == 1+len(state.Backing)
	case RuleFreeze, RuleSeparate:
		return len(signers) == 1
	default:
		return slices.Equal(signers, r.AppendStateSigners(make([]PublicKey, 0, 2), state))
	}
}

// AppendStateSigners appends the signers of r that state names: its owner, its lock's holder, or both.
// It appends none for RuleFreeze and RuleReassign, whose signers are in the manifest.
func (r Rule) AppendStateSigners(signers []PublicKey, state *State) []PublicKey {
	switch r {
	case RuleFreeze, RuleReassign:
		return signers
	case RuleHolder:
		return append(signers, state.Terms.GetValue().Lock.Holder)
	case RuleOwnerAndHolder:
		return append(signers, state.Owner, state.Terms.GetValue().Lock.Holder)
	default:
		return append(signers, state.Owner)
	}
}

// Authorize gives each locked input that has no Authorization the one that allows i at time now. states has the states
// of the inputs. It leaves RuleOwner where none does, so that the source rejects the order with the reason.
func (i *Item) Authorize(states []State, now Timestamp) {
	for index := range i.Inputs {
		state, rule := &states[index], RuleOwner
		switch {
		case !state.Terms.HasLock() || state.Terms.HasFreeze() || i.Inputs[index].Authorization != nil:
		case state.Terms.Lock.IsExpired(now):
			rule = RuleExpiredLock
		case i.Type == Transfer && i.Terms == nil:
			rule = RuleHolder
		case i.Type == Split:
			rule = RuleOwnerAndHolder
		}
		if rule != RuleOwner {
			i.Inputs[index].Authorization = &Authorization{rule, rule.AppendStateSigners(nil, state)}
		}
	}
}

// GetNamedHolder returns the signer that i names as the holder of its lock, or nil.
func (i *Input) GetNamedHolder() *PublicKey {
	if rule := i.GetRule(); rule != RuleHolder && rule != RuleOwnerAndHolder || len(i.Authorization.Signers) == 0 {
		return nil
	}
	return &i.Authorization.Signers[len(i.Authorization.Signers)-1]
}

// HasSigner reports whether key is one of Signers.
func (i *Input) HasSigner(key PublicKey) bool {
	if i.Authorization == nil {
		return key == i.Owner
	}
	return slices.Contains(i.Authorization.Signers, key)
}

// computeOutputTerms takes an item that CheckAuthorization has accepted, and the state of its first input.
func computeOutputTerms(item *Item, state *State) *Terms {
	if state.Terms == nil && item.Terms == nil {
		return nil
	}
	terms, added := state.Terms.GetValue(), item.Terms.GetValue()
	switch item.Inputs[0].GetRule() {
	case RuleOwner, RuleHolder, RuleExpiredLock:
		terms.Lock = added.Lock
	case RuleFreeze, RuleReassign:
		terms.Freeze = added.Freeze
	default:
	}
	return newTerms(terms)
}

func (i *Item) countSigners() int {
	count := len(i.Inputs)
	for index := range i.Inputs {
		if authorization := i.Inputs[index].Authorization; authorization != nil {
			count += len(authorization.Signers) - 1
		}
	}
	return count
}

func (a *Authorization) validate() error {
	if a != nil && (a.Rule == RuleOwner || a.Rule >= ruleCount || len(a.Signers) == 0 || len(a.Signers) > maxSigners) {
		return fmt.Errorf("authorization has rule %d and %d signers, expected rule 1 to %d and 1 to %d signers", a.Rule, len(a.Signers), ruleCount-1, maxSigners)
	}
	return nil
}

// appendTo encodes nil as RuleOwner.
func (a *Authorization) appendTo(buffer []byte) []byte {
	if a == nil {
		return append(buffer, byte(RuleOwner))
	}
	buffer = codec.AppendCount(append(buffer, byte(a.Rule)), len(a.Signers))
	for index := range a.Signers {
		buffer = append(buffer, a.Signers[index][:]...)
	}
	return buffer
}

func decodeAuthorization(reader *codec.Reader) *Authorization {
	rule := Rule(reader.ReadUint8())
	if rule == RuleOwner {
		return nil
	}
	authorization := &Authorization{Rule: rule}
	for key := range slices.Chunk(reader.ReadFixed(reader.ReadCount("signer", maxSigners)*len(PublicKey{})), len(PublicKey{})) {
		authorization.Signers = append(authorization.Signers, PublicKey(key))
	}
	return authorization
}
