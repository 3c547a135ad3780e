package wallet

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// createAccount defines the account in the profiles of the broker and the buyer.
func (f *fixture) createAccount(name string, threshold int, members ...receipt.PublicKey) receipt.PublicKey {
	f.t.Helper()
	definition := &AccountDefinition{Name: name, Threshold: threshold}
	for _, member := range members {
		definition.Members = append(definition.Members, member.Address().String())
	}
	account, err := f.broker.CreateAccount(definition)
	requireNoError(f.t, errors.Join(err, f.buyer.Profile.AddAccount(account)))
	return account.ComputeKey()
}

// passFile returns request as the next signer reads it.
func (f *fixture) passFile(request *client.Request) *client.Request {
	f.t.Helper()
	file, err := client.EncodeOrderFile(f.broker.Client.Network(), request)
	requireNoError(f.t, err)
	request, err = client.ParseOrderFile(f.broker.Client.Manifest(), file)
	requireNoError(f.t, err)
	return request
}

func (f *fixture) buildSale(id string) *client.Request {
	f.t.Helper()
	request, err := f.broker.BuildDraft(f.ctx, decodeFields[Draft](f.t, `"transfers": [{"receipt": %q, "to_owner": "carol"}], "to_ledger": 1, "deadline": "10m"`, id))
	requireNoError(f.t, err)
	return f.passFile(request)
}

func testAccountLifecycle(t *testing.T, f *fixture) {
	treasury, bank := f.createAccount("treasury", 2, f.alice, f.bob, f.dave), f.createAccount("bank", 2, f.bob, f.carol)
	first, second := f.issueCopper(0, treasury), f.issueCopper(1, treasury)
	f.requireBuildError(f.buyer, decodeFields[Transfer](t, `"receipts": [%q], "to_ledger": 1`, first), identity.ErrKeyNotFound, "1 more of")
	f.saveOperation(f.broker, decodeFields[Transfer](t, `"receipts": [%q], "to_ledger": 1, "fast": true`, first))
	merged := f.saveOperation(f.broker, decodeFields[Merge](t, `"receipts": [%q, %q], "to_ledger": 0`, first, second))[0].State.ID.String()
	f.saveOperation(f.broker, decodeFields[Lock](t, `"receipts": [%q], "holder": "bank", "purpose": "pledge"`, merged))
	var atIssuer string
	for _, part := range f.saveOperation(f.broker, decodeFields[Split](t, `"receipt": %q, "by_issuer": true`, merged)) {
		if part.State.Backing.Contains(0) {
			atIssuer = part.State.ID.String()
		}
	}
	redemption, err := f.broker.BuildDraft(f.ctx, decodeFields[Draft](t, `"redeem": %q`, atIssuer))
	requireNoError(t, err)
	manifest := f.broker.Client.Manifest()
	requireError(t, f.broker.SignDraft(f.ctx, manifest, redemption, "bob"), client.ErrInvalidRequest, "member of 2 accounts")
	for _, signer := range []struct {
		*Wallet
		keyName string
	}{{f.broker, "alice"}, {f.buyer, ""}, {f.operator, ""}, {f.broker, "bank"}} {
		requireError(t, redemption.CheckSignatures(), client.ErrInvalidRequest, bank.Address().String())
		requireNoError(t, signer.SignDraft(f.ctx, manifest, redemption, signer.keyName))
		redemption = f.passFile(redemption)
	}
	requireEqual(t, "status", f.requireSaved(redemption, nil)[0].Status, message.StatusRedeemed)
	f.requireProof(redemption.ID)

	held := f.issueCopper(1, treasury)
	f.createAccount("successor", 1, f.carol)
	plan, err := f.broker.BuildMigration(f.ctx, &Migration{Owner: "treasury", ToOwner: "successor"})
	requireNoError(t, err)
	requireEqual(t, "unmoved", fmt.Sprint(len(plan.Requests), len(plan.Unmoved), plan.Unmoved[0].Reason), "1 1locked")
	requireEqual(t, "moved receipt", f.requireSaved(plan.Requests[0], nil)[0].State.ID.String(), held)
	f.requireProof(plan.Requests[0].ID)
	// One key signs for two owners, so a second sale must not take the account's receipt.
	f.requireBuildError(f.broker.RestrictSigners(f.carol), decodeFields[Transfer](t, `"receipts": [%q], "to_ledger": 1, "to_owner": "bob"`, held), client.ErrInvalidRequest, "from_owner is required")
}

func (f *fixture) requireProof(id receipt.OrderID) {
	f.t.Helper()
	file, err := f.broker.Client.ExportTradeProof(f.ctx, id)
	requireNoError(f.t, err)
	_, err = client.VerifyTradeProof(f.broker.Client.Manifest(), file)
	requireNoError(f.t, err)
}

