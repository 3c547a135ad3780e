package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/durable"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

func newSignOperatorKeyCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use: "sign-operator-key KEY_NAME --ledger L --output FILE", Short: "Sign the replacement of the operator's key, for the authority (offline)",
		Long: "Sign the replacement of the operator's key with the present one. The key KEY_NAME is generated if it is missing.",
		Args: cobra.ExactArgs(1),
	}
	ledgerName := command.Flags().String("ledger", "", "ledger number or operator name")
	path := command.Flags().String("output", "", "the file to create")
	markFlagsRequired(command, "ledger", "output")
	command.RunE = func(_ *cobra.Command, keyNames []string) error {
		manifest, err := env.getProfile().LoadManifest()
		if err != nil {
			return err
		}
		ledger, err := manifest.FindLedger(*ledgerName)
		if err != nil {
			return newUsageError("%w", err)
		}
		change, err := env.signKeyChange(manifest, proof.KeyHolder(ledger), keyNames[0])
		if err != nil {
			return err
		}
		err = durable.CreateFile(*path, change.Encode(), 0o644)
		if err != nil {
			return err
		}
		return env.printResult(change, func(output io.Writer) {
			fmt.Fprintf(output, "Wrote %s. Send it to the network authority, and confirm the new key with it:\n%s\n", *path, change.NewKey)
		})
	}
	return command
}

func (env *environment) signKeyChange(manifest *proof.Manifest, holder proof.KeyHolder, newKeyName string) (proof.KeyChange, error) {
	old, err := env.getProfile().FindKey(manifest.GetKey(holder))
	if err != nil {
		return proof.KeyChange{}, fmt.Errorf("this command needs the present key of %v: %w", holder, err)
	}
	newKey, err := env.getProfile().EnsureKey(newKeyName)
	if err != nil {
		return proof.KeyChange{}, err
	}
	if newKey.Equal(old.Key) {
		return proof.KeyChange{}, newUsageError("key %q is the present key of %v, expected the name of a new one", newKeyName, holder)
	}
	return proof.NewKeyChange(manifest.Network, holder, client.NewSigner(old.Key), identity.GetPublicKey(newKey)), nil
}

func newManifestKeyCommands(env *environment) []*cobra.Command {
	return []*cobra.Command{
		env.setKeyChangeAction(&cobra.Command{
			Use: "replace-operator-key FILE", Short: "Adopt a file from 'ledger sign-operator-key' (authority)", Args: cobra.ExactArgs(1),
		}, replaceOperatorKey),
		env.setKeyChangeAction(&cobra.Command{
			Use: "replace-authority-key KEY_NAME", Short: "Sign from now on with this key, which is generated if it is missing (authority)", Args: cobra.ExactArgs(1),
		}, replaceAuthorityKey),
		env.setKeyChangeAction(&cobra.Command{
			Use: "revoke-authority-keys", Short: "Revoke the replaced authority keys, and every certificate that they signed (authority)", Args: cobra.NoArgs,
		}, revokeAuthorityKeys),
	}
}

// setKeyChangeAction makes command apply change to the profile's manifest.
func (env *environment) setKeyChangeAction(command *cobra.Command,
	change func(ctx context.Context, s *session, manifest *proof.Manifest, arguments []string) error,
) *cobra.Command {
	command.Flags().StringArray("skip-ledger", nil, "")
	_ = command.Flags().MarkDeprecated("skip-ledger", "the command needs no ledger") // The flag exists.
	return env.setSessionAction(command, defaultListTimeout, func(ctx context.Context, s *session, arguments []string) error {
		return env.updateManifest(func(manifest *proof.Manifest) error { return change(ctx, s, manifest, arguments) })
	})
}

func replaceOperatorKey(_ context.Context, s *session, manifest *proof.Manifest, paths []string) error {
	content, err := os.ReadFile(paths[0])
	if err != nil {
		return err
	}
	change, err := proof.ParseKeyChange(content)
	switch {
	case err != nil:
	case change.Holder == proof.AuthorityHolder:
		err = errors.New("holder is the authority, expected an operator")
	default:
		err = manifest.ApplyKeyChange(change)
	}
	if err != nil {
		return fmt.Errorf("%s is not a current file from 'ledger sign-operator-key': %w", paths[0], err)
	}
	s.env.printProgress("The file gives %s the operator key %s.", manifest.DescribeLedger(label.LedgerID(change.Holder)), change.NewKey)
	return nil
}

func replaceAuthorityKey(_ context.Context, s *session, manifest *proof.Manifest, keyNames []string) error {
	change, err := s.env.signKeyChange(manifest, proof.AuthorityHolder, keyNames[0])
	if err != nil {
		return err
	}
	return manifest.ApplyKeyChange(change)
}

func revokeAuthorityKeys(ctx context.Context, s *session, manifest *proof.Manifest, _ []string) error {
	keys := manifest.ListValidAuthorityKeys()
	if len(keys) == 1 {
		return errors.New("no replaced authority key is valid; run 'tessera manifest replace-authority-key' first")
	}
	faulty, retired := s.client.ListFaultyLedgers(ctx), s.client.Keyring().RetiredLedgers()
	for _, key := range keys[:len(keys)-1] {
		manifest.RevokedAuthorityKeys = append(manifest.RevokedAuthorityKeys, proof.RevokedAuthorityKey{Key: key, Faulty: faulty.Union(retired), Retired: retired})
	}
	certificate, _ := s.client.Identity()
	_, err := identity.VerifyEncodedClient(manifest, certificate)
	if err != nil {
		return fmt.Errorf("renew this profile's certificate first, or it could not publish the revocation: %w", err)
	}
	return ctx.Err() // After a timeout, faulty may be incomplete.
}
