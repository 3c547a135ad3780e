package cli

import (
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func init() { registerCommand(newCertificateCommand) }

func newCertificateCommand(env *environment) *cobra.Command {
	command := &cobra.Command{Use: "certificate", Short: "Request, issue, install and revoke client certificates"}
	command.AddCommand(
		&cobra.Command{
			Use: "request", Short: "Print the public key to send to the authority; the first call generates it",
			Args: cobra.NoArgs, RunE: env.requestCertificate,
		},
		newIssueCertificateCommand(env),
		&cobra.Command{
			Use: "install FILE", Short: "Check a certificate from the authority and save it in the profile",
			Args: cobra.ExactArgs(1), RunE: env.installCertificate,
		},
		&cobra.Command{
			Use: "revoke FILE|PUBLIC_KEY", Short: "Revoke every certificate of a client's key (authority)",
			Args: cobra.ExactArgs(1), RunE: env.revokeCertificate,
		})
	return command
}

func (env *environment) requestCertificate(*cobra.Command, []string) error {
	key, err := identity.EnsureKeyFile(env.getProfile().ClientKeyPath())
	if err != nil {
		return err
	}
	return env.printPublicKey(identity.GetPublicKey(key))
}

func (env *environment) printPublicKey(key receipt.PublicKey) error {
	return env.printResult(map[string]any{"public_key": key}, func(output io.Writer) { fmt.Fprintln(output, key) })
}

// certificateFlags are the flags of "certificate issue".
type certificateFlags struct {
	name, role, ledger, outputPath string
	dayCount                       uint16
}

func newIssueCertificateCommand(env *environment) *cobra.Command {
	var flags certificateFlags
	command := &cobra.Command{
		Use: "issue PUBLIC_KEY --name NAME --output FILE", Short: "Certify a client's public key (authority)", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error { return env.issueCertificate(arguments[0], flags) },
	}
	command.Flags().StringVar(&flags.name, "name", "", "the client's name")
	command.Flags().StringVar(&flags.role, "role", string(identity.RoleParticipant), "participant, operator or auditor")
	command.Flags().StringVar(&flags.ledger, "ledger", "", "an operator's ledger, by number or operator name")
	command.Flags().Uint16Var(&flags.dayCount, "days", 365, "days until the certificate expires")
	command.Flags().StringVar(&flags.outputPath, "output", "", "the file to create")
	markFlagsRequired(command, "name", "output")
	return command
}

func (f certificateFlags) parseClient(manifest *proof.Manifest, publicKey string) (subject identity.Client, err error) {
	subject = identity.Client{Network: manifest.Network, Name: f.name, Expiry: time.Now().UTC().AddDate(0, 0, int(f.dayCount)).Truncate(time.Second)}
	subject.PublicKey, err = parseValidKey(publicKey)
	if err != nil {
		return subject, err
	}
	subject.Role, err = identity.ParseRole(f.role)
	switch {
	case err != nil:
	case f.dayCount == 0:
		err = errors.New("--days is 0, expected at least 1")
	case (subject.Role == identity.RoleOperator) != (f.ledger != ""):
		err = errors.New("--ledger must be given for the operator role, and for no other")
	case f.ledger != "":
		subject.Ledger, err = manifest.FindLedger(f.ledger)
	}
	return subject, err
}

func (env *environment) issueCertificate(publicKey string, flags certificateFlags) error {
	manifest, authority, err := env.loadAuthority()
	if err != nil {
		return err
	}
	subject, err := flags.parseClient(manifest, publicKey)
	if err != nil {
		return newUsageError("%w", err)
	}
	if err := subject.CheckValidity(manifest, time.Now()); err != nil {
		return fmt.Errorf("%w; the client needs a new key", err)
	}
	if _, err := os.Stat(flags.outputPath); err == nil {
		return fmt.Errorf("--output %s: %w", flags.outputPath, os.ErrExist)
	}
	certificate, err := identity.IssueCertificate(authority.Key, subject)
	if err != nil {
		return err
	}
	return env.saveCertificate(flags.outputPath, certificate, subject)
}

func (env *environment) installCertificate(_ *cobra.Command, paths []string) error {
	profile := env.getProfile()
	manifest, manifestErr := profile.LoadManifest()
	key, keyErr := identity.ReadKeyFile(profile.ClientKeyPath())
	encoded, certificateErr := identity.ReadCertificateFile(paths[0])
	if err := errors.Join(manifestErr, keyErr, certificateErr); err != nil {
		return err
	}
	certificate, err := x509.ParseCertificate(encoded)
	if err != nil {
		return fmt.Errorf("%s: %w", paths[0], err)
	}
	subject, err := identity.VerifyClient(manifest, certificate, time.Now())
	if err != nil {
		return err
	}
	if subject.PublicKey != identity.GetPublicKey(key) {
		return fmt.Errorf("%s certifies key %s, but this profile's client key is %s", paths[0], subject.PublicKey, identity.GetPublicKey(key))
	}
	return env.saveCertificate(profile.CertificatePath(), encoded, subject)
}

func (env *environment) saveCertificate(path string, certificate []byte, subject identity.Client) error {
	if err := identity.WriteCertificateFile(path, certificate); err != nil {
		return err
	}
	return env.printResult(subject, func(output io.Writer) {
		fmt.Fprintf(output, "Wrote %s: %s %q, valid until %s\n", path, subject.Role, subject.Name, subject.Expiry.Format(time.DateOnly))
	})
}

func (env *environment) revokeCertificate(_ *cobra.Command, arguments []string) error {
	publicKey, err := receipt.ParsePublicKey(arguments[0])
	if err != nil {
		encoded, err := identity.ReadCertificateFile(arguments[0])
		if err != nil {
			return err
		}
		subject, err := identity.ParseCertificate(encoded)
		if err != nil {
			return err
		}
		publicKey = subject.PublicKey
	}
	return env.updateManifest(func(manifest *proof.Manifest) error {
		if !slices.Contains(manifest.RevokedClients, publicKey) {
			manifest.RevokedClients = append(manifest.RevokedClients, publicKey)
		}
		return nil
	})
}
