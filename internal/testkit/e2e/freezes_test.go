package e2e

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestFreezes(t *testing.T) {
	t.Parallel()
	p, _ := startTermsNetwork(t, "--notice-period", "2s")
	p.runSubtest(t, "freeze and unfreeze", testFreezeAndUnfreeze)
	p.runSubtest(t, "lost key", testReassignmentAfterLostKey)
	p.runSubtest(t, "owner with an open order", testFreezeOfOwnerWithOpenOrder)
	p.runSubtest(t, "owner who keeps selling", testFreezeOfOwnerWhoKeepsSelling)
	p.runSubtest(t, "holder who sells first", testFreezeOfOwnerWhoseHolderSellsFirst)
	p.runSubtest(t, "longer notice period", testLongerNoticePeriod)
	p.devnet.runCommand("reconcile")
}

func testFreezeAndUnfreeze(t *testing.T, p *termsParties) {
	const reference = "Gericht 007/2027, \"Ä\"\x1b[2J"
	free, pledged, authority := p.issueToSeller("0"), p.issueToSeller("1"), p.newOfficial("authority")
	p.pledgeToBank(pledged)
	requireContains(t, p.seller.requireExitCode(1, "freeze", free, "--reference", reference).stderr, "sign as the authority")
	requireDeepEqual(t, "order count", len(runForResult[display.BatchOutcome](authority, "freeze", free, pledged, "--reference", reference).Orders), 2)
	p.requireTerms(p.showReceipt(pledged), "seller", "bank", reference)
	for _, text := range []string{p.buyer.runCommand("show", free), p.buyer.runCommand("history", free), p.seller.runCommand("holdings", "--owner", "seller")} {
		requireContains(t, text, "FROZEN since")
		requireDeepEqual(t, "text has an escape character", strings.Contains(text, "\x1b"), false)
	}
	for _, command := range [][]string{
		{"transfer", free, "--to-ledger", "1"}, {"transfer", free, "--to-ledger", "1", "--fast"}, {"split", free, "--quantity", "1t"}, {"redeem", free},
		{"lock", free, "--holder", "seller", "--purpose", "pledge"}, {"order", "create", "--transfer", free + "=seller", "--to-ledger", "1", "--output", "sale.json"},
	} {
		p.seller.requireRefusal("frozen", "the authority", command...)
	}
	p.bank.requireRefusal("frozen", "the authority", "transfer", pledged, "--to-ledger", "0", "--to-owner", "bank")
	p.bank.requireRefusal("frozen", "the authority", "unlock", pledged)
	p.seller.requireExitCode(1, "unfreeze", free)

	authority.runCommand("unfreeze", free)
	authority.requireRefusal("not_frozen", free, "unfreeze", pledged, free)
	authority.requireRefusal("not_frozen", free, "reassign", free, "--to-owner", p.addresses["buyer"])
	path := p.buyer.joinPath("unfreeze.json")
	p.buyer.runCommand("order", "create", "--unfreeze", pledged, "--output", path)
	p.requireTerms(signAndSubmit(path, authority).Receipts[0], "seller", "bank", "")
	p.seller.runCommand("transfer", free, "--to-ledger", "1")
}

