package gateway

import (
	"cmp"
	"encoding/json"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/internal/common/identity"
)

func (g *gateway) listAccounts(request *http.Request) (any, error) {
	var offset uint32
	limit, err := parsePage(request, &offset)
	if err != nil {
		return nil, err
	}
	accounts, err := g.wallet.Profile.ListAccounts()
	accounts = slices.DeleteFunc(accounts, func(account identity.NamedAccount) bool { return !getWallet(request).MayFollow(account.ComputeKey()) })
	page := selectPage(len(accounts), offset, limit, func(next uint32) any { return next })
	return map[string]any{"accounts": display.NewAccounts(accounts[page.start:page.end]...), "next_cursor": page.NextCursor}, err
}

func (g *gateway) createAccount(request *http.Request) (any, error) {
	var definition wallet.AccountDefinition
	if err := decodeBody(request, &definition); err != nil {
		return nil, err
	}
	account, err := g.wallet.CreateAccount(&definition)
	if err != nil {
		return nil, err
	}
	return display.NewAccounts(account)[0], nil
}

func (g *gateway) getAccount(request *http.Request) (any, error) {
	account, err := g.wallet.FindAccount(request.PathValue("account"))
	if err != nil {
		return nil, err
	}
	return display.NewAccounts(account)[0], getCall(request).checkMayFollow(account.ComputeKey())
}

// migrateOwner needs no idempotency key, because it moves only what the old owner still holds.
func (g *gateway) migrateOwner(request *http.Request) (any, error) {
	ctx, current, migration := request.Context(), getCall(request), wallet.Migration{Owner: request.PathValue("owner")}
	_, _, scopeError := parseScope(request)
	if err := cmp.Or(decodeBody(request, &migration), scopeError); err != nil {
		return nil, err
	}
	plan, err := current.wallet.BuildMigration(ctx, &migration)
	if err := cmp.Or(current.limits.checkRevocation(), err); err != nil {
		return nil, err
	}
	if migration.IsDraft {
		return g.describeMigrationFiles(plan)
	}
	submissions := make([]client.Submission, len(plan.Requests))
	var group errgroup.Group
	group.SetLimit(maxConcurrentTermOrders)
	for index, signed := range plan.Requests {
		group.Go(func() error {
			outcome, err := g.settler.settleBinding(ctx, &binding{request: signed}, &current.limits)
			if err != nil {
				outcome = client.Outcome{OrderID: signed.ID, Cause: err}
			}
			submissions[index] = client.Submission{Request: signed, Outcome: outcome}
			return nil
		})
	}
	_ = group.Wait() // A failure is in the outcome.
	return display.NewMigration(g.client.Manifest(), plan, submissions), nil
}

func (g *gateway) describeMigrationFiles(plan *client.MigrationPlan) (_ any, err error) {
	files := make([]json.RawMessage, len(plan.Requests))
	for index := 0; index < len(files) && err == nil; index++ {
		files[index], err = client.EncodeOrderFile(g.client.Network(), plan.Requests[index])
	}
	return struct {
		Files []json.RawMessage `json:"files"`
		*client.MigrationPlan
	}{files, plan}, err
}
