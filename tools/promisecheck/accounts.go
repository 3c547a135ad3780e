package main

import (
	"context"
	"crypto/rand"
	"fmt"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/receipt"
)

// The last owner is an account with these parameters.
const accountThreshold, accountMemberCount = 2, 3

// createOwner adds the key or the account of ownerIndex to profile.
func createOwner(profile identity.Profile, ownerIndex int) (client.Signer, error) {
	name := formatOwnerName(ownerIndex)
	if ownerIndex < ownerCount-1 {
		key, err := profile.CreateKey(name)
		if err != nil {
			return nil, err
		}
		return client.NewSigner(key), nil
	}
	var members []receipt.PublicKey
	for number := range accountMemberCount {
		key, err := profile.CreateKey(fmt.Sprint(name, "-member-", number))
		if err != nil {
			return nil, err
		}
		members = append(members, identity.GetPublicKey(key))
	}
	account, err := receipt.NewAccount(accountThreshold, members...)
	if err != nil {
		return nil, err
	}
	if err := profile.AddAccount(identity.NamedAccount{Name: name, Account: account}); err != nil {
		return nil, err
	}
	return client.LoadSigner(profile.Directory, account.ComputeKey())
}

// submitBelowThreshold sends a sale of an account's receipt in which one member's signature also stands in for another's.
func (w *worker) submitBelowThreshold(state receipt.State) error {
	signed, err := w.signTransfer(state, w.drawLedger(), w.drawOwner(), client.Options{Reference: rand.Text(), Lifetime: maxLifetime, Fast: w.random.IntN(2) == 0, AllowTainted: true})
	if err != nil {
		return err
	}
	signatures, index := signed.request.GetAccountSignature(state.Owner).Signatures, w.random.IntN(accountThreshold)
	signatures[index].Signature = signatures[(index+1)%accountThreshold].Signature
	w.recordCall(call{Kind: callBelowThreshold, Ledger: state.Controller, ReceiptID: state.ID}, callTimeout, func(ctx context.Context, recorded *call) error {
		outcome, err := w.writer.Submit(ctx, signed.request)
		recorded.Status = outcome.Status
		return err
	})
	return nil
}

// checkThresholds requires that no ledger has saved an order that too few members have signed. Had one settled
// after its call ended, linkInputs would find a state that no recorded order has produced.
func (c *checker) checkThresholds(calls []call) {
	for index := range calls {
		if attempt := &calls[index]; attempt.Kind == callBelowThreshold {
			c.require(attempt.Status != client.Saved, ruleThreshold, attempt, "an order for receipt %v is SAVED without the threshold of its account", attempt.ReceiptID)
		}
	}
}
