package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/benchmark/driver"
	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/clients/retirement"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/internal/testkit/chaos"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// Ledgers 0 and 1 issue and carry the load. Ledger 2 saves unconfirmed copies.
const (
	fastLedger label.LedgerID = iota + 2
	destroyedLedger
	forkingLedger
)

const basketSize = 50

// retirementParties have separate profiles: authority has only its key, and no certificate.
type retirementParties struct {
	holder                    owner
	authority, auditor, buyer profile
	buyerKey                  receipt.PublicKey
	cluster                   *chaos.Cluster
	gateway                   runningGateway
}

func TestRetirement(t *testing.T) {
	t.Parallel()
	operators := newProfile(t)
	options := devnet.Options{LedgerCount: int(forkingLedger) + 1, Policies: proof.DefaultPolicies()}
	cluster, err := chaos.StartCluster(t.Context(), operators.directory, options, forkingLedger)
	requireNoError(t, err)
	stopDevnetAfterTest(operators, devnet.LoopbackHost)
	p := retirementParties{holder: operators.newOwner(), authority: newProfile(t), auditor: newProfile(t), buyer: newProfile(t), cluster: cluster}
	p.authority.runCommand("manifest", "install", operators.joinPath("manifest.json"))
	oldPath, _ := identity.Profile{Directory: operators.directory}.KeyPath(identity.AuthorityKeyName)
	newPath, _ := identity.Profile{Directory: p.authority.directory}.KeyPath(identity.AuthorityKeyName)
	requireNoError(t, errors.Join(os.MkdirAll(filepath.Dir(newPath), 0o700), os.Rename(oldPath, newPath)))
	enrollClient(p.authority, p.auditor, "--name", "auditor", "--role", "auditor")
	enrollClient(p.authority, p.buyer, "--name", "buyer")
	p.buyerKey = runForResult[display.Key](p.buyer, "key", "create", "dave").PublicKey
	p.gateway = p.auditor.startGatewayProcess()
	operators.runCommand("policy", "set", "--ledger", fmt.Sprint(fastLedger), "--require-confirmed=false")

	for _, retire := range []func(*testing.T){p.retireDestroyedLedger, p.retireForkingLedger} {
		finishLoad := operators.startLoad(generateTrace(t, 2))
		retire(t)
		finishLoad()
	}
	for _, arguments := range [][]string{{"status"}, {"evidence", "list"}, {"exposure", "3"}, {"reconcile"}, {"manifest", "publish"}} {
		p.auditor.runCommand(arguments...)
	}
	for path, expected := range map[string]string{
		"/network": `"retired":true`, "/status": `"retired":[3,4]`, "/incidents": `"failures":[]`, "/reconciliation": `"difference_count":0`,
		"/ledgers/3/exposure": `"failures":[]`, "/warrants?number=1": `"failures":[]`,
		"/owners/" + p.buyerKey.Address().String() + "/holdings":                                     `"unavailable_ledgers":[]`,
		"/owners/" + receipt.PublicKey(p.holder.signer.PublicKey()).Address().String() + "/holdings": `"retired_ledgers":[3,4]`,
		"/owners/" + p.buyerKey.Address().String() + "/events":                                       `"unavailable_ledgers":[]`,
	} {
		requireContains(t, strings.Join(strings.Fields(p.gateway.sendRequest(t, "/v1"+path, "")), ""), expected)
	}
	// The buyer's purchased receipt returns as one receipt, and the merged one as two.
	feed := p.buyer.startGatewayProcess().sendRequest(t, "/v1/owners/dave/events", "")
	requireDeepEqual(t, "count of reclaimed events in "+feed, strings.Count(feed, `"reclaimed"`), 3)
	newFeedReplay(p.gateway, p.buyerKey).requireHoldings(t)
}

