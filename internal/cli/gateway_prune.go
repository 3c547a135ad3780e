package cli

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/internal/clients/gateway"
)

func newGatewayPruneCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use: "prune", Short: "Delete old idempotency keys and trade proofs", Args: cobra.NoArgs,
		Long: "Deletes old idempotency keys and trade proofs, also while gateways run. A request with a deleted key acts again.",
	}
	dayCount := command.Flags().Uint16("older-than-days", 0, "delete the orders whose deadlines passed over this many `days` ago")
	isConfirmed := command.Flags().Bool("yes", false, "confirm that no client retries such an order")
	markFlagsRequired(command, "older-than-days")
	command.RunE = func(command *cobra.Command, _ []string) error {
		switch {
		case *dayCount == 0:
			return newUsageError("--older-than-days is 0, expected at least 1")
		case !*isConfirmed:
			return newUsageError("a request with a deleted key acts again, and its proof is then only at the ledgers; confirm with --yes")
		}
		store, cutoff := gateway.NewOrderStore(env.getProfile()), time.Now().AddDate(0, 0, -int(*dayCount))
		err := errors.Join(store.DeleteBefore(command.Context(), cutoff), store.Close())
		if err != nil {
			return err
		}
		return env.printResult(map[string]any{"deleted_before": cutoff}, func(output io.Writer) {
			fmt.Fprintf(output, "Deleted the keys and proofs of orders with deadlines before %s.\n", cutoff.Format(time.RFC3339))
		})
	}
	return command
}
