package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// Default values of --timeout.
const (
	defaultReadTimeout = 15 * time.Second
	defaultListTimeout = time.Minute
	// defaultOrderTimeout outlasts the default deadline, so that an order's outcome is final.
	defaultOrderTimeout = client.DefaultLifetime + 15*time.Second
)

// session is one command's connection to the network of its profile.
type session struct {
	env     *environment
	client  *client.Client
	profile identity.Profile
	wallet  *wallet.Wallet
}

func (env *environment) getProfile() identity.Profile {
	return identity.Profile{Directory: env.directory}
}

func (env *environment) openSession() (*session, error) {
	return env.openConfiguredSession(func(*client.Config) {})
}

func (env *environment) openConfiguredSession(configure func(*client.Config)) (*session, error) {
	config, err := client.LoadConfig(env.directory)
	if err != nil {
		return nil, err
	}
	configure(&config)
	config.HandleWarning = func(err error) { env.printProgress("Warning: %v", err) }
	connection, err := client.New(config)
	if err != nil {
		return nil, err
	}
	profile := env.getProfile()
	return &session{env: env, client: connection, profile: profile, wallet: &wallet.Wallet{Client: connection, Profile: profile}}, nil
}

// Close disconnects from the network.
func (s *session) Close() { s.client.Close() }

func (s *session) parseLedger(text string) (label.LedgerID, error) {
	return s.wallet.ParseLedger(wallet.LedgerName(text))
}

func (s *session) parseLedgers(names []string) (ledgers []label.LedgerID, err error) {
	for _, name := range names {
		ledger, err := s.parseLedger(name)
		if err != nil {
			return nil, err
		}
		ledgers = append(ledgers, ledger)
	}
	return ledgers, nil
}

func (s *session) findOperatorSigner(ledger label.LedgerID) (client.Signer, error) {
	operator, err := s.wallet.FindSigner(s.client.Manifest().Ledgers[ledger].OperatorKey)
	if err != nil {
		return nil, fmt.Errorf("this command needs the operator's key: %w", err)
	}
	return operator, nil
}

func (s *session) parseOwner(text string) (receipt.PublicKey, error) {
	return s.wallet.ParseOwner(text)
}

// setSessionAction makes command run action with a session, under --timeout.
func (env *environment) setSessionAction(command *cobra.Command, defaultTimeout time.Duration,
	action func(ctx context.Context, s *session, arguments []string) error,
) *cobra.Command {
	command.RunE = func(command *cobra.Command, arguments []string) error {
		s, err := env.openSession()
		if err != nil {
			return err
		}
		defer s.Close()
		s.client.RefreshManifest(command.Context())
		err = action(command.Context(), s, arguments)
		if excluded, isExcluded := errors.AsType[*client.TermsError](err); isExcluded {
			return s.printOutcome(command.Context(), excluded.Refusal)
		}
		return err
	}
	addTimeoutFlag(command, defaultTimeout)
	return command
}

// addTimeoutFlag adds --timeout, which ends command.Context().
func addTimeoutFlag(command *cobra.Command, defaultTimeout time.Duration) {
	timeout := command.Flags().Duration("timeout", defaultTimeout, "how long to wait for the result")
	command.PreRunE = func(command *cobra.Command, _ []string) error {
		if *timeout <= 0 {
			return newUsageError("--timeout is %v, expected a positive duration", *timeout)
		}
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		command.SetContext(ctx)
		command.PostRun = func(*cobra.Command, []string) { cancel() }
		return nil
	}
}
