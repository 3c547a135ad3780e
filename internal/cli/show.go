package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
)

func init() { registerCommand(newShowCommand) }

func newShowCommand(env *environment) *cobra.Command {
	var ledger wallet.LedgerName
	command := &cobra.Command{Use: "show ID", Short: "Show a receipt and whom its holder must trust", Args: cobra.ExactArgs(1)}
	addLedgerNameFlag(command, &ledger, "ledger", "ledger to read (default: the controller)")
	return env.setSessionAction(command, defaultReadTimeout, func(ctx context.Context, s *session, arguments []string) error {
		found, err := s.wallet.FindReceipts(ctx, ledger, arguments[0])
		if err != nil && !errors.Is(err, client.ErrTaintUnverified) {
			return err
		}
		view := &found[0].ReceiptView
		result := display.NewFoundReceipt(s.client.Manifest(), &found[0])
		if err != nil {
			env.printProgress("Warning: %v", err)
		}
		result.Warrant = s.wallet.LookUpWarrant(ctx, view)
		return env.printResult(result, func(output io.Writer) {
			s.writeSearchNotices(output, &found[0])
			s.newDescriber().writeReceipt(output, view, result.Warrant)
			s.writeShares(output, found[0].Shares)
		})
	})
}

// writeSearchNotices names the ledgers that the search could not ask.
func (s *session) writeSearchNotices(output io.Writer, found *client.Receipt) {
	manifest := s.client.Manifest()
	switch unavailable := display.DescribeLedgers(manifest, found.Unavailable); {
	case found.IsControllerUnverified && found.Unavailable.IsEmpty():
		fmt.Fprint(output, "UNVERIFIED: the issuer of this ID has not registered this record. It is forged, unless an order is in progress.\n\n")
	case found.IsControllerUnverified:
		fmt.Fprintf(output, "UNVERIFIED: no answer from %s. If %s is dishonest, the real receipt may be there.\n\n", unavailable, manifest.DescribeLedger(found.Ledger))
	case found.IsTaintUnverified && !found.Unavailable.IsEmpty():
		fmt.Fprintf(output, "No answer from %s.\n\n", unavailable)
	case !found.Unavailable.IsEmpty():
		fmt.Fprintf(output, "No answer from %s. This receipt does not depend on that.\n\n", unavailable)
	}
	if !found.ReclaimsUnknownAt.IsEmpty() {
		fmt.Fprintf(output, "Pruned archives: %s. It is unknown whether they replaced this receipt after a retirement.\n\n",
			display.DescribeLedgers(manifest, found.ReclaimsUnknownAt))
	}
	if !found.Retired.IsEmpty() {
		fmt.Fprintf(output, "Retired, and not searched: %s. If the receipt was merged or split there, 'tessera history' names\n"+
			"the results, and 'tessera holdings' lists its owner's replacements. Metal that a retired ledger issued is not replaced.\n\n", display.DescribeLedgers(manifest, found.Retired))
	}
}

func (s *session) writeShares(output io.Writer, shares []client.RetiredShare) {
	for _, share := range shares {
		fmt.Fprintln(output, display.DescribeShare(s.client.Manifest(), share))
	}
}
