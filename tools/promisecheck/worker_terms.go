package main

import (
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/receipt"
)

// maxLockLifetime makes a lock expire around the time of the next orders.
const maxLockLifetime = 3 * time.Second

// termsChange is what an order does besides moving its inputs.
type termsChange string

const (
	changeLock     termsChange = "lock"
	changeFreeze   termsChange = "freeze"
	changeUnfreeze termsChange = "unfreeze"
	// changeSplit and changeSeparation keep some terms. Any other order clears them.
	changeSplit      termsChange = "split"
	changeSeparation termsChange = "separation"
)

// drawTermsOrder returns nil to leave the only input of terms to an ordinary order, which the SDK authorizes
// as well as it can. The other orders change its terms, or lack a signer that those require.
func (w *worker) drawTermsOrder(terms *call, options client.Options) (*client.Request, error) {
	state, choice := terms.Inputs[0], w.random.IntN(12)
	var requests []*client.Request
	var err error
	switch {
	case state.Terms != nil && choice < 3:
		return w.buildUnauthorizedOrder(terms, options), nil
	case state.Terms.HasFreeze() && choice < 10:
		terms.Change = changeUnfreeze
		requests, err = w.writer.BuildUnfreeze(terms.Inputs, options)
	case state.Terms == nil && choice == 0 || choice == 3 && state.Terms != nil:
		terms.Change = changeFreeze
		requests, err = w.writer.BuildFreeze(terms.Inputs, options)
	case state.Terms == nil && choice <= 2:
		terms.Change, terms.Lock = changeLock, receipt.Lock{Holder: w.drawOtherOwner(state.Owner), Purpose: receipt.PurposePledge}
		if choice == 1 {
			terms.Lock.ExpiresAt = receipt.NewTimestamp(time.Now().Add(time.Second + w.drawDuration(maxLockLifetime)))
		}
		requests, err = w.writer.BuildLock(terms.Inputs, terms.Lock, options)
	case state.Terms.HasLock() && choice == 4:
		requests, err = w.writer.BuildUnlock(terms.Inputs, options)
	default:
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	request := requests[0]
	terms.Ledger, terms.Owner, terms.AllowsTainted = state.Controller, state.Owner, request.Order.Header.AllowTainted
	terms.Reference = options.Reference
	return request, nil
}

func (w *worker) drawOtherOwner(excluded receipt.PublicKey) receipt.PublicKey {
	for {
		if owner := w.drawOwner(); owner != excluded {
			return owner
		}
	}
}

// buildUnauthorizedOrder returns a transfer of the input with a wrong signer, or with the claim that its lock has expired.
func (w *worker) buildUnauthorizedOrder(terms *call, options client.Options) *client.Request {
	state := &terms.Inputs[0]
	rule, signer := receipt.RuleOwner, state.Owner
	switch choice, isFrozen := w.random.IntN(4), state.Terms.HasFreeze(); {
	case choice == 0:
	case choice == 1 && isFrozen && state.Terms.HasLock():
		rule, signer = receipt.RuleHolder, state.Terms.Lock.Holder
	case isFrozen:
		rule, terms.Ledger, terms.Owner, terms.Change = receipt.RuleFreeze, state.Controller, state.Owner, changeUnfreeze
	case choice == 1:
		rule = receipt.RuleExpiredLock
	default:
		rule, signer = receipt.RuleHolder, w.drawOtherOwner(state.Terms.Lock.Holder)
	}
	item := receipt.NewTransfer(state, terms.Owner)
	if rule != receipt.RuleOwner {
		item.Inputs[0].Authorization = &receipt.Authorization{Rule: rule, Signers: []receipt.PublicKey{signer}}
	}
	lifetime := maxLifetime
	if rule == receipt.RuleExpiredLock {
		lifetime = maxRacingLifetime // Only a deadline before the expiry proves the order invalid.
	}
	header := receipt.OrderHeader{
		Reference: options.Reference, Destination: terms.Ledger, Deadline: receipt.NewTimestamp(time.Now().Add(lifetime)),
		Trusted: options.Trusted, AllowTainted: options.AllowTainted,
	}
	return w.writer.MarkNew(client.NewOrder(w.writer.Network(), receipt.Order{Header: header, Items: []receipt.Item{item}}, terms.Inputs))
}