// sellToBuyer returns the ID of the order, whose proof the buyer's "order status" has kept.
func (p *retirementParties) sellToBuyer(t *testing.T, state receipt.State, destination label.LedgerID) string {
	sdk := p.holder.sdk
	request, err := sdk.BuildTransfer([]receipt.State{state}, destination, p.buyerKey, client.Options{Lifetime: waitTimeout})
	requireNoError(t, err)
	request.Sign(p.holder.signer)
	p.holder.requireSaved(request)
	p.buyer.runCommand("order", "status", request.ID.String())
	exported, err := sdk.ExportTradeProof(newContext(t), request.ID)
	requireNoError(t, err)
	trade, err := client.VerifyTradeProof(sdk.Manifest(), exported)
	requireNoError(t, err)
	requireDeepEqual(t, "proven owner", trade.Outputs[0].State.Owner, p.buyerKey)
	return request.ID.String()
}

func (p *retirementParties) retireDestroyedLedger(t *testing.T) {
	holder, name := p.holder, fmt.Sprint(destroyedLedger)
	basket := driver.ListStates(slices.Concat(holder.issueReceipts(0, basketSize/2), holder.issueReceipts(1, basketSize/2)))
	stranded, err := holder.getDriver().TransferReceipts(newContext(t), basket, destroyedLedger, client.Options{Lifetime: waitTimeout})
	requireNoError(t, err)
	merge, err := holder.sdk.BuildMerge([]receipt.State{holder.issueReceipt(0), holder.issueReceipt(1)}, destroyedLedger, p.buyerKey, client.Options{Lifetime: waitTimeout})
	requireNoError(t, err)
	merge.Sign(holder.signer)
	mergedID := holder.requireSaved(merge).Receipts[0].State.ID.String()
	_, err = holder.sdk.ExportTradeProof(newContext(t), merge.ID) // The second source has only an abbreviation.
	requireNoError(t, err)
	holder.transferReceipt(holder.issueReceipt(destroyedLedger), 0)
	localOrder := holder.signTransfer(holder.issueReceipt(destroyedLedger), destroyedLedger)
	localID := holder.requireSaved(localOrder).Receipts[0].State.ID.String()
	for _, input := range merge.InputStates {
		holder.waitForStatus(input.Controller, input.ID, message.StatusConsumed)
	}
	mixed, err := holder.sdk.BuildMerge([]receipt.State{holder.issueReceipt(0), holder.issueReceipt(destroyedLedger)}, destroyedLedger, holder.signer.PublicKey(), client.Options{Lifetime: waitTimeout})
	requireNoError(t, err)
	mixed.Sign(holder.signer)
	mixedID := holder.requireSaved(mixed).Receipts[0].State.ID.String()
	dryRun := runForResult[retirement.Report](p.auditor, "ledger", "retire", name, "--dry-run")
	requireDeepEqual(t, "estimated count", dryRun.ReclaimedCount, basketSize+3)

	// This reader of the holder's feed misses the sale inside the ledger.
	follower := newFeedReplay(p.gateway, holder.signer.PublicKey())
	follower.readEvents(t)
	soldOrderID := p.sellToBuyer(t, stranded[0].State, destroyedLedger)
	p.sellToBuyer(t, stranded[1].State, fastLedger)
	_, err = p.cluster.InjectFault(t.Context(), chaos.Fault{Kind: chaos.Kill, Target: chaos.Selector(name)})
	requireNoError(t, err)
	openOrder := holder.exportReceipt(holder.issueReceipt(1), destroyedLedger)
	dryRun = runForResult[retirement.Report](p.auditor, "ledger", "retire", name, "--dry-run")
	requireDeepEqual(t, "estimated count with an open order", dryRun.ReclaimedCount, basketSize-1+3+1)

	arguments := []string{"ledger", "retire", name, "--reason", "destroyed", "--yes"}
	requireContains(t, p.authority.requireExitCode(2, arguments[:len(arguments)-1]...).stderr, "--yes")
	requireContains(t, p.auditor.requireExitCode(1, arguments...).stderr, "authority's key")
	// One receipt of the basket has left. The merges return as three receipts, and the open order as one.
	requireDeepEqual(t, "reclaimed count", runForResult[retirement.Report](p.authority, arguments...).ReclaimedCount, basketSize-1+3+1)
	requireContains(t, p.authority.runCommand(arguments...), "reclaimed 0 receipts")
	// The holder has sold two of the basket, and also has the open order's input, a share of a merge and a receipt that ledger 3 issued.
	p.requireLiveReceipts(t, basketSize+1, 4)
	follower.requireHoldings(t)
	newFeedReplay(p.gateway, holder.signer.PublicKey()).requireHoldings(t)
	p.requireUnreplacedShare(t, mixedID)

	p.buyer.runCommand("order", "proof", soldOrderID, "--output", "trade.json")
	merged := runForResult[display.Receipt](p.buyer, "show", mergedID)
	requireDeepEqual(t, "merged receipt", []any{merged.Status, len(merged.ReclaimedAs), merged.ControllerUnverified}, []any{"RECLAIMED", 2, false})
	newID := merged.ReclaimedAs[0].String()
	mergedHistory := p.buyer.runCommand("history", mergedID)
	requireContains(t, mergedHistory, newID)
	for _, input := range merge.InputStates { // Each is its issuer's, which got no statement that names it.
		requireContains(t, mergedHistory, input.ID.String())
	}
	requireContains(t, p.buyer.runCommand("history", newID), mergedID)
	soldHistory := p.buyer.runCommand("history", stranded[0].State.ID.String())
	requireContains(t, soldHistory, "for warrant")
	requireContains(t, soldHistory, fmt.Sprintf("transfer of %v to %v, as version 2", stranded[0].State.ID, p.buyerKey.Address()))
	requireContains(t, p.buyer.tryCommand("transfer", newID, "--to-ledger", name).stderr, "is retired")
	requireContains(t, p.buyer.tryCommand("order", "status", openOrder.ID.String()).stdout, "REFUSED")
	// Only the retired ledger knew this order and this receipt, which must not look like mistyped IDs.
	localStatus := p.buyer.tryCommand("order", "status", localOrder.ID.String(), "--timeout", "5s")
	requireContains(t, localStatus.stdout+localStatus.stderr, "holdings of the seller and the buyer")
	requireDeepEqual(t, "retired ledgers", runForResult[display.Receipt](p.buyer, "show", localID).RetiredLedgers, []int{int(destroyedLedger)})
	requireContains(t, p.buyer.runCommand("history", merge.InputStates[0].ID.String()), "Retired, and not searched")
	requireContains(t, p.buyer.tryCommand("transfer", mergedID, "--to-ledger", "1").stderr, newID)
	p.buyer.runCommand("transfer", newID, "--to-ledger", "1")
}

