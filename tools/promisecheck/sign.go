package main

import (
	"crypto/rand"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// findSigner takes the key of an owner or of the authority.
func (r *recorder) findSigner(key receipt.PublicKey) client.Signer {
	if index := slices.IndexFunc(r.owners, func(owner client.Signer) bool { return owner.PublicKey() == key }); index >= 0 {
		return r.owners[index]
	}
	return r.authority
}

// signOrder signs with the keys that request names, whether or not they are the right ones. An operator must have signed already.
func (r *recorder) signOrder(request *client.Request, terms call) order {
	terms.Signers, terms.SignedAt = request.ListMissingSigners(), receipt.NewTimestamp(time.Now())
	for _, key := range terms.Signers {
		request.Sign(r.findSigner(key))
	}
	request.AllowUnavailable = true // The promises also cover exports to a ledger that is down.
	terms.OrderID, terms.AsksFast = request.ID, request.Fast
	terms.IsFastMode = request.Kind == message.RequestOrder && request.Order.Header.Mode == receipt.ModeFast
	return order{request: request, terms: terms}
}

func (r *recorder) signIssuance(issuer label.LedgerID, kind, warrantNumber string, owner receipt.PublicKey, lifetime time.Duration) order {
	warrant := message.Warrant{Number: warrantNumber, Kind: kind, Quantity: 25 * receipt.Tonne, Owner: owner}
	request := r.writer.BuildIssue(issuer, []message.Warrant{warrant}, client.Options{Reference: rand.Text(), Lifetime: lifetime})
	request.SignAsOperator(r.operators[issuer])
	return order{request: request, terms: call{Ledger: issuer, OrderID: request.ID, Owner: owner, Warrant: warrantNumber}}
}

func (r *recorder) signTransfer(input receipt.State, destination label.LedgerID, owner receipt.PublicKey, options client.Options) (order, error) {
	terms := call{Ledger: destination, Owner: owner, Inputs: []receipt.State{input}, AllowsTainted: options.AllowTainted}
	request, err := r.writer.BuildTransfer(terms.Inputs, destination, owner, options)
	if err != nil {
		return order{}, err
	}
	return r.signOrder(request, terms), nil
}
