package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/clients/incident"
	"github.com/tevora-clearing/tessera/internal/common/durable"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/internal/common/signature"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

func init() { registerCommand(newEvidenceCommand) }

func newEvidenceCommand(env *environment) *cobra.Command {
	command := &cobra.Command{Use: "evidence", Short: "List, export, verify and submit evidence against ledgers"}
	command.AddCommand(newEvidenceListCommand(env), newEvidenceExportCommand(env), newEvidenceVerifyCommand(env),
		newEvidenceSubmitCommand(env), newEvidenceDeclareCommand(env))
	return command
}

func newEvidenceListCommand(env *environment) *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the faulty ledgers with their verified evidence, and those with an unanswered challenge", Args: cobra.NoArgs}
	return env.setSessionAction(command, defaultReadTimeout, func(ctx context.Context, s *session, _ []string) error {
		result := incident.ListIncidents(ctx, s.client)
		if err := incident.CheckAccess(result.Failures, s.client.Keyring().RemainingLedgers().Len()); err != nil {
			return err
		}
		if err := env.printResult(result, func(output io.Writer) {
			if len(result.Incidents) == 0 {
				fmt.Fprintln(output, "No ledger that answered knows of a faulty ledger.")
			}
			for _, listed := range result.Incidents {
				fmt.Fprintf(output, "%s\nCommitted by %d of %d ledgers.\n\n", listed.Description, listed.CommittedBy.Len(), s.client.Keyring().RemainingLedgers().Len())
			}
			for _, dispute := range result.Disputes {
				fmt.Fprintf(output, "DISPUTED: %s\nThis is no proof. Receipts whose labels name it are disputed at: %s.\n\n",
					dispute.Description, display.DescribeLedgers(s.client.Manifest(), dispute.ReportedBy))
			}
		}); err != nil {
			return err
		}
		return s.reportFailures(result.Failures)
	})
}

// reportFailures returns an error if a result lacks some ledgers' parts.
func (s *session) reportFailures(failures []incident.Failure) error {
	if len(failures) == 0 {
		return nil
	}
	manifest, ledgersByCode := s.client.Manifest(), map[client.FailureCode]label.Set{}
	for _, failure := range failures {
		s.env.printProgress("%s: %s", manifest.DescribeLedger(failure.Ledger), failure.Error)
		ledgersByCode[failure.Code] = ledgersByCode[failure.Code].Union(label.NewSet(failure.Ledger))
	}
	var causes []string
	for _, code := range slices.Sorted(maps.Keys(ledgersByCode)) {
		causes = append(causes, failurePrefixes[code]+display.DescribeLedgers(manifest, ledgersByCode[code]))
	}
	return fmt.Errorf("the result is incomplete: %s", strings.Join(causes, "; "))
}

var failurePrefixes = map[client.FailureCode]string{
	client.FailureUnavailable:        "no answer from ",
	client.FailurePermissionDenied:   "permission denied by ",
	client.FailureCertificateRefused: "client certificate refused by ",
}

func newEvidenceExportCommand(env *environment) *cobra.Command {
	command := &cobra.Command{Use: "export LEDGER", Short: "Write the evidence against a ledger to a file", Args: cobra.ExactArgs(1)}
	path := command.Flags().String("output", "", "`FILE` to create")
	markFlagsRequired(command, "output")
	return env.setSessionAction(command, defaultReadTimeout, func(ctx context.Context, s *session, arguments []string) error {
		accused, err := s.parseLedger(arguments[0])
		if err != nil {
			return err
		}
		result := incident.ListIncidents(ctx, s.client)
		index := slices.IndexFunc(result.Incidents, func(listed incident.Incident) bool { return listed.Accused == accused })
		if index < 0 {
			return errors.Join(fmt.Errorf("no ledger that answered has evidence against %s", s.client.Manifest().DescribeLedger(accused)),
				s.reportFailures(result.Failures))
		}
		if err := durable.CreateFile(*path, proof.EncodeEvidenceFile(result.Incidents[index].Accusation), 0o600); err != nil {
			return err
		}
		return env.printIncident(result.Incidents[index])
	})
}

