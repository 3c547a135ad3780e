package chaos

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// accountScript has an account of 2 of 3, whose members are in the order of the definition.
type accountScript struct {
	lieScript
	t       *testing.T
	account *receipt.Account
	members []client.Signer
}

func newAccountScript(t *testing.T, shared lieScript) *accountScript {
	signers := map[receipt.PublicKey]client.Signer{}
	var keys []receipt.PublicKey
	for range 3 {
		signer := client.NewSigner(identity.GenerateKey())
		signers[signer.PublicKey()], keys = signer, append(keys, signer.PublicKey())
	}
	account, err := receipt.NewAccount(2, keys...)
	expectNoError(t, err)
	s := &accountScript{lieScript: shared, t: t, account: account}
	for _, key := range account.Members {
		s.members = append(s.members, signers[key])
	}
	return s
}

// buildSale gives a new receipt at controller to the account, and returns its unsigned sale to s.Owner.
func (s *accountScript) buildSale(controller label.LedgerID, header receipt.OrderHeader) *client.Request {
	build := func(state receipt.State, header receipt.OrderHeader, owner receipt.PublicKey) *client.Request {
		expectNoError(s.t, s.err)
		header.Deadline, header.AllowTainted = receipt.NewTimestamp(time.Now().Add(30*time.Minute)), true
		order := receipt.Order{Header: header, Items: []receipt.Item{receipt.NewTransfer(&state, owner)}}
		order.SetIssuers([]receipt.State{state})
		request := client.NewOrder(s.Client.Network(), order, nil)
		request.InputStates = []receipt.State{state}
		return request
	}
	purchase := build(s.issueReceipt(honestIssuer), receipt.OrderHeader{Destination: controller}, s.account.ComputeKey())
	purchase.Sign(s.Owner)
	return build(s.submitUntilSaved(purchase).State, header, s.Owner.PublicKey())
}

// listSignatures returns a valid signature of the account on id, and then invalid ones.
func (s *accountScript) listSignatures(id receipt.OrderID) []message.OwnerSignature {
	key, first, second := s.account.ComputeKey(), s.members[0], s.members[1]
	sign := func(account *receipt.Account, digest [32]byte, members ...client.Signer) message.OwnerSignature {
		signed := &message.AccountSignature{Account: *account}
		for index, member := range members {
			signed.Signatures = append(signed.Signatures, message.MemberSignature{Member: account.Members[index], Signature: member.Sign(digest)})
		}
		return message.OwnerSignature{Owner: key, Account: signed}
	}
	digest, lowered := receipt.ComputeMemberDigest(key, id), &receipt.Account{Threshold: 1, Members: s.account.Members}
	loweredDigest := receipt.ComputeMemberDigest(lowered.ComputeKey(), id)
	repeated := sign(s.account, digest, first, first)
	repeated.Account.Signatures[1].Member = first.PublicKey()
	return []message.OwnerSignature{
		sign(s.account, digest, first, second),
		sign(s.account, digest, first, first),
		sign(s.account, id, first, second),
		sign(s.account, loweredDigest, first, second),
		{Owner: key, Signature: first.Sign(digest)},
		{Owner: first.PublicKey(), Signature: first.Sign(id)},
		sign(s.account, digest, first),
		sign(lowered, loweredDigest, first),
		sign(lowered, digest, first),
		repeated,
	}
}

func TestAccountNeedsItsThresholdAtHonestAndDishonestControllers(t *testing.T) {
	_, shared := startScript(t)
	s := newAccountScript(t, shared)
	signatureCount := len(s.listSignatures(receipt.OrderID{}))
	for _, mode := range []receipt.Mode{receipt.ModeConfirmed, receipt.ModeFast} {
		sale := s.buildSale(firstBuyer, receipt.OrderHeader{Destination: secondBuyer, Mode: mode})
		signatures := s.listSignatures(sale.ID)
		for index := 1; index < signatureCount; index++ {
			forged := client.NewOrder(s.Client.Network(), sale.Order, sale.InputStates)
			forged.Signatures = signatures[index : index+1]
			ctx, cancel := context.WithTimeout(s.ctx, time.Minute)
			outcome, err := s.Client.Submit(ctx, forged)
			cancel()
			if !errors.Is(err, client.ErrInvalidRequest) {
				t.Fatalf("signature %d: status is %v with error %v, expected %v", index, outcome.Status, err, client.ErrInvalidRequest)
			}
		}
		sale.Signatures = signatures[:1]
		s.submitUntilSaved(sale)
	}

	// Only the valid signature, which comes first, may move a receipt.
	var forgeries []byzantine.Forgery
	for index := range signatureCount {
		sale := s.buildSale(s.liar, receipt.OrderHeader{Destination: s.liar, Mode: receipt.ModeFast})
		sale.Signatures = s.listSignatures(sale.ID)[index : index+1]
		settle := byzantine.ForgeStatement(message.KindSettle, &sale.Request, sale.InputStates, label.NewSet(honestIssuer))
		forgeries = append(forgeries, forgeExport(sale, honestIssuer), byzantine.ForgeNotice(message.KindSettleNotice, sale.ID, &sale.InputStates[0], settle.To), settle)
	}
	s.sendForgeriesAtOnce(forgeries)
	for s.err == nil && s.Client.ListFaultyLedgers(s.ctx).IsEmpty() {
		s.err = sleepFor(s.ctx, recoveryPollInterval)
	}
	expectNoError(t, s.err)
	s.requireOutput(t, fmt.Sprintf("reclaimed %d receipts", signatureCount), "ledger", "retire", fmt.Sprint(int(s.liar)), "--reason", "bypass", "--yes", "--force")
	replacements, _, err := s.Client.ListHoldings(s.ctx, client.Owner{PublicKey: s.account.ComputeKey()}, label.NewSet(honestIssuer))
	expectNoError(t, err)
	if faulty := s.Client.ListFaultyLedgers(s.ctx); len(replacements) != signatureCount-1 || faulty != label.NewSet(s.liar) {
		t.Fatalf("the account has %d replacements and the faulty ledgers are %v, expected %d and %d", len(replacements), faulty, signatureCount-1, s.liar)
	}
}
