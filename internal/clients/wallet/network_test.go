package wallet

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/internal/testkit/inprocess"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// hangTimeout only detects a hang.
const hangTimeout = 2 * time.Minute

// fixture has wallets with separate keys, on two ledgers that run in this process.
type fixture struct {
	t   *testing.T
	ctx context.Context
	// operator has both operators' keys, broker has alice, bob and carol, and buyer has dave.
	operator, broker, buyer *Wallet
	alice, bob, carol, dave receipt.PublicKey
}

func TestOperations(t *testing.T) {
	sdk, profile := inprocess.StartLedgers(t, devnet.Options{LedgerCount: 2, Policies: proof.Policies{ManualEndorsement: true}})
	operator := &Wallet{Client: sdk, Profile: profile}
	for name, run := range map[string]func(*testing.T, *fixture){
		"lifecycle": testLifecycle, "invalid input": testInvalidInput, "required seller": testRequiredSeller, "chains": testConcurrentChains,
		"swap": testSwapDraft, "redemption": testRedemptionDraft, "queries": testQueries,
		"account lifecycle": testAccountLifecycle, "account order file": testAccountOrderFile, "failing signers": testFailingSigners, "member access": testOnlyMembersList,
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), hangTimeout)
			defer cancel()
			f := &fixture{t: t, ctx: ctx, operator: operator, broker: newTestWallet(t, operator.Client), buyer: newTestWallet(t, operator.Client)}
			f.alice, f.bob, f.carol = createKey(t, f.broker, "alice"), createKey(t, f.broker, "bob"), createKey(t, f.broker, "carol")
			f.dave = createKey(t, f.buyer, "dave")
			f.issueCopper(1, f.carol) // This waits for ledger 1 to start. Each test issues at ledger 0.
			run(t, f)
		})
	}
}

// decodeFields returns the T that the formatted JSON object members describe.
func decodeFields[T any](t *testing.T, format string, arguments ...any) *T {
	t.Helper()
	value := new(T)
	requireNoError(t, json.Unmarshal([]byte("{"+fmt.Sprintf(format, arguments...)+"}"), value))
	return value
}

func (f *fixture) requireSaved(request *client.Request, err error) []message.ReceiptView {
	f.t.Helper()
	requireNoError(f.t, err)
	outcome, err := f.operator.Client.Submit(f.ctx, request)
	if err != nil || outcome.Status != client.Saved {
		f.t.Fatalf("outcome is %v (%v) with error %v, expected SAVED", outcome.Status, outcome.Reason, err)
	}
	return outcome.Receipts
}

func (f *fixture) saveOperation(w *Wallet, operation Operation) []message.ReceiptView {
	f.t.Helper()
	return f.requireSaved(operation.BuildRequest(f.ctx, w))
}

func (f *fixture) requireBuildError(w *Wallet, operation Operation, expected error, expectedText string) {
	f.t.Helper()
	_, err := operation.BuildRequest(f.ctx, w)
	requireError(f.t, err, expected, expectedText)
}

func (f *fixture) issueCopper(ledger int, owner receipt.PublicKey) (id string) {
	f.t.Helper()
	issue := decodeFields[Issue](f.t, `"ledger": %d, "owner": "%v", "kind": "copper/A", "quantity": "25t", "warrant": %q, "attributes": {"site": "7", "brand": "Olen"}`,
		ledger, owner.Address(), rand.Text())
	return f.saveOperation(f.operator, issue)[0].State.ID.String()
}