// requireUnreplacedShare takes a stranded merge of the metal of ledger 0 and of the destroyed ledger.
func (p *retirementParties) requireUnreplacedShare(t *testing.T, id string) {
	found := runForResult[display.Receipt](p.buyer, "show", id)
	requireDeepEqual(t, "count of replacements", len(found.ReclaimedAs), 1)
	requireDeepEqual(t, "shares", found.Shares, []display.RetiredShare{
		{RetiredShare: client.RetiredShare{Issuer: 0, Quantity: 25 * receipt.Tonne, Status: client.ShareReplaced, Replacement: found.ReclaimedAs[0]}},
		{RetiredShare: client.RetiredShare{Issuer: destroyedLedger, Quantity: 25 * receipt.Tonne, Status: client.ShareIssuerRetired}},
	})
	for _, command := range []string{"show", "history"} {
		requireContains(t, p.buyer.runCommand(command, id), "NOT replaced: 25 t")
	}
	for _, path := range []string{"", "/history"} {
		requireContains(t, p.gateway.sendRequest(t, "/v1/receipts/"+id+path, ""), `"issuer_retired"`)
	}
	holdings := p.buyer.requireExitCode(0, "holdings", "--owner", "dave")
	requireContains(t, holdings.stderr, "Metal that a retired ledger issued is not replaced")
}

