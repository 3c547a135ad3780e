package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/importer"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
)

const (
	defaultMigrationTimeout = 10 * time.Minute
	migrationPollInterval   = 200 * time.Millisecond
)

type migrateWarrantsCommand struct {
	ledger, numbersPath string
	acceptedGapCount    uint64
}

func newMigrateWarrantsCommand(env *environment) *cobra.Command {
	c := &migrateWarrantsCommand{}
	command := &cobra.Command{
		Use:   "migrate-warrants --ledger L",
		Short: "Finish the migration of an upgraded ledger's warrant numbers, and report its gaps",
		Long: "An upgraded ledger normalizes the warrant numbers in its archive by itself, and issues nothing until it has all.\n" +
			"This command waits for that, and reports the gaps: the numbers that were pruned from the archive. It is safe to repeat.",
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	flags.StringVar(&c.ledger, "ledger", "", "the issuing ledger")
	flags.StringVar(&c.numbersPath, "numbers", "", "fill gaps from a `file` with one number per line, exactly as it was issued")
	flags.Uint64Var(&c.acceptedGapCount, "accept-gaps", 0, "issue despite up to `count` gaps, which could be issued again in another spelling")
	markFlagsRequired(command, "ledger")
	return env.setSessionAction(command, defaultMigrationTimeout, c.migrateWarrants)
}

func (c *migrateWarrantsCommand) migrateWarrants(ctx context.Context, s *session, _ []string) error {
	ledger, err := s.parseLedger(c.ledger)
	if err != nil {
		return err
	}
	numbers, err := c.readNumbers()
	if err != nil {
		return err
	}
	if _, err := waitForMigration(ctx, s, ledger); err != nil {
		return err
	}
	for batch := range slices.Chunk(numbers, message.MaxMigratedNumbers) {
		if err := requireSavedOutcome(s.client.Submit(ctx, s.client.BuildMigrateWarrants(ledger, batch, client.Options{}))); err != nil {
			return fmt.Errorf("--numbers: %w", err)
		}
	}
	if c.acceptedGapCount > 0 {
		if err := requireSavedOutcome(s.wallet.AcceptWarrantGaps(ctx, ledger, c.acceptedGapCount)); err != nil {
			return fmt.Errorf("--accept-gaps %d: %w", c.acceptedGapCount, err)
		}
	}
	migration, err := waitForMigration(ctx, s, ledger)
	if err != nil {
		return err
	}
	return printMigration(s, migration)
}

func (c *migrateWarrantsCommand) readNumbers() ([]string, error) {
	if c.numbersPath == "" {
		return nil, nil
	}
	input, err := os.Open(c.numbersPath)
	if err != nil {
		return nil, err
	}
	numbers, err := importer.ParseNumberList(input)
	return numbers, errors.Join(err, input.Close())
}

func requireSavedOutcome(outcome client.Outcome, err error) error {
	if err != nil {
		return err
	}
	return addOutcomeExitCode(importer.CheckOutcome(&outcome))
}

// waitForMigration returns the progress once the replicas have searched their archives.
func waitForMigration(ctx context.Context, s *session, ledger label.LedgerID) (api.WarrantMigration, error) {
	for {
		migration, err := s.client.GetWarrantMigration(ctx, ledger)
		switch {
		case err != nil:
			return migration, err
		case !migration.IsRunning:
			return migration, nil
		}
		isActive := timing.Sleep(ctx, migrationPollInterval)
		if !isActive {
			return migration, &exitError{code: exitPending, err: fmt.Errorf("the migration continues; unmigrated numbers: %d", migration.UnmigratedCount)}
		}
	}
}

func printMigration(s *session, migration api.WarrantMigration) error {
	err := s.env.printResult(migration, func(output io.Writer) {
		if migration.UnmigratedCount == 0 {
			fmt.Fprintln(output, "All warrant numbers are migrated. Gaps: 0")
			return
		}
		fmt.Fprintf(output, "Gaps (issued numbers that the archive lacks): %d\n", migration.UnmigratedCount)
		if migration.AreGapsAccepted {
			fmt.Fprintln(output, "The operator has accepted them, so the ledger issues warrants.")
		}
	})
	if err == nil && migration.UnmigratedCount > 0 && !migration.AreGapsAccepted {
		return fmt.Errorf("the ledger refuses to issue; supply the missing numbers with --numbers, or pass --accept-gaps %d", migration.UnmigratedCount)
	}
	return err
}