func testAccountOrderFile(t *testing.T, f *fixture) {
	sdk, treasury := f.broker.Client, f.createAccount("treasury", 2, f.alice, f.bob, f.dave)
	id := f.issueCopper(0, treasury)
	cancelled := f.buildSale(id)
	_, err := f.buyer.CancelOrder(f.ctx, cancelled, "")
	requireError(t, err, identity.ErrKeyNotFound, "order sign --cancel")
	requireNoError(t, f.broker.SignCancellation(f.ctx, sdk.Manifest(), cancelled, "bob"))
	requireEqual(t, "signatures of the order", len(cancelled.GetAccountSignature(treasury).Signatures), 0)
	outcome, err := f.buyer.CancelOrder(f.ctx, f.passFile(cancelled), "")
	requireNoError(t, err)
	requireEqual(t, "reason", outcome.Reason, message.ReasonCancelled)

	sale := f.buildSale(id)
	requireError(t, f.broker.SignDraft(f.ctx, sdk.Manifest(), sale, ""), client.ErrInvalidRequest, "keys of 2 signers")
	requireError(t, f.broker.SignDraft(f.ctx, sdk.Manifest(), sale, "carol"), client.ErrInvalidRequest, "not a signer")
	for range 2 { // One member counts once.
		requireNoError(t, f.broker.RestrictSigners(f.alice).SignDraft(f.ctx, sdk.Manifest(), sale, "treasury"))
	}
	_, err = sdk.Submit(f.ctx, sale)
	requireError(t, err, client.ErrInvalidRequest, fmt.Sprintf("signed by [%v], and 1 more of", f.alice.Address()))
	file, _ := client.EncodeOrderFile(sdk.Network(), sale)
	for original, replacement := range map[string]string{`"threshold": 2`: `"threshold": 1`, `"member": "` + f.alice.String(): `"member": "` + f.bob.String()} {
		_, err = client.ParseOrderFile(sdk.Manifest(), bytes.Replace(file, []byte(original), []byte(replacement), 1))
		requireError(t, err, client.ErrInvalidFile, "signature of")
	}
	requireNoError(t, f.buyer.SignDraft(f.ctx, sdk.Manifest(), sale, ""))
	// A copy with an invalid signature does not decide the order.
	damaged := f.passFile(sale)
	damaged.GetAccountSignature(treasury).Signatures[1].Signature[0]++
	_, err = sdk.Submit(f.ctx, damaged)
	requireError(t, err, client.ErrInvalidRequest, "did not sign")
	requireEqual(t, "owner", f.requireSaved(f.passFile(sale), nil)[0].State.Owner, f.carol)
}

func testFailingSigners(t *testing.T, f *fixture) {
	sdk, treasury := f.broker.Client, f.createAccount("treasury", 2, f.alice, f.bob, f.carol)
	account, _ := f.broker.FindAccount("treasury")
	released := make(chan struct{})
	defer close(released)
	var callCount atomic.Int64
	newRemote := func(key receipt.PublicKey, behavior string) client.Signer {
		local, _ := f.broker.FindSigner(key)
		return client.NewRemoteSigner(key, func(_ context.Context, digest [32]byte) ([64]byte, error) {
			switch behavior {
			case "hangs": // It ignores the context.
				<-released
			case "fails":
				return [64]byte{}, errors.New("the token is locked")
			case "lies":
				digest[0]++
			default:
				callCount.Add(1)
			}
			return local.Sign(digest), nil
		})
	}
	newSigner := func(members ...client.Signer) client.Signer {
		signer, err := client.NewAccountSigner(account.Account, members...)
		requireNoError(t, err)
		return signer
	}
	sale := f.buildSale(f.issueCopper(0, treasury))
	sale.Sign(newSigner(newRemote(f.alice, "works"), newRemote(f.bob, "fails"), newRemote(f.carol, "lies")))
	_, err := sdk.Submit(f.ctx, sale)
	requireError(t, err, client.ErrSignerFailed, "the token is locked")
	requireError(t, err, client.ErrSignerFailed, "does not verify")
	ctx, cancel := context.WithCancel(f.ctx)
	cancelling := client.NewRemoteSigner(f.bob, func(context.Context, [32]byte) ([64]byte, error) {
		cancel()
		<-released
		return [64]byte{}, nil
	})
	requireError(t, sale.SignContext(ctx, newSigner(cancelling)), context.Canceled, "1 more of")
	f.requireSaved(sale, sale.SignContext(f.ctx, newSigner(newRemote(f.bob, "hangs"), newRemote(f.carol, "works"))))

	f.issueCopper(0, treasury)
	owner := client.Owner{PublicKey: treasury, Signer: newSigner(newRemote(f.bob, "fails"))}
	_, _, err = sdk.ListHoldings(f.ctx, owner, label.NewSet(0, 1))
	requireNoError(t, err) // An auditor needs no signature.
	sdk = f.openParticipant()
	_, _, err = sdk.ListHoldings(f.ctx, owner, label.NewSet(0, 1))
	requireError(t, err, client.ErrSignerFailed, "the token is locked")
	owner.Signer = newSigner(newRemote(f.bob, "hangs"), newRemote(f.carol, "works"))
	callCount.Store(0)
	for range 5 {
		views, _, err := sdk.ListHoldings(f.ctx, owner, label.NewSet(0))
		requireNoError(t, err)
		requireEqual(t, "receipt count", len(views), 1)
	}
	if count := callCount.Load(); count > 2 { // The expiry of the signature can step once.
		t.Errorf("5 listings made %d remote calls, expected 1 or 2", count)
	}
}