func (env *environment) printIncident(verified incident.Incident) error {
	return env.printResult(verified, func(output io.Writer) { fmt.Fprintln(output, "Verified: "+verified.Description) })
}

func readEvidenceFile(path string) (proof.Accusation, error) {
	contents, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	accusation, err := proof.ParseEvidenceFile(contents)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return accusation, nil
}

func newEvidenceVerifyCommand(env *environment) *cobra.Command {
	command := &cobra.Command{Use: "verify FILE", Short: "Verify an evidence file offline, from the manifest alone", Args: cobra.ExactArgs(1)}
	manifestPath := command.Flags().String("manifest", "", "manifest `FILE` (default: the profile's)")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		manifest, err := identity.ReadManifestFile(cmp.Or(*manifestPath, env.getProfile().ManifestPath()))
		if err != nil {
			return err
		}
		accusation, err := readEvidenceFile(arguments[0])
		if err != nil {
			return err
		}
		verified, err := incident.VerifyAccusation(proof.NewKeyring(manifest, nil), accusation)
		if err != nil {
			return fmt.Errorf("%s: %w", arguments[0], err)
		}
		return env.printIncident(verified)
	}
	return command
}

func newEvidenceSubmitCommand(env *environment) *cobra.Command {
	command := &cobra.Command{Use: "submit FILE", Short: "Submit an evidence file to all ledgers", Args: cobra.ExactArgs(1)}
	return env.setSessionAction(command, defaultReadTimeout, func(ctx context.Context, s *session, arguments []string) error {
		accusation, err := readEvidenceFile(arguments[0])
		if err != nil {
			return err
		}
		return s.submitAccusation(ctx, accusation)
	})
}

func (s *session) submitAccusation(ctx context.Context, accusation proof.Accusation) error {
	result, err := incident.SubmitAccusation(ctx, s.client, accusation)
	if err != nil {
		return err
	}
	manifest := s.client.Manifest()
	if result.AlreadyKnownBy == result.CommittedBy {
		return fmt.Errorf("%s is already faulty at every ledger that answered; nothing changed", manifest.DescribeLedger(result.Accused))
	}
	return s.env.printResult(result, func(output io.Writer) {
		fmt.Fprintf(output, "%s\nCommitted by %s, which forward it to all other ledgers.\n", result.Description, display.DescribeLedgers(manifest, result.CommittedBy))
	})
}

func newEvidenceDeclareCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "declare LEDGER",
		Short: "Declare a ledger faulty, as the network authority",
		Long:  "Signs and submits the authority's declaration that a ledger is faulty. It needs the authority's key in the profile, and cannot be undone.",
		Args:  cobra.ExactArgs(1),
	}
	reason := command.Flags().String("reason", "", "why the ledger is faulty; every participant can read it")
	isConfirmed := command.Flags().Bool("yes", false, "confirm that the ledger stays faulty permanently")
	markFlagsRequired(command, "reason")
	return env.setSessionAction(command, defaultReadTimeout, func(ctx context.Context, s *session, arguments []string) error {
		accused, err := s.parseLedger(arguments[0])
		manifest := s.client.Manifest()
		switch {
		case err != nil:
			return err
		case len(*reason) > proof.MaxDeclarationReasonBytes:
			return newUsageError("--reason has %d bytes, limit is %d", len(*reason), proof.MaxDeclarationReasonBytes)
		case !*isConfirmed:
			return newUsageError("%s would stay faulty permanently; review `tessera exposure %d`, then add --yes", manifest.DescribeLedger(accused), accused)
		}
		key, err := s.profile.FindKey(manifest.AuthorityKey)
		if err != nil {
			return fmt.Errorf("find the authority's key: %w", err)
		}
		declaration := &proof.Declaration{Network: manifest.Network, Ledger: accused, Reason: *reason}
		declaration.Sign(signature.NewSigner(key.Key))
		return s.submitAccusation(ctx, declaration)
	})
}
