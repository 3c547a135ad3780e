package wallet

import (
	"errors"
	"fmt"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

func testLifecycle(t *testing.T, f *fixture) {
	merge := decodeFields[Merge](t, `"receipts": [%q, %q], "to_ledger": 0, "from_owner": ["alice", "bob"], "expected_version": 0, "to_owner": "carol"`,
		f.issueCopper(0, f.alice), f.issueCopper(1, f.bob))
	merged := f.saveOperation(f.broker, merge)[0].State
	requireEqual(t, "owner", merged.Owner, f.carol)

	repeated, err := merge.BuildRequest(f.ctx, f.broker)
	requireNoError(t, err)
	outcome, err := f.broker.Client.Submit(f.ctx, repeated)
	requireNoError(t, err)
	requireEqual(t, "status of a double spend", outcome.Status, client.Refused)

	shares := f.saveOperation(f.broker, decodeFields[Split](t, `"receipt": "%v", "by_issuer": true, "from_owner": "carol"`, merged.ID))
	requireEqual(t, "issuers", shares[0].State.Backing.Issuers(), label.NewSet(0))
	parts := f.saveOperation(f.broker, decodeFields[Split](t, `"receipt": "%v", "quantities": ["10t"], "trust": [0, "Baltimore"]`, shares[0].State.ID))
	requireEqual(t, "remainder", parts[1].State.Backing.Total(), 15*receipt.Tonne)
	endorsed := f.saveOperation(f.operator, decodeFields[Endorse](t, `"receipt": "%v"`, parts[1].State.ID))
	requireEqual(t, "label", endorsed[0].Label.Ledgers(), label.NewSet(0))
	redeemed := f.saveOperation(f.operator, decodeFields[Redeem](t, `"receipt": %q`, f.issueCopper(0, createKey(t, f.operator, "house"))))
	requireEqual(t, "status", redeemed[0].Status, message.StatusRedeemed)
}

func testInvalidInput(t *testing.T, f *fixture) {
	id, other := f.issueCopper(0, f.alice), f.issueCopper(0, f.bob)
	newTransfer := func(fields string) *Transfer {
		return decodeFields[Transfer](t, `"receipts": [%q, %q], "to_ledger": 0, %s`, id, other, fields)
	}
	newSplit := func(fields string) Operation { return decodeFields[Split](t, `"receipt": %q, %s`, id, fields) }
	newIssue := func(fields string) Operation {
		return decodeFields[Issue](t, `"ledger": 0, "owner": "alice", "kind": "copper/A", "quantity": "1t", %s`, fields)
	}
	for _, test := range []struct {
		operation    Operation
		expected     error
		expectedText string
	}{
		{newTransfer(`"deadline": "2h"`), ErrMalformedValue, "deadline"},
		{newTransfer(`"trust": []`), client.ErrInvalidRequest, "trust is empty"},
		{newTransfer(`"trust": [9]`), client.ErrInvalidRequest, "unknown ledger"},
		{newTransfer(`"to_ledger": "Oslo"`), client.ErrInvalidRequest, "unknown ledger"},
		{newTransfer(`"to_owner": "nobody"`), client.ErrInvalidRequest, "nobody"},
		{newTransfer(`"receipts": []`), client.ErrInvalidRequest, "receipt count is 0"},
		{newTransfer(`"receipts": ["12"]`), ErrMalformedValue, "hexadecimal"},
		{newTransfer(`"from_ledger": 1`), client.ErrNotFound, "UNKNOWN"},
		{newTransfer(`"from_owner": null`), client.ErrInvalidRequest, "from_owner"},
		{newTransfer(`"from_owner": "alice"`), client.ErrPreconditionFailed, other},
		{newTransfer(`"from_owner": ["bob", "alice"]`), client.ErrPreconditionFailed, id},
		{newTransfer(`"expected_version": [0, "1"]`), client.ErrPreconditionFailed, other},
		{newTransfer(`"expected_version": [0, 0, 0]`), client.ErrInvalidRequest, "has 3 values"},
		{newTransfer(`"expected_version": -1`), ErrMalformedValue, "expected_version"},
		{newTransfer(`"expected_version": [0, null]`), ErrMalformedValue, "expected_version"},
		{(*Merge)(newTransfer(`"confirmed": true`)), client.ErrInvalidRequest, "different owners"},
		{newSplit(`"by_issuer": false`), client.ErrInvalidRequest, "either quantities or by_issuer"},
		{newSplit(`"quantities": ["1"]`), ErrMalformedValue, "unit"},
		{newSplit(`"quantities": ["1t"], "from_owner": "bob"`), client.ErrPreconditionFailed, "from_owner"},
		{decodeFields[Redeem](t, `"receipt": %q, "expected_version": 1`, id), client.ErrPreconditionFailed, "expected_version"},
		{decodeFields[Redeem](t, `"receipt": %q`, id), identity.ErrKeyNotFound, "order create --redeem"},
		{decodeFields[Endorse](t, `"receipt": %q`, id), identity.ErrKeyNotFound, "sign as operator"},
		{newIssue(`"warrant": "W-1"`), identity.ErrKeyNotFound, "sign as operator"},
		{newIssue(`"warrant": ""`), client.ErrInvalidRequest, "warrant"},
		{newIssue(fmt.Sprintf(`"owner": "%v"`, f.dave)), client.ErrInvalidRequest, "no checksum"},
	} {
		f.requireBuildError(f.broker, test.operation, test.expected, test.expectedText)
	}
}

func testRequiredSeller(t *testing.T, f *fixture) {
	sale := decodeFields[Transfer](t, `"receipts": [%q, %q], "to_ledger": 0, "to_owner": "%v"`, f.issueCopper(0, f.dave), f.issueCopper(0, f.dave), f.bob.Address())
	requireBuilt := func(w *Wallet, operation Operation) {
		t.Helper()
		request, err := operation.BuildRequest(f.ctx, w)
		requireNoError(t, err)
		requireNoError(t, request.CheckSignatures())
	}
	requireBuilt(f.buyer, sale)

	erin := createKey(t, f.buyer, "erin")
	f.requireBuildError(f.buyer, sale, client.ErrInvalidRequest, "from_owner is required")
	f.requireBuildError(f.buyer, (*Merge)(sale), client.ErrInvalidRequest, "from_owner is required")
	f.requireBuildError(f.buyer.RestrictSigners(f.dave, erin), sale, client.ErrInvalidRequest, "from_owner is required")
	f.requireBuildError(f.buyer.RestrictSigners(erin), sale, client.ErrPermissionDenied, "may not sign")
	requireBuilt(f.buyer.RestrictSigners(f.dave), sale)
	requireBuilt(f.buyer, &Transfer{Receipts: sale.Receipts, ToLedger: "1"})
}

// Both sales of each chain from alice through bob to carol start at once. The second may not overtake the first.
func testConcurrentChains(t *testing.T, f *fixture) {
	warrants := make([]message.Warrant, 100)
	for index := range warrants {
		warrants[index] = message.Warrant{Number: fmt.Sprint("CHAIN-", index), Kind: "zinc/A", Quantity: receipt.Tonne, Owner: f.alice}
	}
	issued, err := f.operator.IssueWarrants(f.ctx, 0, warrants)
	requireNoError(t, err)
	requireEqual(t, "issued count", len(issued.Receipts), len(warrants))
	var sales errgroup.Group
	var ids []string
	for _, view := range issued.Receipts {
		ids = append(ids, view.State.ID.String())
		for seller, buyer := range map[string]string{"alice": "bob", "bob": "carol"} {
			sale := decodeFields[Transfer](t, `"receipts": ["%v"], "to_ledger": 0, "from_owner": %q, "to_owner": %q`, view.State.ID, seller, buyer)
			sales.Go(func() error {
				request, err := sale.BuildRequest(f.ctx, f.broker)
				for errors.Is(err, client.ErrPreconditionFailed) && f.ctx.Err() == nil {
					request, err = sale.BuildRequest(f.ctx, f.broker)
				}
				if err == nil {
					_, err = f.broker.Client.Submit(f.ctx, request)
				}
				return err
			})
		}
	}
	requireNoError(t, sales.Wait())
	found, err := f.broker.FindReceipts(f.ctx, "", ids...)
	requireNoError(t, err)
	for _, record := range found {
		requireEqual(t, "owner", record.State.Owner, f.carol)
		requireEqual(t, "version", record.State.Version, 2)
	}
}

func testQueries(t *testing.T, f *fixture) {
	id := f.issueCopper(0, f.alice)
	f.saveOperation(f.broker, &Transfer{Receipts: []string{id}, ToLedger: "1"})
	atIssuer, err := f.buyer.FindReceipts(f.ctx, "Antwerp", id)
	requireNoError(t, err)
	requireEqual(t, "status at the issuer", atIssuer[0].Status == message.StatusMoved || atIssuer[0].Status == message.StatusOutgoing, true)
	history, found, err := f.buyer.GetHistory(f.ctx, "", id)
	requireNoError(t, err)
	requireEqual(t, "first event", history.Events[0].Details.Kind, message.EventIssued)
	requireEqual(t, "ledger", found.Ledger, 1)
	content, err := f.buyer.ExportProof(f.ctx, "", id)
	requireNoError(t, err)
	proven, err := client.VerifyProof(f.buyer.Client.Manifest(), content)
	requireNoError(t, err)
	requireEqual(t, "proven controller", proven.State.Controller, 1)
	_, _, err = f.buyer.GetHistory(f.ctx, "", receipt.ID{}.String())
	requireError(t, err, client.ErrNotFound, "UNKNOWN")
}
