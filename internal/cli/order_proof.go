package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/common/durable"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// tradeProofTimeout bounds the reading of a proof from the ledgers' archives, which delays the outcome.
const tradeProofTimeout = 3 * time.Second

// maybeSaveTradeProof keeps the proof of a saved order in the profile, and makes outcome Pending if that write fails.
// If request is nil, a failure is only a warning: the order may be another profile's, and the ledgers may have pruned it.
func (s *session) maybeSaveTradeProof(ctx context.Context, request *client.Request, outcome *client.Outcome) {
	if !outcome.IsTrade() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, tradeProofTimeout)
	defer cancel()
	ctx, _ = client.WithFailFast(ctx)
	_, err := s.client.SaveTradeProof(ctx, request, outcome)
	switch {
	case request != nil && errors.Is(err, client.ErrProofNotWritten):
		*outcome = client.Outcome{OrderID: outcome.OrderID, Reference: outcome.Reference, Cause: err}
	case err != nil:
		s.env.printProgress("Warning: the profile lacks the proof of this trade: %v\nGet it with: tessera order proof %v --output FILE", err, outcome.OrderID)
	}
}

func newOrderProofCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use: "proof ORDER_ID", Short: "Write the proof of a saved order or redemption, for 'tessera proof verify'", Args: cobra.ExactArgs(1),
	}
	path := command.Flags().String("output", "", "proof file to write")
	markFlagsRequired(command, "output")
	return env.setSessionAction(command, defaultReadTimeout, func(ctx context.Context, s *session, arguments []string) error {
		id, err := receipt.ParseOrderID(arguments[0])
		if err != nil {
			return newUsageError("%w", err)
		}
		encoded, err := s.client.ExportTradeProof(ctx, id)
		if err != nil {
			return err
		}
		err = durable.ReplaceFile(*path, encoded, 0o600)
		if err != nil {
			return err
		}
		return env.printTradeProof(s.client.Manifest(), *path, encoded)
	})
}

func (env *environment) printTradeProof(manifest *proof.Manifest, path string, encoded []byte) error {
	proven, err := client.VerifyTradeProof(manifest, encoded)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	trade, err := display.NewProvenTrade(manifest, &proven)
	if err != nil {
		return err
	}
	return env.printResult(trade, func(output io.Writer) {
		subject, caveat := "trade", "Its receipts may have moved or been tainted since.\n"
		if trade.Order.Items[0].Type == display.ItemTypeRedeem {
			subject, caveat = "redemption", ""
		}
		fmt.Fprintf(output, "Valid proof of a %s. %s saved it in block %d at %v.\n%s\n", subject, manifest.DescribeLedger(trade.CertifiedBy), proven.Height, proven.Time, caveat)
		if !trade.DependsOn.IsEmpty() {
			fmt.Fprintf(output, "The proof has no certificate of the issuer %s.\n%s\n\n",
				display.DescribeLedgers(manifest, trade.UncertifiedIssuers), display.DescribeDependencies(manifest, trade.DependsOn))
		}
		env.newDescriber(manifest).writeOrder(output, &trade.Order)
	})
}
