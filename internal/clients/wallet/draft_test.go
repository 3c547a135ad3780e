package wallet

import (
	"testing"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/message"
)

func testSwapDraft(t *testing.T, f *fixture) {
	manifest, first, second := f.broker.Client.Manifest(), f.issueCopper(0, f.alice), f.issueCopper(1, f.dave)
	buildSwap := func(seller string) (*client.Request, error) {
		return f.broker.BuildDraft(f.ctx, decodeFields[Draft](t, `"to_ledger": 0, "transfers": [
			{"receipt": %q, "from_owner": %q, "to_owner": "%v"}, {"receipt": %q, "expected_version": 0, "to_owner": "alice"}]`, first, seller, f.dave.Address(), second))
	}
	_, err := buildSwap("bob")
	requireError(t, err, client.ErrPreconditionFailed, first)
	request, err := buildSwap("alice")
	requireNoError(t, err)
	requireError(t, f.operator.SignDraft(t.Context(), manifest, request, ""), client.ErrInvalidRequest, "no available key is a signer")
	requireError(t, f.broker.SignDraft(t.Context(), manifest, request, ""), client.ErrInvalidRequest, "key is required")
	requireError(t, f.broker.SignDraft(t.Context(), manifest, request, "bob"), client.ErrInvalidRequest, "not a signer")
	requireError(t, f.broker.RestrictSigners(f.bob).SignDraft(t.Context(), manifest, request, "alice"), client.ErrPermissionDenied, "may not sign")
	requireEqual(t, "signature count", len(request.Signatures), 0)
	requireNoError(t, f.broker.SignDraft(t.Context(), manifest, request, "alice"))
	requireError(t, request.CheckSignatures(), client.ErrInvalidRequest, f.dave.Address().String())
	outputs := f.requireSaved(request, f.buyer.SignDraft(t.Context(), manifest, request, ""))
	requireEqual(t, "first owner", outputs[0].State.Owner, f.dave)
	requireEqual(t, "second owner", outputs[1].State.Owner, f.alice)
}

func testRedemptionDraft(t *testing.T, f *fixture) {
	manifest, id := f.buyer.Client.Manifest(), f.issueCopper(0, f.dave)
	_, err := f.buyer.BuildDraft(f.ctx, &Draft{Redeem: id, ToLedger: "1"})
	requireError(t, err, ErrMalformedValue, "redeem excludes")
	request, err := f.buyer.BuildDraft(f.ctx, &Draft{Redeem: id})
	requireNoError(t, err)
	requireNoError(t, f.buyer.SignDraft(t.Context(), manifest, request, ""))
	requireError(t, request.CheckSignatures(), client.ErrInvalidRequest, manifest.Ledgers[0].OperatorKey.Address().String())
	requireEqual(t, "status", f.requireSaved(request, f.operator.SignDraft(t.Context(), manifest, request, ""))[0].Status, message.StatusRedeemed)

	t.Log("One signature suffices if the operator is the owner.")
	request, err = f.operator.BuildDraft(f.ctx, &Draft{Redeem: f.issueCopper(0, manifest.Ledgers[0].OperatorKey)})
	requireNoError(t, err)
	f.requireSaved(request, f.operator.SignDraft(t.Context(), manifest, request, ""))

	moved := f.issueCopper(0, f.dave)
	f.saveOperation(f.buyer, &Transfer{Receipts: []string{moved}, ToLedger: "1"})
	_, err = f.buyer.BuildDraft(f.ctx, &Draft{Redeem: moved})
	requireError(t, err, client.ErrInvalidRequest, "only issuer")
}
