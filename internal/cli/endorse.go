package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
)

func init() { registerCommand(newEndorseCommand) }

func newEndorseCommand(env *environment) *cobra.Command {
	var selection wallet.Endorsements
	command := &cobra.Command{
		Use: "endorse ID...", Short: "Reduce confirmed receipts' labels to their issuers and controller, as that operator",
		Example: "  tessera endorse $FIRST $SECOND\n  tessera endorse --exposed-to Busan",
	}
	addTermsFlags(command, &selection.Terms)
	addLedgerNameFlag(command, &selection.Ledger, "ledger", "the receipts' controller (default: search)")
	addLedgerNameFlag(command, &selection.ExposedTo, "exposed-to", "instead of IDs, take all that 'tessera exposure' calls endorsable for this ledger")
	env.addQuietFlag(command)
	command.Args = func(_ *cobra.Command, ids []string) error {
		if (len(ids) == 0) == (selection.ExposedTo == "") {
			return newUsageError("expected either receipt IDs or --exposed-to")
		}
		return nil
	}
	return env.setSessionAction(command, defaultOrderTimeout, func(ctx context.Context, s *session, ids []string) error {
		if len(ids) == 1 {
			return s.submitOperation(ctx, &wallet.Endorse{ReceiptTerms: wallet.ReceiptTerms{Terms: selection.Terms, Receipt: ids[0], Ledger: selection.Ledger}})
		}
		selection.Receipts = ids
		result, err := s.wallet.EndorseReceipts(ctx, &selection)
		if err != nil {
			return err
		}
		return env.printEndorsements(display.NewEndorsements(s.client.Manifest(), &result))
	})
}

func (env *environment) printEndorsements(result display.Endorsements) error {
	err := env.printResult(result, func(output io.Writer) {
		if env.quiet {
			for _, endorsed := range result.Receipts {
				fmt.Fprintln(output, endorsed.ID)
			}
			output = terminalWriter{env.stderr}
		}
		fmt.Fprintf(output, "%s  endorsed %d of %d receipts\n", result.Outcome, len(result.Receipts), len(result.Receipts)+len(result.Failures))
		for _, failure := range result.Failures {
			fmt.Fprintf(output, "%v  %s  %s\n", failure.ID, failure.Outcome, escapeText(failure.Reason))
		}
	})
	return selectExitError(result.Outcome, err)
}
