package chaos

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/benchmark/driver"
	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// termsScript has an owner who colludes with the liar, and an honest holder and authority.
type termsScript struct {
	lieScript
	t                 *testing.T
	holder, authority client.Signer
}

func startTermsScript(t *testing.T) (*Cluster, *termsScript) {
	cluster, shared := startScript(t)
	authority, err := client.LoadSigner(cluster.Directory, shared.Client.Manifest().AuthorityKey)
	expectNoError(t, err)
	holder := client.NewSigner(ed25519.NewKeyFromSeed([]byte(strings.Repeat("h", ed25519.SeedSize))))
	return cluster, &termsScript{shared, t, holder, authority}
}

func (s *termsScript) moveNewReceipt(controller label.LedgerID) []receipt.State {
	state := s.transferReceipt(s.issueReceipt(honestIssuer), controller).State
	s.waitForConfirmation(state)
	expectNoError(s.t, s.err)
	return []receipt.State{state}
}

func (s *termsScript) changeTerms(signer client.Signer, requests []*client.Request, err error) receipt.State {
	expectNoError(s.t, err)
	requests[0].Sign(signer)
	return s.submitUntilSaved(requests[0]).State
}

func (s *termsScript) lockNewReceipt(controller label.LedgerID, expiresAt receipt.Timestamp) receipt.State {
	lock := receipt.Lock{Holder: s.holder.PublicKey(), Purpose: receipt.PurposePledge, ExpiresAt: expiresAt}
	requests, err := s.Client.BuildLock(s.moveNewReceipt(controller), lock, client.Options{})
	return s.changeTerms(s.Owner, requests, err)
}

func (s *termsScript) freezeNewReceipt() receipt.State {
	requests, err := s.Client.BuildFreeze(s.moveNewReceipt(s.liar), client.Options{Reference: "court"})
	return s.changeTerms(s.authority, requests, err)
}

// signAsOwner does none of the SDK's checks. Each input names rule, with the owner as its only signer.
func (s *termsScript) signAsOwner(header receipt.OrderHeader, rule receipt.Rule, item receipt.Item, states ...receipt.State) *client.Request {
	for index := 0; index < len(item.Inputs) && rule != receipt.RuleOwner; index++ {
		item.Inputs[index].Authorization = &receipt.Authorization{Rule: rule, Signers: []receipt.PublicKey{s.Owner.PublicKey()}}
	}
	header.Deadline, header.AllowTainted = receipt.NewTimestamp(time.Now().Add(30*time.Minute)), true
	order := receipt.Order{Header: header, Items: []receipt.Item{item}}
	order.SetIssuers(states)
	request := client.NewOrder(s.Client.Network(), order, nil)
	request.InputStates = states
	request.Sign(s.Owner)
	return request
}

// TestDishonestControllerBypassesNoTerms tells each lie about its own receipt, with an honest destination and with
// the liar as the destination. The retirement then shows what the issuer has registered.
func TestDishonestControllerBypassesNoTerms(t *testing.T) {
	_, s := startTermsScript(t)
	buyer := receipt.PublicKey(s.authority.PublicKey())
	lock := func() receipt.State { return s.lockNewReceipt(s.liar, receipt.NewTimestamp(time.Now().Add(time.Hour))) }
	var held []receipt.State
	var refused []*client.Request
	var forgeries []byzantine.Forgery
	for _, header := range []receipt.OrderHeader{{Destination: firstBuyer}, {Destination: s.liar}, {Destination: s.liar, Mode: receipt.ModeFast}} {
		forge := func(rule receipt.Rule, item receipt.Item, states ...receipt.State) {
			order := s.signAsOwner(header, rule, item, states...)
			held = append(held, states...)
			if header.Destination == firstBuyer {
				refused, forgeries = append(refused, order), append(forgeries, forgeExport(order, firstBuyer, honestIssuer))
			} else {
				settle := byzantine.ForgeStatement(message.KindSettle, &order.Request, states, label.NewSet(honestIssuer))
				forgeries = append(forgeries, forgeExport(order, honestIssuer), byzantine.ForgeNotice(message.KindSettleNotice, order.ID, &states[0], settle.To), settle)
			}
		}
		for _, rule := range []receipt.Rule{receipt.RuleOwner, receipt.RuleHolder, receipt.RuleExpiredLock} {
			locked := lock()
			forge(rule, receipt.NewTransfer(&locked, buyer), locked)
		}
		sold, unfrozen, split, merged := s.freezeNewReceipt(), s.freezeNewReceipt(), lock(), []receipt.State{lock(), lock()}
		forge(receipt.RuleOwner, receipt.NewTransfer(&sold, buyer), sold)
		forge(receipt.RuleFreeze, receipt.NewTransfer(&unfrozen, unfrozen.Owner), unfrozen)
		forge(receipt.RuleSeparate, receipt.NewSplit(&split, []receipt.Output{{Owner: buyer, Backing: split.Backing}}), split)
		forge(receipt.RuleExpiredLock, receipt.NewMerge(merged, buyer), merged...)
	}
	s.sendForgeriesAtOnce(forgeries)
	expectNoError(t, s.err)
	for _, order := range refused {
		outcome, err := s.Client.Watch(s.ctx, order)
		expectNoError(t, cmp.Or(err, driver.CheckOutcome(order, outcome, client.Refused)))
	}

	s.requireOutput(t, fmt.Sprintf("reclaimed %d receipts", len(held)), "ledger", "retire", fmt.Sprint(int(s.liar)), "--reason", "bypass", "--yes", "--force")
	replacements, _, err := s.Client.ListHoldings(s.ctx, client.Owner{PublicKey: s.Owner.PublicKey()}, label.NewSet(honestIssuer))
	expectNoError(t, err)
	differences := map[receipt.Terms]int{}
	for index := range held {
		differences[held[index].Terms.GetValue()]++
	}
	for _, view := range replacements {
		differences[view.State.Terms.GetValue()]--
	}
	for terms, count := range differences {
		if count != 0 {
			t.Errorf("the owner lacks %d replacements with terms %+v, expected 0", count, terms)
		}
	}
}

// The offset is below the step of one minute at which a ledger waits for its clock to be confirmed.
func TestIssuerDeclinesALockThatHasExpiredOnlyAtItsController(t *testing.T) {
	const clockOffset = 55 * time.Second
	cluster, s := startTermsScript(t)
	locked := s.lockNewReceipt(firstBuyer, receipt.NewTimestamp(time.Now().Add(clockOffset)))
	injectAndWait(t, cluster, Fault{Kind: ClockSkew, Target: Selector(fmt.Sprint(int(firstBuyer))), Offset: Duration{clockOffset}})
	sale := s.signAsOwner(receipt.OrderHeader{Destination: secondBuyer}, receipt.RuleExpiredLock, receipt.NewTransfer(&locked, locked.Owner), locked)
	if outcome, err := s.RequireOutcome(s.ctx, sale, client.Refused); err != nil || outcome.Reason != message.ReasonIssuerDeclined {
		t.Fatalf("reason is %v with error %v, expected %v", outcome.Reason, err, message.ReasonIssuerDeclined)
	}
	s.waitForView(locked, "ACTIVE with its lock", func(view *message.ReceiptView) bool {
		return view.Status == message.StatusActive && view.State.Terms.GetValue() == *locked.Terms
	})
	expectNoError(t, s.err)
}
