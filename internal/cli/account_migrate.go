package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/internal/common/durable"
)

func newAccountMigrateCommand(env *environment) *cobra.Command {
	var migration wallet.Migration
	command := &cobra.Command{
		Use: "migrate OWNER", Short: "Give all receipts of an account or a key to another one, as after the loss of a member's key", Args: cobra.ExactArgs(1),
		Example: "  tessera account migrate treasury --to-owner treasury-2\n  tessera account migrate treasury --to-owner treasury-2 --output-directory orders",
	}
	addTermsFlags(command, &migration.Terms)
	flags := command.Flags()
	flags.StringVar(&migration.ToOwner, "to-owner", "", "new owner, by address or by name")
	flags.BoolVar(&migration.AllowTainted, "allow-tainted", false, "also move tainted and disputed receipts")
	directory := flags.String("output-directory", "", "write unsigned order files there, with a default deadline of "+wallet.DefaultDraftDeadline+", for members who are elsewhere")
	markFlagsRequired(command, "to-owner")
	return env.setSessionAction(command, defaultListTimeout+defaultOrderTimeout, func(ctx context.Context, s *session, arguments []string) error {
		migration.Owner, migration.IsDraft = arguments[0], *directory != ""
		if !flags.Changed("deadline") {
			migration.Deadline = ""
		}
		plan, err := s.wallet.BuildMigration(ctx, &migration)
		if err != nil {
			return err
		}
		if migration.IsDraft {
			return s.saveMigration(plan, *directory)
		}
		submissions := s.client.SubmitAll(ctx, plan.Requests)
		s.recordSubmissions(ctx, submissions)
		result := display.NewMigration(s.client.Manifest(), plan, submissions)
		return selectExitError(result.Outcome, env.printResult(result, func(output io.Writer) {
			fmt.Fprintf(output, "%s  %d receipts have the new owner\n", result.Outcome, result.MovedCount)
			if len(result.Orders) > 0 {
				s.writeBatchOrders(output, result.Orders)
			}
			s.writeUnmoved(output, plan)
		}))
	})
}

func (s *session) saveMigration(plan *client.MigrationPlan, directory string) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	result := struct {
		Files []string `json:"files"`
		*client.MigrationPlan
	}{[]string{}, plan}
	for _, request := range plan.Requests {
		encoded, err := client.EncodeOrderFile(s.client.Network(), request)
		if err != nil {
			return err
		}
		path := filepath.Join(directory, request.ID.String()+".json")
		if err := durable.CreateFile(path, encoded, 0o600); err != nil {
			return err
		}
		result.Files = append(result.Files, path)
	}
	return s.env.printResult(result, func(output io.Writer) {
		fmt.Fprintf(output, "Wrote %d order files for 'tessera order sign' and 'tessera order submit'.\n", len(result.Files))
		for _, path := range result.Files {
			fmt.Fprintln(output, path)
		}
		s.writeUnmoved(output, plan)
	})
}

func (s *session) writeUnmoved(output io.Writer, plan *client.MigrationPlan) {
	if !plan.Unavailable.IsEmpty() {
		fmt.Fprintf(output, "No answer from %s. Repeat the command.\n", display.DescribeLedgers(s.client.Manifest(), plan.Unavailable))
	}
	var rows [][]string
	for _, unmoved := range plan.Unmoved {
		rows = append(rows, []string{unmoved.ID.String(), unmoved.Reason})
	}
	if len(rows) > 0 {
		writeTable(output, []string{"NOT MOVED", "REASON"}, rows)
	}
}