func testReassignmentAfterLostKey(t *testing.T, p *termsParties) {
	lost, authority := newProfile(t), p.newOfficial("authority")
	enrollClient(p.devnet, lost, "--name", "lost")
	address := lost.createKey("lost")
	merged := lost.runForOutcome(0, "merge", p.devnet.issueCopper("0", address), p.devnet.issueCopper("1", address), "--to-ledger", "2").Receipts[0].ID.String()
	lost.runCommand("lock", merged, "--holder", p.addresses["bank"], "--purpose", "pledge")

	requireContains(t, authority.requireExitCode(1, "freeze", "--owner", address, "--reference", "lost key").stderr, "auditor's client certificate")
	frozen := runForResult[display.OwnerFreeze](p.devnet, "freeze", "--owner", address, "--reference", "lost key", "--deadline", "5s").Receipts
	requireDeepEqual(t, "frozen receipts", listReceiptIDs(frozen), []string{merged})
	reassign := []string{"reassign", merged, "--to-owner", p.addresses["buyer"]}
	p.devnet.requireRefusal("notice_period", merged, reassign...)
	time.Sleep(time.Until(frozen[0].Freeze.Since.Add(2 * time.Second)))

	requireContains(t, authority.requireExitCode(1, reassign...).stderr, "sign as the operator of Antwerp")
	path := authority.joinPath("reassignment.json")
	screen := authority.runCommand("order", "create", "--reassign", merged, "--to-owner", p.addresses["buyer"], "--output", path)
	for _, expected := range []string{"1 reassign", "the authority", "the operator of Antwerp", "the operator of Baltimore", `under "lost key"`} {
		requireContains(t, screen, expected)
	}
	reassigned := signAndSubmit(path, authority, p.newOfficial("operator-0"), p.newOfficial("operator-1"))
	p.requireTerms(p.showReceipt(merged), "buyer", "bank", "")
	p.buyer.runCommand("order", "proof", reassigned.OrderID.String(), "--output", "reassigned.json")
}

// testFreezeOfOwnerWithOpenOrder keeps an order open by sending it to only one of its two sources.
func testFreezeOfOwnerWithOpenOrder(t *testing.T, p *termsParties) {
	member := p.devnet.newOwner()
	address := receipt.PublicKey(member.signer.PublicKey()).Address().String()
	states := []receipt.State{member.issueReceipt(0), member.issueReceipt(1)}
	sale, err := member.sdk.BuildTransfer(states, 2, states[0].Owner, client.Options{Lifetime: 10 * time.Minute})
	requireNoError(t, err)
	sale.Sign(member.signer)
	credentials, err := identity.Profile{Directory: p.devnet.directory}.LoadCredentials()
	requireNoError(t, err)
	stream, err := openStream(t, member.sdk.Manifest(), credentials)
	requireNoError(t, err)
	requireNoError(t, stream.Send(newSubmitBatch(sale.AppendTo(nil))))
	member.waitForStatus(0, states[0].ID, message.StatusOutgoing)

	freeze := runForResult[display.OwnerFreeze](p.devnet, "freeze", "--owner", address, "--reference", "default")
	requireDeepEqual(t, "frozen receipts", listReceiptIDs(freeze.Receipts), slices.Sorted(slices.Values([]string{states[0].ID.String(), states[1].ID.String()})))
	requireDeepEqual(t, "unreached count", len(freeze.Unreached), 0)
	p.devnet.requireRefusal("cancelled", "", "order", "status", sale.ID.String())
	outcome, err := member.sdk.Submit(newContext(t), member.signTransfer(member.issueReceipt(2), 0))
	requireRefusal(t, outcome, err, message.ReasonFrozen)
	repeated := runForResult[display.OwnerFreeze](p.devnet, "freeze", "--owner", address, "--reference", "default")
	requireDeepEqual(t, "counts of frozen receipts and of orders", [2]int{len(repeated.Receipts), len(repeated.Orders)}, [2]int{3, 1})
}

// testFreezeOfOwnerWhoKeepsSelling moves each receipt between the ledgers until an order is refused, and sells it after as many moves as its index.
func testFreezeOfOwnerWhoKeepsSelling(t *testing.T, p *termsParties) {
	const receiptCount = 200
	member, buyer := p.devnet.newOwner(), identity.GetPublicKey(identity.GenerateKey())
	var sellers sync.WaitGroup
	var soldCount atomic.Int64
	ctx := newContext(t)
	for index, view := range member.issueReceipts(0, receiptCount) {
		sellers.Go(func() {
			for state, moveCount := view.State, 0; state.Owner != buyer; moveCount++ {
				recipient := state.Owner
				if moveCount == index {
					recipient = buyer
				}
				request, err := member.sdk.BuildTransfer([]receipt.State{state}, (state.Controller+1)%3, recipient, client.Options{})
				if err != nil {
					t.Error(err)
					return
				}
				request.Sign(member.signer)
				outcome, _ := member.sdk.Submit(ctx, request) // The counts below show a failure.
				if outcome.Status != client.Saved {
					return
				}
				state = outcome.Receipts[0].State
			}
			soldCount.Add(1)
		})
	}
	address := receipt.PublicKey(member.signer.PublicKey()).Address().String()
	frozen := runForResult[display.OwnerFreeze](p.devnet, "freeze", "--owner", address, "--reference", "default").Receipts
	sellers.Wait()
	requireDeepEqual(t, "count of frozen and sold receipts", len(frozen)+int(soldCount.Load()), receiptCount)
	p.devnet.requireHoldings("--owner", address, listReceiptIDs(frozen)...)
	for _, held := range runForResult[display.Outcome](p.devnet, "holdings", "--owner", address).Receipts {
		requireDeepEqual(t, "receipt is frozen", held.Freeze != nil, true)
	}
}

