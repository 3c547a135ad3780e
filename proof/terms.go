package proof

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// NewAuthorization returns what an input with state names under rule: nil for receipt.RuleOwner, and the owner for
// receipt.RuleSeparate. It omits the operator of an issuer that m lacks.
func (m *Manifest) NewAuthorization(rule receipt.Rule, state *receipt.State) *receipt.Authorization {
	if rule == receipt.RuleOwner {
		return nil
	}
	signers := rule.AppendStateSigners(nil, state)
	if len(signers) == 0 {
		signers = append(signers, m.AuthorityKey)
	}
	for _, share := range state.Backing {
		if rule == receipt.RuleReassign && m.HasLedger(share.Issuer) {
			signers = append(signers, m.Ledgers[share.Issuer].OperatorKey)
		}
	}
	return &receipt.Authorization{Rule: rule, Signers: signers}
}

// CheckTerms returns why a ledger with manifest m and time now does not let item consume state, its input at
// inputIndex. The source and every issuer call it. Only the part that is receipt.CheckAuthorization can be evidence.
func (m *Manifest) CheckTerms(header *receipt.OrderHeader, item *receipt.Item, inputIndex int, state *receipt.State, now receipt.Timestamp) message.Reason {
	input := &item.Inputs[inputIndex]
	if state.Terms == nil && item.Terms == nil && input.Authorization == nil {
		return message.ReasonNone
	}
	if receipt.CheckAuthorization(header, item, inputIndex, state) != nil {
		return classifyUnauthorized(header, item, input.GetRule(), state.Terms)
	}
	switch rule := input.GetRule(); rule {
	case receipt.RuleHolder:
		isUnlock := item.Owner == state.Owner && header.Destination == state.Controller
		if state.Terms.Lock.IsExpired(now) && !isUnlock {
			return message.ReasonLockExpired
		}
	case receipt.RuleExpiredLock:
		if !state.Terms.Lock.IsExpired(now) {
			return message.ReasonLocked
		}
	case receipt.RuleFreeze, receipt.RuleReassign:
		switch {
		case !slices.Equal(input.Authorization.Signers, m.NewAuthorization(rule, state).Signers):
			return message.ReasonWrongSigner
		case item.Terms != nil && item.Terms.Freeze.Since < now:
			return message.ReasonExpired // A backdated freeze would shorten the notice period.
		case rule == receipt.RuleReassign && now.Sub(state.Terms.Freeze.Since) < m.GetNoticePeriod():
			return message.ReasonNoticePeriod
		}
	case receipt.RuleSeparate:
		if signer := input.Authorization.Signers[0]; signer != state.Owner && !state.Terms.IsLockedTo(signer) && !m.IsAuthorityKey(signer) {
			return message.ReasonWrongSigner
		}
	default:
	}
	return message.ReasonNone
}

// IsAuthorityKey reports whether key is the authority's current key or a former one, even if that is revoked.
func (m *Manifest) IsAuthorityKey(key receipt.PublicKey) bool {
	return slices.Contains(m.ListKeys(AuthorityHolder), key)
}

// classifyUnauthorized returns the reason for an input that fails receipt.CheckAuthorization.
func classifyUnauthorized(header *receipt.OrderHeader, item *receipt.Item, rule receipt.Rule, terms *receipt.Terms) message.Reason {
	isByAuthority := rule == receipt.RuleFreeze || rule == receipt.RuleReassign
	switch {
	case terms.IsIndivisible() && item.Type != receipt.Transfer:
		return message.ReasonIndivisible
	case isByAuthority && item.Terms == nil && !terms.HasFreeze():
		return message.ReasonNotFrozen
	case terms.HasFreeze():
		return message.ReasonFrozen
	case isByAuthority:
		return message.ReasonInvalidItem
	case terms.HasLock():
		return message.ReasonLocked
	case rule != receipt.RuleOwner && rule != receipt.RuleSeparate:
		return message.ReasonNotLocked
	case terms.IsIndivisible() && header.Mode == receipt.ModeFast:
		return message.ReasonIndivisible
	}
	return message.ReasonInvalidItem
}

