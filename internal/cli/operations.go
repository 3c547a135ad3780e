package cli

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
)

func init() {
	registerCommand(newIssueCommand)
	registerCommand(newTransferCommand)
	registerCommand(newMergeCommand)
	registerCommand(newSplitCommand)
	registerCommand(newRedeemCommand)
}

// setOperationAction makes command submit operation, after bind has stored the
// positional arguments in it.
func (env *environment) setOperationAction(command *cobra.Command, operation wallet.Operation, bind func(arguments []string)) *cobra.Command {
	env.addQuietFlag(command)
	return env.setSessionAction(command, defaultOrderTimeout, func(ctx context.Context, s *session, arguments []string) error {
		bind(arguments)
		return s.submitOperation(ctx, operation)
	})
}

func (env *environment) addQuietFlag(command *cobra.Command) {
	command.Flags().BoolVarP(&env.quiet, "quiet", "q", false, "print only the IDs of the resulting receipts on standard output")
}

func (s *session) submitOperation(ctx context.Context, operation wallet.Operation) error {
	request, err := operation.BuildRequest(ctx, s.wallet)
	if err != nil {
		return err
	}
	return s.submitRequest(ctx, request)
}

func addTermsFlags(command *cobra.Command, terms *wallet.Terms) {
	command.Flags().StringVar(&terms.Deadline, "deadline", cmp.Or(terms.Deadline, client.DefaultLifetime.String()),
		"`duration` after which the order can no longer be saved, at most 1h")
	command.Flags().StringVar(&terms.Reference, "reference", "", "free text recorded with the order, such as a trade number")
}

// addListFlag adds a repeatable flag whose comma-separated values are appended to target.
func addListFlag[List ~[]Value, Value ~string](command *cobra.Command, target *List, name, usage string) {
	command.Flags().Func(name, usage, func(text string) error {
		for value := range strings.SplitSeq(text, ",") {
			*target = append(*target, Value(strings.TrimSpace(value)))
		}
		return nil
	})
}

func addPreconditionFlags(command *cobra.Command, preconditions *wallet.Preconditions) {
	addListFlag(command, &preconditions.FromOwner, "from-owner",
		"sign nothing unless the inputs belong to this `owner` (or a comma-separated one per input); a sale needs it if the profile has several keys")
	addListFlag(command, &preconditions.ExpectedVersion, "expected-version", "sign nothing unless the inputs have this `version` (or a comma-separated one per input)")
}

func addOrderTermsFlags(command *cobra.Command, terms *wallet.OrderTerms) {
	addTermsFlags(command, &terms.Terms)
	addLedgerNameFlag(command, &terms.FromLedger, "from-ledger", "controller of all inputs (default: search)")
	flags := command.Flags()
	flags.BoolVar(&terms.Confirmed, "confirmed", false, "wait for the issuers, which is the default except for 'split --by-issuer'")
	flags.BoolVar(&terms.AllowTainted, "allow-tainted", false, "accept tainted and disputed inputs")
	addListFlag(command, &terms.Trust, "trust", "refuse the order if a label or the destination is outside these comma-separated `ledgers`")
	addPreconditionFlags(command, &terms.Preconditions)
}

// addFastFlag adds the --fast of a command that builds an order.
func addFastFlag(command *cobra.Command, terms *wallet.OrderTerms) {
	command.Flags().BoolVar(&terms.Fast, "fast", false, "do not wait for the issuer; until it registers the order, a ledger in depends_on can undo it")
	command.MarkFlagsMutuallyExclusive("fast", "confirmed")
}

// warnOfIgnoredFastFlag explains why request will wait for its issuers despite --fast.
func (env *environment) warnOfIgnoredFastFlag(isFast bool, request *client.Request) {
	if isFast && !request.HasFastMode() {
		env.printProgress("Note: --fast has no effect, because the order's mode is confirmed. A fast order is created with --fast, and has one owner, one source and one issuer, and no lock, freeze or indivisible lot.")
	}
}