// observedSigner calls beforeSigning before each signature.
type observedSigner struct {
	client.Signer
	beforeSigning func()
}

func (s observedSigner) Sign(digest [32]byte) [64]byte {
	s.beforeSigning()
	return s.Signer.Sign(digest)
}

// testFreezeOfOwnerWhoseHolderSellsFirst sells a receipt between the first listing and the order that would freeze it.
func testFreezeOfOwnerWhoseHolderSellsFirst(t *testing.T, p *termsParties) {
	member := p.devnet.newOwner()
	sold, kept := member.issueReceipt(0), member.issueReceipt(0)
	requests, err := member.sdk.BuildLock([]receipt.State{sold}, receipt.Lock{Holder: parsePublicKey(t, p.addresses["bank"]), Purpose: receipt.PurposePledge}, client.Options{})
	requireNoError(t, err)
	requests[0].Sign(member.signer)
	member.requireSaved(requests[0])
	manifest := member.sdk.Manifest()
	authority, err := client.LoadSigner(p.devnet.directory, manifest.AuthorityKey)
	requireNoError(t, err)
	signatureCount := 0
	sellAfterSuspensions := func() {
		signatureCount++
		if signatureCount == len(manifest.Ledgers)+1 {
			p.bank.runCommand("transfer", sold.ID.String(), "--to-ledger", "1", "--to-owner", "bank")
		}
	}
	freeze, err := member.sdk.FreezeOwner(newContext(t), sold.Owner, observedSigner{authority, sellAfterSuspensions}, client.Options{Reference: "default", Lifetime: time.Hour / 2})
	requireNoError(t, err)
	result := display.NewOwnerFreeze(manifest, &freeze, "default")
	requireDeepEqual(t, "outcome and frozen receipts", []any{result.Outcome.Outcome, listReceiptIDs(result.Receipts)}, []any{"SAVED", []string{kept.ID.String()}})
	encoded, err := json.Marshal(result)
	requireNoError(t, err)
	requireContains(t, string(encoded), fmt.Sprintf(`"unreached":[{"id":"%v","spent":true,`, sold.ID))
}

func parsePublicKey(t *testing.T, addressText string) receipt.PublicKey {
	address, err := receipt.ParseAddress(addressText)
	requireNoError(t, err)
	return address.PublicKey()
}

func testLongerNoticePeriod(t *testing.T, p *termsParties) {
	requireContains(t, p.devnet.requireExitCode(1, "manifest", "set-notice-period", "1s").stderr, "notice period")
	id := p.issueToSeller("0")
	since := p.devnet.runForOutcome(0, "freeze", id, "--reference", "order 9", "--deadline", "3s").Receipts[0].Freeze.Since
	p.devnet.runCommand("manifest", "set-notice-period", "14d")
	p.devnet.runCommand("manifest", "publish")
	time.Sleep(time.Until(since.Add(2 * time.Second)))
	p.devnet.requireRefusal("notice_period", id, "reassign", id, "--to-owner", p.addresses["buyer"])
}

