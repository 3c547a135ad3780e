package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

func init() { registerCommand(newPolicyCommand) }

const acceptedSourcesFlagName = "accept-unconfirmed-from"

func newPolicyCommand(env *environment) *cobra.Command {
	command := &cobra.Command{Use: "policy", Short: "Show a ledger's settlement policy, or change it (operator)"}
	command.AddCommand(newShowPolicyCommand(env), newSetPolicyCommand(env))
	return command
}

func newShowPolicyCommand(env *environment) *cobra.Command {
	command := &cobra.Command{Use: "show --ledger LEDGER", Short: "Show the policy that a ledger applies now", Args: cobra.NoArgs}
	ledgerName := command.Flags().String("ledger", "", "ledger number or operator name")
	markFlagsRequired(command, "ledger")
	return env.setSessionAction(command, defaultReadTimeout, func(ctx context.Context, s *session, _ []string) error {
		ledger, err := s.parseLedger(*ledgerName)
		if err != nil {
			return err
		}
		policy, err := s.client.GetPolicy(ctx, ledger)
		if err != nil {
			return err
		}
		return env.printResult(policy, func(output io.Writer) { writePolicy(output, s.client.Manifest(), ledger, &policy) })
	})
}

func writePolicy(output io.Writer, manifest *proof.Manifest, ledger label.LedgerID, policy *message.Policy) {
	fmt.Fprintf(output, "%s, policy version %d\nEndorse: %s\nRequire confirmed: %s\n", manifest.DescribeLedger(ledger), policy.Version,
		(*endorsementFlag)(&policy.ManualEndorsement), describeRequireConfirmed(manifest, policy))
}

func describeRequireConfirmed(manifest *proof.Manifest, policy *message.Policy) string {
	if policy.RequireConfirmed && !policy.AcceptedSources.IsEmpty() {
		return "true, except from " + display.DescribeLedgers(manifest, policy.AcceptedSources)
	}
	return fmt.Sprint(policy.RequireConfirmed)
}

// setPolicyCommand holds the flags of "policy set".
type setPolicyCommand struct {
	isFlagSet       func(name string) bool
	ledgerName      string
	policies        proof.Policies
	acceptedSources []string
	options         client.Options
}

func newSetPolicyCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "set --ledger LEDGER [--require-confirmed[=false]] [--endorse auto|manual] [--accept-unconfirmed-from LEDGER,...]",
		Short: "Change a ledger's policy by a request that its operator signs",
		Long: "Change a ledger's policy by a request that its operator signs. A setting without a flag keeps its\n" +
			"current value. The change also applies to the orders that are waiting at the ledger.",
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	c := &setPolicyCommand{isFlagSet: flags.Changed}
	flags.StringVar(&c.ledgerName, "ledger", "", "ledger number or operator name")
	addPolicyFlags(command, &c.policies, proof.Policies{})
	flags.Lookup(endorseFlagName).DefValue = ""
	flags.StringSliceVar(&c.acceptedSources, acceptedSourcesFlagName, nil,
		`all the ledgers whose receipts are saved without waiting for the issuers; "" for none`)
	flags.StringVar(&c.options.Reference, "reference", "", "free text that is recorded with the request")
	markFlagsRequired(command, "ledger")
	command.MarkFlagsOneRequired(requireConfirmedFlagName, endorseFlagName, acceptedSourcesFlagName)
	return env.setSessionAction(command, defaultOrderTimeout, c.setPolicy)
}

func (c *setPolicyCommand) setPolicy(ctx context.Context, s *session, _ []string) error {
	ledger, err := s.parseLedger(c.ledgerName)
	if err != nil {
		return err
	}
	sources, err := s.parseLedgers(c.acceptedSources)
	if err != nil {
		return err
	}
	operator, err := s.findOperatorSigner(ledger)
	if err != nil {
		return err
	}
	policy, err := s.client.GetPolicy(ctx, ledger)
	if err != nil {
		return err
	}
	if c.isFlagSet(endorseFlagName) {
		policy.ManualEndorsement = c.policies.ManualEndorsement
	}
	if c.isFlagSet(requireConfirmedFlagName) {
		policy.RequireConfirmed = c.policies.RequireConfirmed
	}
	if c.isFlagSet(acceptedSourcesFlagName) {
		policy.AcceptedSources = label.NewSet(sources...)
	}
	request := s.client.BuildSetPolicy(ledger, policy, c.options)
	if err := request.SignAsOperatorContext(ctx, operator); err != nil {
		return err
	}
	if err := s.submitRequest(ctx, request); err != nil {
		return err
	}
	writePolicy(s.env.stderr, s.client.Manifest(), ledger, &request.Policy)
	return nil
}