func addTransferFlags(command *cobra.Command, transfer *wallet.Transfer) {
	addOrderTermsFlags(command, &transfer.OrderTerms)
	addLedgerNameFlag(command, &transfer.ToLedger, "to-ledger", "destination ledger")
	command.Flags().Func("to-owner", "new `owner`, by address or by the name of a key or contact (default: unchanged)", transfer.ToOwner.Set)
	markFlagsRequired(command, "to-ledger")
}

func newIssueCommand(env *environment) *cobra.Command {
	issue := wallet.Issue{Attributes: map[string]string{}}
	command := &cobra.Command{
		Use: "issue", Short: "Issue a receipt for a warrant, as the ledger's operator", Args: cobra.NoArgs,
		Example: "  tessera issue --ledger 0 --owner alice --kind copper/A --quantity 25t --warrant W-1001",
	}
	addTermsFlags(command, &issue.Terms)
	addLedgerNameFlag(command, &issue.Ledger, "ledger", "issuing ledger")
	flags := command.Flags()
	flags.StringVar(&issue.Owner, "owner", "", "owner, by address or by the name of a key or contact")
	flags.StringVar(&issue.Kind, "kind", "", "commodity and grade, such as copper/A, or a registered kind, such as USD")
	flags.StringVar(&issue.Quantity, "quantity", "", "mass with a unit, such as 25t or 12.5kg, or an amount of a registered kind, such as 1000.00")
	flags.StringVar(&issue.Warrant, "warrant", "", "warrant number; a ledger issues each one once")
	flags.BoolVar(&issue.Indivisible, "indivisible", false, "issue a lot that cannot be split or merged, and keeps its warrant number")
	flags.BoolVar(&issue.LiteralNumbers, "literal-numbers", false, "accept a warrant number that differs from an issued one only in non-ASCII characters")
	flags.Func("attribute", "`name=value` that describes the warrant (repeatable)", func(text string) error {
		name, value, found := strings.Cut(text, "=")
		if _, isRepeated := issue.Attributes[name]; !found || isRepeated {
			return errors.New("expected name=value with a name that is not repeated")
		}
		issue.Attributes[name] = value
		return nil
	})
	markFlagsRequired(command, "ledger", "owner", "kind", "quantity", "warrant")
	return env.setOperationAction(command, &issue, func([]string) {})
}

func newTransferCommand(env *environment) *cobra.Command {
	var transfer wallet.Transfer
	command := &cobra.Command{
		Use: "transfer ID...", Short: "Move receipts to a ledger or an owner, all or none", Args: requireIDsOrKind(&transfer.Kind, 1),
		Example: "  tessera transfer $ID --to-ledger 1 --from-owner alice --to-owner bob\n" +
			"  tessera transfer --kind USD --quantity 1000.00 --to-ledger 1 --from-owner alice --to-owner bob",
	}
	flags := command.Flags()
	flags.StringVar(&transfer.Kind, "kind", "", "instead of IDs, select receipts of this kind of --from-owner")
	flags.StringVar(&transfer.Quantity, "quantity", "", "quantity of --kind, such as 500t or 1000.00; the change returns to the owner")
	flags.StringVar(&transfer.Holder, "holder", "", "select among the receipts that are locked to this holder, who signs instead of the owner")
	flags.StringVar(&transfer.PayKind, "pay-kind", "", "kind in which --to-owner pays --from-owner in the same order")
	flags.StringVar(&transfer.PayAmount, "pay-amount", "", "amount of --pay-kind")
	addTransferFlags(command, &transfer)
	addFastFlag(command, &transfer.OrderTerms)
	env.addQuietFlag(command)
	return env.setSessionAction(command, defaultOrderTimeout, func(ctx context.Context, s *session, ids []string) error {
		transfer.Receipts = ids
		return s.submitTransfer(ctx, &transfer)
	})
}

