package wallet

import (
	"cmp"
	"context"

	"github.com/tevora-clearing/tessera/client"
)

// Migration gives all receipts of Owner to ToOwner, such as a new account after the loss of a key. They stay at their ledgers.
type Migration struct {
	Terms
	Owner        string `json:"-"`
	ToOwner      string `json:"to_owner"`
	AllowTainted bool   `json:"allow_tainted"`
	// IsDraft leaves the orders unsigned, for members who are elsewhere.
	IsDraft bool `json:"draft"`
}

// BuildMigration is client.Client.BuildMigration. It signs the orders, unless they are drafts.
func (w *Wallet) BuildMigration(ctx context.Context, migration *Migration) (*client.MigrationPlan, error) {
	if err := cmp.Or(requireField("to_owner", migration.ToOwner), migration.checkTerms()); err != nil {
		return nil, err
	}
	if migration.IsDraft && migration.Deadline == "" {
		migration.Deadline = DefaultDraftDeadline
	}
	options, _ := migration.parseOptions() // checkTerms has parsed them.
	options.AllowTainted = migration.AllowTainted
	newOwner, err := w.ParseOwner(migration.ToOwner)
	if err != nil {
		return nil, err
	}
	owner, _, err := w.ParseScope(ctx, migration.Owner, "")
	if err != nil {
		return nil, err
	}
	plan, err := w.Client.BuildMigration(ctx, owner, newOwner, options)
	for index := 0; err == nil && index < len(plan.Requests); index++ {
		if migration.IsDraft {
			err = w.addDefinitions(plan.Requests[index])
		} else {
			_, err = w.signOrder(ctx, plan.Requests[index])
		}
	}
	return plan, err
}
