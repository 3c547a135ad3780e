package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/clients/incident"
	"github.com/tevora-clearing/tessera/proof"
)

func init() { registerCommand(newReconcileCommand) }

func newReconcileCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "reconcile",
		Short: "Compare what each issuer has outstanding with what the controllers hold",
		Long: "Compares, per issuer and kind, the quantity issued less redeemed with the live receipts on all ledgers.\n" +
			"It needs an auditor certificate, works while orders settle, and exits with 1 if it finds a difference.",
		Args: cobra.NoArgs,
	}
	return env.setSessionAction(command, defaultScanTimeout, func(ctx context.Context, s *session, _ []string) error {
		result, err := incident.Reconcile(ctx, s.client)
		if err == nil {
			err = env.printResult(result, func(output io.Writer) { writeReconciliation(output, s.client.Manifest(), result) })
		}
		if err == nil && result.DifferenceCount > 0 {
			return fmt.Errorf("%d of %d balances differ", result.DifferenceCount, len(result.Balances))
		}
		return err
	})
}

func writeReconciliation(output io.Writer, manifest *proof.Manifest, result incident.Reconciliation) {
	var balances, suspects [][]string
	for _, balance := range result.Balances {
		issuer := manifest.DescribeLedger(balance.Issuer)
		formatSum := func(sum *incident.Quantity) string { return manifest.FormatSum(balance.Kind, &sum.Int) }
		balances = append(balances, []string{issuer, balance.Kind, formatSum(&balance.Outstanding), formatSum(&balance.Held), formatSum(&balance.Difference)})
		for _, suspect := range balance.Suspects {
			suspects = append(suspects, []string{
				suspect.ID.String(), issuer, balance.Kind, manifest.FormatQuantity(balance.Kind, suspect.Quantity), manifest.DescribeLedger(suspect.Controller), suspect.Reason,
			})
		}
	}
	writeTable(output, []string{"ISSUER", "KIND", "ISSUED LESS REDEEMED", "HELD", "DIFFERENCE"}, balances)
	if !result.Retired.IsEmpty() {
		fmt.Fprintf(output, "\nRetired, and not listed: the metal of %s\n", display.DescribeLedgers(manifest, result.Retired))
	}
	if len(suspects) > 0 {
		fmt.Fprintln(output, "\nReceipts behind the differences")
		writeTable(output, []string{"RECEIPT", "ISSUER", "KIND", "QUANTITY", "CONTROLLER", "REASON"}, suspects)
	}
}
