package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/receipt"
)

const defaultOrderStatusTimeout = 10 * time.Second

func init() { registerCommand(newOrderCommand) }

func newOrderCommand(env *environment) *cobra.Command {
	command := &cobra.Command{Use: "order", Short: "Check an order, or prepare one that several parties sign"}
	command.AddCommand(newOrderStatusCommand(env), newOrderCreateCommand(env), newOrderShowCommand(env),
		newOrderSignCommand(env), newOrderSubmitCommand(env), newOrderProofCommand(env))
	return command
}

func newOrderStatusCommand(env *environment) *cobra.Command {
	command := &cobra.Command{Use: "status ORDER_ID", Short: "Show the outcome of an order", Args: cobra.ExactArgs(1)}
	return env.setSessionAction(command, defaultOrderStatusTimeout, func(ctx context.Context, s *session, arguments []string) error {
		id, err := receipt.ParseOrderID(arguments[0])
		if err != nil {
			return newUsageError("%w", err)
		}
		request, outcome, err := s.findOutcome(ctx, id)
		if err != nil {
			return err
		}
		s.maybeSaveTradeProof(ctx, request, &outcome)
		s.updatePendingOrder(request, outcome.Status)
		s.client.VerifyInputs(ctx, &outcome)
		if outcome.IsSearchUnverified {
			env.printProgress("Warning: the inputs are UNVERIFIED, because a ledger did not answer or has a conflicting record. Check them with 'tessera show'.")
		}
		return s.printOutcome(ctx, outcome)
	})
}
