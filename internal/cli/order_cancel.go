package cli

import (
	"cmp"
	"context"
	"errors"
	"io/fs"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/receipt"
)

func newOrderCancelCommand(env *environment) *cobra.Command {
	command := &cobra.Command{Use: "cancel ORDER_ID|FILE", Short: "Cancel an order that has not settled, as one of its signers or as the authority", Args: cobra.ExactArgs(1)}
	command.Long = command.Short + ".\nIt prints the order's outcome: REFUSED (exit code 3) once it can no longer be saved, or SAVED (0) if it was too late."
	keyName := command.Flags().String("key", "", "key to sign with (default: that of a signer of the order, or else the authority's)")
	return env.setSessionAction(command, defaultReadTimeout, func(ctx context.Context, s *session, arguments []string) error {
		id, order, err := env.parseOrderArgument(arguments[0])
		if err != nil {
			return err
		}
		var outcome client.Outcome
		pending := env.findKeptOrder(pendingDirectory, id)
		order = cmp.Or(order, pending, env.findKeptOrder(draftDirectory, id))
		if order != nil {
			outcome, err = s.wallet.CancelOrder(ctx, order, *keyName)
		} else {
			outcome, err = s.wallet.CancelOrderByID(ctx, id, *keyName)
		}
		switch {
		case err != nil:
			return err
		case outcome.Status == client.Saved:
			env.printProgress("The order is not cancelled, because it had settled.")
		case outcome.Status == client.Pending && outcome.IsUnknownID:
			env.printProgress("Nothing is cancelled. For an order that has not been submitted, pass its file instead of its ID.")
		case outcome.Status == client.Pending:
			env.printProgress("The order is not cancelled yet. You can repeat this command.")
		}
		return s.reportStatus(ctx, pending, outcome)
	})
}

// parseOrderArgument returns a nil order if text is an order ID, and not the path of an order file.
func (env *environment) parseOrderArgument(text string) (receipt.OrderID, *client.Request, error) {
	id, idError := receipt.ParseOrderID(text)
	if idError == nil {
		return id, nil, nil
	}
	_, order, err := env.loadOrder(text)
	if errors.Is(err, fs.ErrNotExist) {
		return id, nil, newUsageError("%q is neither a file nor an order ID: %w", text, idError)
	} else if err != nil {
		return id, nil, err
	}
	return order.ID, order, nil
}