// requireIDsOrKind accepts at least minCount arguments, or none once kind is set.
func requireIDsOrKind(kind *string, minCount int) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		if *kind != "" && len(arguments) == 0 {
			return nil
		}
		return cobra.MinimumNArgs(minCount)(command, arguments)
	}
}

// submitTransfer selects again if another process has spent a selected receipt first.
func (s *session) submitTransfer(ctx context.Context, transfer *wallet.Transfer) error {
	var previous *client.Request
	outcome, err := s.client.RepeatSelection(ctx, func() (*client.Request, client.Outcome, error) {
		if previous != nil {
			s.env.printProgress("Order %v was refused, because another order has spent a selected receipt. Selecting again.", previous.ID)
		}
		request, err := transfer.BuildRequest(ctx, s.wallet)
		if err != nil {
			return nil, client.Outcome{}, err
		}
		s.env.warnOfIgnoredFastFlag(transfer.Fast && previous == nil, request)
		previous = request
		outcome, err := s.settleRequest(ctx, request)
		return request, outcome, err
	})
	if err != nil {
		return err
	}
	return s.printOutcome(ctx, outcome)
}

func newMergeCommand(env *environment) *cobra.Command {
	var merge wallet.Merge
	command := &cobra.Command{
		Use: "merge ID ID...", Short: "Merge receipts of one kind, from any ledgers, into a new one", Args: requireIDsOrKind(&merge.Kind, 2),
	}
	command.Flags().StringVar(&merge.Kind, "kind", "", "instead of IDs, merge up to 1,024 small receipts of this kind of --from-owner")
	addTransferFlags(command, (*wallet.Transfer)(&merge))
	return env.setOperationAction(command, &merge, func(ids []string) { merge.Receipts = ids })
}

func newSplitCommand(env *environment) *cobra.Command {
	var split wallet.Split
	command := &cobra.Command{
		Use: "split ID", Short: "Split a receipt into new ones",
		Example: "  tessera split $ID --quantity 10t --quantity 5t\n  tessera split $ID --by-issuer",
	}
	addOrderTermsFlags(command, &split.OrderTerms)
	addFastFlag(command, &split.OrderTerms)
	command.Flags().StringArrayVar(&split.Quantities, "quantity", nil, "quantity of one output (repeatable); the remainder is the last output")
	command.Flags().BoolVar(&split.ByIssuer, "by-issuer", false, "make one output per issuer; works while an issuer is down")
	command.MarkFlagsOneRequired("quantity", "by-issuer")
	command.MarkFlagsMutuallyExclusive("quantity", "by-issuer")
	// One --quantity may be followed by further quantities.
	command.Args = func(command *cobra.Command, arguments []string) error {
		if len(split.Quantities) == 1 {
			return cobra.MinimumNArgs(1)(command, arguments)
		}
		return cobra.ExactArgs(1)(command, arguments)
	}
	return env.setOperationAction(command, &split, func(arguments []string) {
		split.Receipt, split.Quantities = arguments[0], append(split.Quantities, arguments[1:]...)
	})
}

func newRedeemCommand(env *environment) *cobra.Command {
	var redeem wallet.Redeem
	command := &cobra.Command{Use: "redeem ID", Short: "Redeem a receipt at its issuer, as its owner and that ledger's operator", Args: cobra.ExactArgs(1)}
	command.Long = command.Short + ".\nIf their keys are in different profiles, use 'tessera order create --redeem ID --output FILE'.\n" +
		"Each then runs 'tessera order sign FILE', and either runs 'tessera order submit FILE'."
	addPreconditionFlags(command, &redeem.Preconditions)
	addTermsFlags(command, &redeem.Terms)
	addLedgerNameFlag(command, &redeem.Ledger, "ledger", "the receipt's controller (default: search)")
	return env.setOperationAction(command, &redeem, func(ids []string) { redeem.Receipt = ids[0] })
}
