package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/proof"
)

func init() { registerCommand(newProofCommand) }

func newProofCommand(env *environment) *cobra.Command {
	command := &cobra.Command{Use: "proof", Short: "Export and verify certified copies of a receipt"}
	command.AddCommand(newProofExportCommand(env), newProofVerifyCommand(env))
	return command
}

func newProofExportCommand(env *environment) *cobra.Command {
	var ledger wallet.LedgerName
	command := &cobra.Command{Use: "export ID", Short: "Write a proof of a receipt's current state", Args: cobra.ExactArgs(1)}
	path := command.Flags().String("output", "", "proof file to write")
	addLedgerNameFlag(command, &ledger, "ledger", "ledger that certifies the proof (default: the controller)")
	markFlagsRequired(command, "output")
	return env.setSessionAction(command, defaultReadTimeout, func(ctx context.Context, s *session, arguments []string) error {
		encoded, err := s.wallet.ExportProof(ctx, ledger, arguments[0])
		if err != nil {
			return err
		}
		if err := os.WriteFile(*path, encoded, 0o600); err != nil {
			return err
		}
		return env.printProof(s.client.Manifest(), *path, encoded)
	})
}

func newProofVerifyCommand(env *environment) *cobra.Command {
	command := &cobra.Command{Use: "verify FILE", Short: "Verify the proof of a receipt or a trade against the manifest (offline)", Args: cobra.ExactArgs(1)}
	manifestPath := command.Flags().String("manifest", "", "manifest file (default: the profile's)")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		manifest, err := identity.ReadManifestFile(cmp.Or(*manifestPath, env.getProfile().ManifestPath()))
		if err != nil {
			return err
		}
		encoded, err := os.ReadFile(arguments[0])
		if err != nil {
			return err
		}
		if client.IsTradeProof(encoded) {
			return env.printTradeProof(manifest, arguments[0], encoded)
		}
		return env.printProof(manifest, arguments[0], encoded)
	}
	return command
}

func (env *environment) printProof(manifest *proof.Manifest, path string, encoded []byte) error {
	proven, err := client.VerifyProof(manifest, encoded)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return env.printResult(display.NewProvenReceipt(manifest, &proven), func(output io.Writer) {
		fmt.Fprintf(output, "Valid proof. %s certified it in block %d.\nIt was true at %v; the receipt may have changed since.\n"+
			"A dishonest ledger can omit its own taint, which 'tessera show' verifies.\n\n",
			manifest.DescribeLedger(proven.Ledger), proven.Height, proven.Time)
		env.newDescriber(manifest).writeReceipt(output, &proven.ReceiptView, nil)
	})
}