func TestTermsDuringAnOutageAndAfterARetirement(t *testing.T) {
	t.Parallel()
	p, network := startTermsNetwork(t)
	pledged, frozen, lot := p.issueToSeller("0"), p.issueToSeller("0"), p.issueToSeller("0", "--indivisible", "--warrant", "LME-1")
	p.seller.runCommand("transfer", pledged, frozen, lot, "--to-ledger", "1")
	p.pledgeToBank(pledged)
	p.devnet.runCommand("freeze", frozen, "--reference", "order 5")
	reachable, unreachable := p.devnet.issueCopper("0", p.addresses["buyer"]), p.devnet.issueCopper("1", p.addresses["buyer"])
	p.buyer.runCommand("transfer", unreachable, "--to-ledger", "0")
	killLedger(t, network, 1)

	var freeze display.OwnerFreeze
	result := p.devnet.requireExitCode(4, "freeze", "--owner", p.addresses["buyer"], "--reference", "default", "--deadline", "5s", "--json")
	requireNoError(t, json.Unmarshal([]byte(result.stdout), &freeze))
	requireDeepEqual(t, "frozen receipts", listReceiptIDs(freeze.Receipts), []string{reachable})
	requireDeepEqual(t, "unavailable ledgers", freeze.UnavailableLedgers, label.NewSet(1))
	requireContains(t, fmt.Sprint(freeze.Unreached), unreachable+" false")

	p.devnet.runCommand("ledger", "retire", "1", "--reason", "destroyed", "--yes", "--force")
	pledged, frozen, lot = p.showReceipt(pledged).ReclaimedAs[0].String(), p.showReceipt(frozen).ReclaimedAs[0].String(), p.showReceipt(lot).ReclaimedAs[0].String()
	p.requireTerms(p.showReceipt(frozen), "seller", "", "order 5")
	requireDeepEqual(t, "warrant", p.showReceipt(lot).Warrant.Number, "LME-1")
	p.bank.requireHoldings("--holder", "bank", pledged)
	p.seller.requireRefusal("locked", p.addresses["bank"], "transfer", pledged, "--to-ledger", "2")
	p.seller.requireRefusal("frozen", "order 5", "transfer", frozen, "--to-ledger", "2")
	p.seller.requireRefusal("indivisible", "LME-1", "split", lot, "--quantity", "1t")
	p.bank.runCommand("transfer", pledged, "--to-ledger", "2", "--to-owner", "bank")
	p.devnet.runCommand("reconcile")
}

// The owner could otherwise split the receipt by issuer after the suspension, and sell the metal of the remaining issuer.
func TestFreezeOfOwnerSeparatesTheMetalOfARetiredIssuer(t *testing.T) {
	t.Parallel()
	p, network := startTermsNetwork(t)
	merged := p.seller.runForOutcome(0, "merge", p.issueToSeller("0"), p.issueToSeller("1"), "--to-ledger", "2").Receipts[0].ID.String()
	p.pledgeToBank(merged)
	killLedger(t, network, 1)
	p.devnet.runCommand("ledger", "retire", "1", "--reason", "destroyed", "--yes", "--force")

	var freeze display.OwnerFreeze
	result := p.devnet.requireExitCode(3, "freeze", "--owner", p.addresses["seller"], "--reference", "default", "--json")
	requireNoError(t, json.Unmarshal([]byte(result.stdout), &freeze))
	requireDeepEqual(t, "counts of frozen and unreached receipts", [2]int{len(freeze.Receipts), len(freeze.Unreached)}, [2]int{1, 1})
	frozen, unreached := p.showReceipt(freeze.Receipts[0].ID.String()), p.showReceipt(freeze.Unreached[0].ID.String())
	p.requireTerms(frozen, "seller", "bank", "default")
	p.requireTerms(unreached, "seller", "bank", "")
	requireDeepEqual(t, "issuers", [2]label.LedgerID{frozen.Backing[0].Issuer, unreached.Backing[0].Issuer}, [2]label.LedgerID{0, 1})
	requireContains(t, freeze.Reason, "issuer is retired")
}

func killLedger(t *testing.T, network *devnet.Network, ledger label.LedgerID) {
	for index := range uint8(proof.ReplicaCount) {
		requireNoError(t, network.KillReplica(proof.ReplicaID{Ledger: ledger, Index: index}))
	}
}
