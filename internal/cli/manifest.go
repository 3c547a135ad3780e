package cli

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/internal/clients/termsform"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/internal/common/signature"
	"github.com/tevora-clearing/tessera/internal/replica/server"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func init() { registerCommand(newManifestCommand) }

func newManifestCommand(env *environment) *cobra.Command {
	command := &cobra.Command{Use: "manifest", Short: "Assemble, sign and distribute the network's manifest"}
	command.AddCommand(
		newCreateManifestCommand(env),
		&cobra.Command{
			Use: "add-ledger LEDGER_FILE...", Short: "Admit ledgers (authority)", Args: cobra.MinimumNArgs(1),
			RunE: func(_ *cobra.Command, paths []string) error {
				return env.updateManifest(func(manifest *proof.Manifest) error { return appendLedgers(manifest, paths) })
			},
		},
		newSetAddressCommand(env),
		&cobra.Command{
			Use: "set-notice-period DURATION", Short: "Lengthen the time from a freeze to the earliest reassignment (authority)",
			Args: cobra.ExactArgs(1), RunE: env.setNoticePeriod,
		},
		env.setSessionAction(&cobra.Command{
			Use: "publish", Short: "Make every running ledger adopt the profile's manifest", Args: cobra.NoArgs,
		}, defaultReadTimeout, publishManifest),
		&cobra.Command{
			Use: "install FILE", Short: "Check a manifest from the authority and save it in the profile",
			Args: cobra.ExactArgs(1), RunE: env.installManifest,
		},
		&cobra.Command{
			Use: "show", Short: "Check and print the profile's manifest", Args: cobra.NoArgs,
			RunE: func(*cobra.Command, []string) error {
				manifest, err := env.getProfile().LoadManifest()
				if err != nil {
					return err
				}
				return env.printManifest(manifest)
			},
		})
	command.AddCommand(newManifestKeyCommands(env)...)
	return command
}

func addNoticePeriodFlag(command *cobra.Command, period *time.Duration) {
	*period = proof.DefaultNoticePeriod
	command.Flags().Var((*periodFlag)(period), "notice-period", "how long a receipt must have been frozen before it can be reassigned; it can never be shortened")
}

func newCreateManifestCommand(env *environment) *cobra.Command {
	var noticePeriod time.Duration
	command := &cobra.Command{
		Use: "create LEDGER_FILE...", Short: "Start a network from its operators' ledger descriptions (authority)", Args: cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, paths []string) error { return env.createManifest(paths, noticePeriod) },
	}
	addNoticePeriodFlag(command, &noticePeriod)
	return command
}

func (env *environment) setNoticePeriod(_ *cobra.Command, arguments []string) error {
	period, err := termsform.ParsePeriod(arguments[0])
	if err != nil {
		return newUsageError("%v", err)
	}
	return env.updateManifest(func(manifest *proof.Manifest) error { return manifest.SetNoticePeriod(period) })
}

func (env *environment) createManifest(paths []string, noticePeriod time.Duration) error {
	profile := env.getProfile()
	if _, err := os.Stat(profile.ManifestPath()); err == nil {
		return fmt.Errorf("%s exists; use 'manifest add-ledger', or another --dir for a new network", profile.ManifestPath())
	}
	var seed [16]byte
	_, _ = rand.Read(seed[:]) // crypto/rand.Read never returns an error.
	manifest := &proof.Manifest{Network: receipt.NewNetworkID(seed), Version: 1}
	if err := cmp.Or(manifest.SetNoticePeriod(noticePeriod), appendLedgers(manifest, paths)); err != nil {
		return err
	}
	authorityKey, err := profile.EnsureKey(identity.AuthorityKeyName)
	if err != nil {
		return err
	}
	manifest.Sign(signature.NewSigner(authorityKey))
	return env.saveManifest(manifest)
}

func (env *environment) installManifest(_ *cobra.Command, paths []string) error {
	manifest, err := identity.ReadManifestFile(paths[0])
	if err != nil {
		return err
	}
	return env.saveManifest(manifest)
}

func (env *environment) saveManifest(manifest *proof.Manifest) error {
	if err := env.installNextManifest(manifest); err != nil {
		return err
	}
	return env.printManifest(manifest)
}

func (env *environment) installNextManifest(manifest *proof.Manifest) error {
	previous, _ := env.getProfile().LoadManifest() // Without one, every key is new.
	if err := manifest.CheckNewKeys(previous); err != nil {
		return err
	}
	return env.getProfile().InstallManifest(manifest)
}

// loadAuthority returns the profile's manifest and the key that signs it.
func (env *environment) loadAuthority() (*proof.Manifest, identity.NamedKey, error) {
	manifest, err := env.getProfile().LoadManifest()
	if err != nil {
		return nil, identity.NamedKey{}, err
	}
	authority, err := env.getProfile().FindKey(manifest.AuthorityKey)
	if err != nil {
		return nil, identity.NamedKey{}, fmt.Errorf("this command needs the network authority's key: %w", err)
	}
	return manifest, authority, nil
}

// updateManifest signs and saves the next version of the profile's manifest.
func (env *environment) updateManifest(change func(*proof.Manifest) error) error {
	next, err := env.signNextManifest(change)
	if err == nil {
		err = env.saveManifest(next)
	}
	if err == nil {
		env.printProgress("The change takes effect after 'tessera manifest publish'.")
	}
	return err
}

// signNextManifest returns the profile's manifest after change, with the next version unless that has changed nothing.
func (env *environment) signNextManifest(change func(*proof.Manifest) error) (*proof.Manifest, error) {
	current, _, err := env.loadAuthority()
	if err != nil {
		return nil, err
	}
	next := current.Clone()
	if err := change(next); err != nil {
		return nil, err
	}
	if next.Digest() != current.Digest() {
		next.Version++
	}
	authority, err := env.getProfile().FindKey(next.AuthorityKey) // change may have replaced it.
	if err != nil {
		return nil, err
	}
	next.Sign(signature.NewSigner(authority.Key))
	return next, nil
}

func newSetAddressCommand(env *environment) *cobra.Command {
	command := &cobra.Command{Use: "set-address HOST:PORT", Short: "Change a replica's address (authority)", Args: cobra.ExactArgs(1)}
	flags := addReplicaFlags(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		return env.updateManifest(func(manifest *proof.Manifest) error {
			id, err := flags.findReplica(manifest)
			if err != nil {
				return err
			}
			manifest.Ledgers[id.Ledger].Replicas[id.Index].Address = arguments[0]
			return checkAddresses(manifest.Ledgers)
		})
	}
	return command
}

func appendLedgers(manifest *proof.Manifest, paths []string) error {
	for _, path := range paths {
		ledger, err := readLedgerFile(path)
		if err != nil {
			return err
		}
		manifest.Ledgers = append(manifest.Ledgers, ledger)
	}
	return checkAddresses(manifest.Ledgers)
}

func checkAddresses(ledgers []proof.LedgerInfo) error {
	isUsed := make(map[string]bool)
	for _, ledger := range ledgers {
		for index, replica := range ledger.Replicas {
			err := server.CheckAddress(replica.Address)
			if isUsed[replica.Address] {
				err = fmt.Errorf("another replica has address %q", replica.Address)
			}
			isUsed[replica.Address] = true
			if err != nil {
				return fmt.Errorf("replica %d of %q: %w", index, ledger.Operator, err)
			}
		}
	}
	return nil
}
