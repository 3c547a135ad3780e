package cli

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/internal/clients/wallet"
)

func init() {
	registerCommand(newLockCommand)
	registerCommand(newUnlockCommand)
	registerCommand(newFreezeCommand)
	registerCommand(newUnfreezeCommand)
	registerCommand(newReassignCommand)
}

func (env *environment) addSelectionFlags(command *cobra.Command, selection *wallet.Selection) {
	addTermsFlags(command, &selection.Terms)
	addLedgerNameFlag(command, &selection.FromLedger, "from-ledger", "controller of all receipts (default: search)")
	addPreconditionFlags(command, &selection.Preconditions)
	env.addQuietFlag(command)
}

// setBatchAction makes command submit operation for the receipt IDs in its arguments.
func (env *environment) setBatchAction(command *cobra.Command, operation wallet.BatchOperation) *cobra.Command {
	command.Args = cobra.MinimumNArgs(1)
	env.addSelectionFlags(command, operation.GetSelection())
	return env.setSessionAction(command, defaultOrderTimeout, func(ctx context.Context, s *session, ids []string) error {
		return s.submitBatch(ctx, operation, ids)
	})
}

func addLockFlags(command *cobra.Command, terms *wallet.LockTerms) {
	flags := command.Flags()
	flags.StringVar(&terms.Holder, "holder", "", "who controls the locked receipts, by address or by the name of a key or contact")
	flags.StringVar(&terms.Purpose, "purpose", "", "purpose of the lock: pledge, delivery or load-out")
	flags.Func("expires", "`duration`, such as 12h or 30d, after which the owner controls the receipts again (default: never)", terms.Expires.Set)
}

func newLockCommand(env *environment) *cobra.Command {
	var lock wallet.Lock
	command := &cobra.Command{
		Use: "lock ID...", Short: "Give a holder the control of receipts, and keep the title",
		Example: "  tessera lock $ID --holder bank --purpose pledge --expires 90d",
	}
	addLockFlags(command, &lock.LockTerms)
	command.Flags().BoolVar(&lock.AllowTainted, "allow-tainted", false, "accept tainted and disputed receipts")
	markFlagsRequired(command, "holder", "purpose")
	return env.setBatchAction(command, &lock)
}

func newUnlockCommand(env *environment) *cobra.Command {
	return env.setBatchAction(&cobra.Command{Use: "unlock ID...", Short: "Release locked receipts to their owners, as the holder"}, new(wallet.Unlock))
}

func newFreezeCommand(env *environment) *cobra.Command {
	var freeze wallet.Freeze
	command := &cobra.Command{
		Use: "freeze ID...", Short: "Stop every order for receipts, or for all that an owner holds (authority)",
		Example: "  tessera freeze $ID --reference 'High Court 2027/114'\n  tessera freeze --owner acme --reference 'Default notice 7'",
	}
	env.addSelectionFlags(command, &freeze.Selection)
	command.Flag("reference").Usage = "ground of the freeze, such as the number of a court order; the receipts show it"
	owner := command.Flags().String("owner", "", "instead of IDs, suspend this owner, cancel its open orders and freeze all that it holds")
	markFlagsRequired(command, "reference")
	for _, name := range []string{"from-ledger", "from-owner", "expected-version"} {
		command.MarkFlagsMutuallyExclusive("owner", name)
	}
	command.Args = func(command *cobra.Command, ids []string) error {
		switch {
		case (len(ids) == 0) == (*owner == ""):
			return newUsageError("expected either receipt IDs or --owner")
		case strings.TrimSpace(freeze.Reference) == "":
			return newUsageError("--reference is missing or empty, expected the ground of the freeze")
		}
		return nil
	}
	return env.setSessionAction(command, defaultOrderTimeout, func(ctx context.Context, s *session, ids []string) error {
		if *owner != "" {
			return s.freezeOwner(ctx, &wallet.OwnerFreeze{Terms: freeze.Terms, Owner: *owner})
		}
		return s.submitBatch(ctx, &freeze, ids)
	})
}

func newUnfreezeCommand(env *environment) *cobra.Command {
	return env.setBatchAction(&cobra.Command{Use: "unfreeze ID...", Short: "End the freezes of receipts (authority)"}, new(wallet.Unfreeze))
}

func newReassignCommand(env *environment) *cobra.Command {
	var reassign wallet.Reassign
	command := &cobra.Command{Use: "reassign ID...", Short: "Give receipts that were frozen for the notice period to another owner (authority and issuers)"}
	command.Long = command.Short + ".\nIf the keys of the authority and of the issuers' operators are in different profiles, use\n" +
		"'tessera order create --reassign ID --to-owner OWNER --output FILE'. Each then runs 'tessera order sign FILE'."
	command.Flags().StringVar(&reassign.ToOwner, "to-owner", "", "new owner, by address or by the name of a key or contact")
	markFlagsRequired(command, "to-owner")
	return env.setBatchAction(command, &reassign)
}
