package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/receipt"
)

const defaultOrderStatusTimeout = 10 * time.Second

func init() { registerCommand(newOrderCommand) }

func newOrderCommand(env *environment) *cobra.Command {
	command := &cobra.Command{Use: "order", Short: "Check or cancel an order, or prepare one that several parties sign"}
	command.AddCommand(newOrderStatusCommand(env), newOrderCancelCommand(env), newOrderCreateCommand(env), newOrderShowCommand(env),
		newOrderSignCommand(env), newOrderSubmitCommand(env), newOrderProofCommand(env))
	return command
}

// addFastOutcomeFlag adds the --fast of a command that waits for an existing order.
func addFastOutcomeFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("fast", false, "if the order's mode is fast, do not wait for its issuer; the outcome then has depends_on")
}

func newOrderStatusCommand(env *environment) *cobra.Command {
	command := &cobra.Command{Use: "status ORDER_ID", Short: "Show the outcome of an order", Args: cobra.ExactArgs(1)}
	isFast := addFastOutcomeFlag(command)
	return env.setSessionAction(command, defaultOrderStatusTimeout, func(ctx context.Context, s *session, arguments []string) error {
		id, err := receipt.ParseOrderID(arguments[0])
		if err != nil {
			return newUsageError("%w", err)
		}
		var outcome client.Outcome
		pending := env.findKeptOrder(pendingDirectory, id)
		switch {
		case pending != nil:
			pending.Fast = *isFast && pending.HasFastMode()
			outcome, err = s.client.Watch(ctx, pending)
		case *isFast:
			outcome, err = s.client.GetFastOutcome(ctx, id)
		default:
			outcome, err = s.client.GetOutcome(ctx, id)
		}
		if err != nil {
			return err
		}
		return s.reportStatus(ctx, pending, outcome)
	})
}

// reportStatus prints the outcome of an order that another command has submitted. pending is its file in pendingDirectory, or nil.
func (s *session) reportStatus(ctx context.Context, pending *client.Request, outcome client.Outcome) error {
	s.maybeSaveTradeProof(ctx, pending, &outcome)
	s.updatePendingOrder(pending, outcome.Status)
	s.client.VerifyInputs(ctx, &outcome)
	if outcome.IsSearchUnverified {
		s.env.printProgress("Warning: the inputs are UNVERIFIED, because a ledger did not answer or has a conflicting record. Check them with 'tessera show'.")
	}
	return s.printOutcome(ctx, outcome)
}