func (p *retirementParties) retireForkingLedger(t *testing.T) {
	holder := p.holder
	whole := holder.transferReceipt(holder.issueReceipt(1), forkingLedger).State
	split, err := holder.sdk.BuildSplit(whole, []uint64{1}, client.Options{Lifetime: waitTimeout})
	requireNoError(t, err)
	split.Sign(holder.signer)
	merge, err := holder.sdk.BuildMerge(driver.ListStates(holder.requireSaved(split).Receipts), forkingLedger, whole.Owner, client.Options{Lifetime: waitTimeout})
	requireNoError(t, err)
	merge.Sign(holder.signer)
	mergedID := holder.requireSaved(merge).Receipts[0].State.ID.String()
	spent := holder.transferReceipt(holder.issueReceipt(0), forkingLedger).State
	p.sellToBuyer(t, spent, 1)
	forged, err := holder.sdk.BuildTransfer([]receipt.State{spent}, fastLedger, spent.Owner, client.Options{Lifetime: waitTimeout, Fast: true})
	requireNoError(t, err)
	forged.Sign(holder.signer)
	lie := byzantine.Fork.Build(&byzantine.LieContext{
		Liar: forkingLedger, Victim: fastLedger, State: spent,
		BuildOrder: func(label.LedgerID, receipt.State, bool) byzantine.Order {
			return byzantine.Order{ID: forged.ID, Request: &forged.Request, Inputs: forged.InputStates}
		},
	})
	content, err := lie.BuildRequest(forkingLedger)
	requireNoError(t, err)
	content.Deadline = forged.ID.Deadline()
	holder.requireSaved(client.NewRequest(holder.sdk.Network(), content))
	holder.waitForStatus(fastLedger, spent.ID, message.StatusActive)
	waitUntil(t, func() error {
		_, _, err := holder.sdk.FetchAccusation(newContext(t), 0, forkingLedger)
		return err
	})

	// The forker keeps running, and keeps its copy.
	requireContains(t, p.authority.runCommand("ledger", "retire", fmt.Sprint(forkingLedger), "--reason", "fork", "--yes"), "reclaimed 1 receipts")
	p.requireLiveReceipts(t, basketSize+2, 5)
	requireContains(t, p.buyer.runCommand("history", whole.ID.String()), "into ["+mergedID+"]")
	requireContains(t, p.buyer.runCommand("history", mergedID), "for warrant")
	requireContains(t, p.auditor.runCommand("reconcile"), "void")
	accusation, _, err := holder.sdk.FetchAccusation(newContext(t), 0, forkingLedger)
	requireNoError(t, err)
	requireDeepEqual(t, "kind of the kept accusation", accusation.RequestKind(), message.RequestEvidence)
	requireDeepEqual(t, "controller", runForResult[display.Receipt](p.buyer, "show", spent.ID.String()).Controller, new(label.LedgerID(1)))
}

// requireLiveReceipts counts the owners' confirmed receipts, and requires that all issuers' metal balances.
func (p *retirementParties) requireLiveReceipts(t *testing.T, holderCount, buyerCount int) {
	t.Helper()
	for owner, expected := range map[receipt.PublicKey]int{p.holder.signer.PublicKey(): holderCount, p.buyerKey: buyerCount} {
		waitUntil(t, func() error {
			holdings := runForResult[struct{ Receipts []display.Receipt }](p.auditor, "holdings", "--owner", owner.Address().String())
			confirmed := slices.DeleteFunc(holdings.Receipts, func(held display.Receipt) bool { return !held.Confirmed || held.Status != "ACTIVE" })
			if len(confirmed) != expected {
				return fmt.Errorf("owner %v has %d confirmed receipts, expected %d", owner, len(confirmed), expected)
			}
			return nil
		})
	}
	p.auditor.runCommand("reconcile")
}
