package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/internal/common/quote"
	"github.com/tevora-clearing/tessera/label"
)

const eventTimeLayout = "2006-01-02 15:04:05.000"

func init() { registerCommand(newHistoryCommand) }

func newHistoryCommand(env *environment) *cobra.Command {
	var ledger wallet.LedgerName
	command := &cobra.Command{
		Use: "history ID", Short: "Show a receipt's past across ledgers, merges and splits, in causal order", Args: cobra.ExactArgs(1),
	}
	addLedgerNameFlag(command, &ledger, "ledger", "ledger to start from (default: the controller)")
	return env.setSessionAction(command, defaultListTimeout, func(ctx context.Context, s *session, arguments []string) error {
		history, found, err := s.wallet.GetHistory(ctx, ledger, arguments[0])
		if err != nil {
			return err
		}
		result := display.NewHistory(s.client.Manifest(), &history, &found)
		err = env.printResult(result, func(output io.Writer) {
			s.writeSearchNotices(output, &found)
			s.newDescriber().writeHistory(output, &result)
			s.writeShares(output, result.Shares)
		})
		return cmp.Or(err, s.checkCompleteness(history.Unavailable))
	})
}

// checkCompleteness fails a command whose result lacks the parts of unavailable.
func (s *session) checkCompleteness(unavailable label.Set) error {
	if unavailable.IsEmpty() {
		return nil
	}
	return fmt.Errorf("the result is incomplete: no answer from %s", display.DescribeLedgers(s.client.Manifest(), unavailable))
}

func (d *describer) writeHistory(output io.Writer, history *display.History) {
	rows := make([][]string, len(history.Events))
	for index, event := range history.Events {
		var subject string
		if len(event.Receipts) == 1 {
			subject = fmt.Sprintf("%v v%d", event.Receipts[0].ID, event.Receipts[0].Version)
			if owner := event.Receipts[0].Owner; owner != nil {
				event.Description += "; owner " + d.describeOwner(*owner)
			}
		} else if len(event.Inputs) > 0 {
			subject = fmt.Sprintf("%v v%d", event.Inputs[0].ID, event.Inputs[0].Version)
		}
		if event.Reference != nil && *event.Reference != "" {
			event.Description += "; reference " + quote.FormatText(*event.Reference)
		}
		rows[index] = []string{event.Time.Format(eventTimeLayout), d.manifest.DescribeLedger(event.Ledger), subject, event.Type, event.Description}
	}
	writeTable(output, []string{"TIME (UTC)", "LEDGER", "RECEIPT", "EVENT", "DETAILS"}, rows)
	if !history.PrunedLedgers.IsEmpty() {
		fmt.Fprintf(output, "\nEarlier events may be missing: the archive is pruned at %s.\n", display.DescribeLedgers(d.manifest, history.PrunedLedgers))
	}
	if !history.RetiredLedgers.IsEmpty() {
		fmt.Fprintf(output, "\nThe events at retired ledgers are missing: %s.\n", display.DescribeLedgers(d.manifest, history.RetiredLedgers))
	}
	for _, step := range history.RetiredSteps {
		if ledger := d.manifest.DescribeLedger(step.Ledger); step.IsTransfer() {
			fmt.Fprintf(output, "%s had reported a transfer of %v to %v, as version %d.\n", ledger, step.Outputs[0], step.Owner, step.Version)
		} else {
			fmt.Fprintf(output, "%s had reported a %s of %v into %v.\n", ledger, escapeText(step.Type), step.Inputs, step.Outputs)
		}
	}
	if history.Truncated {
		fmt.Fprintf(output, "\nThe history is incomplete: it exceeds the limit of %d events.\n", client.MaxHistoryEvents)
	}
}