// openParticipant returns a client whose certificate permits no listing without a signature.
func (f *fixture) openParticipant() *client.Client {
	f.t.Helper()
	manifest, key := f.operator.Client.Manifest(), identity.GenerateKey()
	authority, err := f.operator.Profile.FindKey(manifest.AuthorityKey)
	requireNoError(f.t, err)
	certificate, err := identity.IssueCertificate(authority.Key, identity.Client{
		Network: manifest.Network, Name: "member", Role: identity.RoleParticipant, PublicKey: identity.GetPublicKey(key), Expiry: time.Now().Add(time.Hour),
	})
	requireNoError(f.t, err)
	sdk, err := client.New(client.Config{Manifest: manifest, Certificate: certificate, Key: key})
	requireNoError(f.t, err)
	f.t.Cleanup(sdk.Close)
	return sdk
}

func testOnlyMembersList(t *testing.T, f *fixture) {
	sdk, treasury := f.openParticipant(), f.createAccount("treasury", 2, f.alice, f.bob)
	f.createAccount("other", 1, f.alice, f.carol)
	f.issueCopper(0, treasury)
	certificate, _ := sdk.Identity()
	subject, _ := identity.ParseCertificate(certificate)
	for _, test := range []struct {
		definition     string
		member, signer receipt.PublicKey
		isAllowed      bool
	}{
		{"treasury", f.bob, f.bob, true}, {"treasury", f.bob, f.carol, false}, {"treasury", f.carol, f.carol, false}, {"other", f.carol, f.carol, false}, {"absent", f.carol, f.carol, false},
	} {
		account, _ := f.broker.FindAccount(test.definition)
		signer, _ := f.broker.FindSigner(test.signer)
		membership, expiry := api.Membership{Account: account.Account, Member: test.member}, receipt.NewTimestamp(time.Now().Add(time.Minute))
		access := api.OwnerAccess{Owner: treasury, Expiry: expiry, Membership: membership}
		access.Signature = signer.Sign(access.Digest(sdk.Network(), 0))
		body, _ := json.Marshal(api.HoldingsQuery{OwnerAccess: access})
		err := sdk.Query(f.ctx, 0, api.QueryHoldings, body, func([]byte) error { return nil })
		requireEqual(t, fmt.Sprint("denial of ", test), errors.Is(err, client.ErrPermissionDenied), !test.isAllowed)

		followed := api.FollowedOwner{Owner: treasury, Expiry: expiry, CertificateKey: subject.PublicKey, Membership: membership}
		followed.Signature = signer.Sign(followed.Digest(sdk.Network()))
		hasActivity := false
		for index := range uint8(proof.ReplicaCount) { // A quorum has the issuance.
			answer, err := sdk.QueryReplica(f.ctx, proof.ReplicaID{Index: index}, api.QueryActivity, (&api.ActivityQuery{Added: []api.FollowedOwner{followed}}).Encode())
			var result api.ActivityResult
			requireNoError(t, errors.Join(err, json.Unmarshal(answer, &result)))
			hasActivity = hasActivity || len(result.Owners) > 0 && result.Owners[0].Height != api.ActivityUnknown
		}
		requireEqual(t, fmt.Sprint("activity for ", test), hasActivity, test.isAllowed)
	}
}

func TestErrorOfAStrangersTokenOmitsTheMembers(t *testing.T) {
	w := &Wallet{Profile: identity.Profile{Directory: t.TempDir()}}
	key, err := w.Profile.CreateKey("member")
	requireNoError(t, err)
	account, err := w.CreateAccount(&AccountDefinition{Name: "treasury", Threshold: 1, Members: []string{"member"}})
	requireNoError(t, err)
	_, err = w.RestrictSigners(identity.GetPublicKey(identity.GenerateKey())).FindSigner(account.ComputeKey())
	if !errors.Is(err, ErrSignerNotAllowed) || strings.Contains(err.Error(), identity.GetPublicKey(key).Address().String()) {
		t.Fatalf("error is %v, expected %v without the member's address", err, ErrSignerNotAllowed)
	}
}