// CheckRedemptionTerms returns why the terms of state do not allow redemption at time now.
func CheckRedemptionTerms(redemption *message.Request, state *receipt.State, now receipt.Timestamp) message.Reason {
	switch terms := state.Terms; {
	case terms.HasFreeze():
		return message.ReasonFrozen
	case terms.HasLock() && !terms.Lock.IsExpired(now) && (!redemption.HasHolder() || redemption.Holder != terms.Lock.Holder):
		return message.ReasonLocked
	}
	return message.ReasonNone
}

// ExplainRefusal is ExplainTerms for the first input of order for which CheckTerms gives reason at about time now. states has
// any of the inputs' states. The result is empty if reason does not come from terms, or if no such input is among states.
func (m *Manifest) ExplainRefusal(reason message.Reason, order *receipt.Order, states []receipt.State, now receipt.Timestamp) string {
	statesByID := make(map[receipt.ID]*receipt.State, len(states))
	for index := range states {
		statesByID[states[index].ID] = &states[index]
	}
	// The ledger's clock differed from now, so the extremes follow.
	for _, ledgerTime := range []receipt.Timestamp{now, 0, receipt.Never} {
		for position, input := range order.Inputs {
			item, state := &order.Items[position.Item], statesByID[input.ID]
			switch {
			case state == nil || !input.Matches(state) || m.CheckTerms(&order.Header, item, position.Index, state, ledgerTime) != reason:
			case reason == message.ReasonLocked:
				return cmp.Or(explainLockedItem(item, input, state, now), m.ExplainTerms(reason, state))
			default:
				return m.ExplainTerms(reason, state)
			}
		}
	}
	return ""
}

// explainLockedItem is empty if the signature of the holder is what item lacks for the locked state.
func explainLockedItem(item *receipt.Item, input *receipt.Input, state *receipt.State, now receipt.Timestamp) string {
	lock := &state.Terms.Lock
	switch {
	case !input.HasSigner(state.Owner) && (item.Type == receipt.Split || lock.IsExpired(now)):
		return fmt.Sprintf("receipt %v is locked (%v), and this %v needs the signature of its owner %v", state.ID, lock.Purpose, item.Type, state.Owner.Address())
	case item.Type == receipt.Merge || item.Terms != nil:
		return fmt.Sprintf("receipt %v is locked (%v), so its holder %v must unlock it first", state.ID, lock.Purpose, lock.Holder.Address())
	}
	return ""
}

// ExplainTerms says whose signature state needs after a refusal for reason. It is empty if that does not come from its terms.
func (m *Manifest) ExplainTerms(reason message.Reason, state *receipt.State) string {
	terms := state.Terms.GetValue()
	switch {
	case reason == message.ReasonLocked && state.Terms.HasLock():
		return fmt.Sprintf("receipt %v is locked (%v) and needs the signature of its holder %v", state.ID, terms.Lock.Purpose, terms.Lock.Holder.Address())
	case reason == message.ReasonLockExpired && state.Terms.HasLock():
		return fmt.Sprintf("the lock of receipt %v expired at %v, so it needs the signature of its owner %v", state.ID, terms.Lock.ExpiresAt, state.Owner.Address())
	case reason == message.ReasonFrozen && state.Terms.HasFreeze():
		return fmt.Sprintf("receipt %v is frozen (%q) and needs the signature of the authority %v", state.ID, terms.Freeze.Reference, m.AuthorityKey.Address())
	case reason == message.ReasonNoticePeriod && state.Terms.HasFreeze():
		return fmt.Sprintf("receipt %v can be reassigned from %v on", state.ID, terms.Freeze.Since.Add(m.GetNoticePeriod()))
	case reason == message.ReasonIndivisible && state.Terms.IsIndivisible():
		return fmt.Sprintf("receipt %v is the indivisible lot of warrant %q", state.ID, terms.Warrant)
	case reason == message.ReasonNotLocked || reason == message.ReasonNotFrozen:
		return fmt.Sprintf("receipt %v is %s", state.ID, strings.ReplaceAll(reason.String(), "_", " "))
	case reason == message.ReasonWrongSigner:
		return fmt.Sprintf("receipt %v needs the signature of the authority %v and, to be reassigned, those of the operators of ledgers %v",
			state.ID, m.AuthorityKey.Address(), state.Backing.Issuers())
	}
	return ""
}
