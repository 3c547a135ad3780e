package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/internal/clients/health"
	"github.com/tevora-clearing/tessera/proof"
)

func init() { registerCommand(newStatusCommand) }

// maxPrintedStuckOrders bounds the text output per ledger.
const maxPrintedStuckOrders = 10

func newStatusCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show each ledger's readiness, policy, stalled channels, and stuck orders with what they wait for",
		Long: "Show each ledger's readiness, policy, stalled channels, and stuck orders with what they wait for.\n" +
			"Only a ledger's operator and auditors see its orders. The exit code is 1 if a ledger has no quorum.",
		Args: cobra.NoArgs,
	}
	ledgerNames := command.Flags().StringArray("ledger", nil, "ledger number or operator name; may be repeated (default: all)")
	minAge := command.Flags().Duration("min-age", 2*time.Second, "how long an order or channel must be without progress to be listed")
	return env.setSessionAction(command, time.Minute, func(ctx context.Context, s *session, _ []string) error {
		selected, err := s.parseLedgers(*ledgerNames)
		if err != nil {
			return err
		}
		ledgers := health.Collect(ctx, s.client, selected, *minAge)
		err = env.printResult(map[string]any{"ledgers": ledgers}, func(output io.Writer) {
			writeHealthTable(output, s.client.Manifest(), ledgers)
			for index := range ledgers {
				writeProblems(output, s.client.Manifest(), &ledgers[index], *minAge)
			}
		})
		if err == nil && slices.ContainsFunc(ledgers, func(ledger health.Ledger) bool { return !ledger.Ready }) {
			return &exitError{code: exitFailure}
		}
		return err
	})
}

func writeHealthTable(output io.Writer, manifest *proof.Manifest, ledgers []health.Ledger) {
	var rows [][]string
	for _, ledger := range ledgers {
		height, openOrders, stuckOrders := "unknown", "unknown", "unknown"
		if latest, found := ledger.FindLatestReplica(); found {
			height = strconv.FormatUint(latest.Height, 10)
		}
		if ledger.BacklogError == "" {
			openOrders, stuckOrders = strconv.Itoa(ledger.OpenOrderCount), strconv.Itoa(len(ledger.StuckOrders))
		}
		endorse, requireConfirmed := "unknown", "unknown"
		if policy := ledger.Policy; policy != nil {
			endorse, requireConfirmed = (*endorsementFlag)(&policy.ManualEndorsement).String(), describeRequireConfirmed(manifest, policy)
		}
		rows = append(rows, []string{
			strconv.Itoa(int(ledger.Ledger)), ledger.Operator, fmt.Sprintf("%d/%d", ledger.CountReadyReplicas(), proof.ReplicaCount),
			height, openOrders, stuckOrders, endorse, requireConfirmed,
		})
	}
	writeTable(output, []string{"LEDGER", "OPERATOR", "READY", "HEIGHT", "OPEN ORDERS", "STUCK", "ENDORSE", "REQUIRE CONFIRMED"}, rows)
}

func writeProblems(output io.Writer, manifest *proof.Manifest, ledger *health.Ledger, minAge time.Duration) {
	var problems []string
	for _, replica := range ledger.Replicas {
		if !replica.Ready {
			problems = append(problems, fmt.Sprintf("replica %d is not ready: %s", replica.Index, replica.Cause))
		}
	}
	for faulty := range ledger.FaultyLedgers.All() {
		problems = append(problems, fmt.Sprintf("%s is known to be faulty", manifest.DescribeLedger(faulty)))
	}
	for _, channel := range ledger.Channels {
		if channel.StalledSeconds >= minAge.Seconds() {
			problems = append(problems, fmt.Sprintf("%s has not acknowledged %d batches for %.0f s",
				manifest.DescribeLedger(channel.Peer), channel.BatchCount, channel.StalledSeconds))
		}
	}
	for _, order := range ledger.StuckOrders[:min(len(ledger.StuckOrders), maxPrintedStuckOrders)] {
		problems = append(problems, fmt.Sprintf("order %s waits for %s", order.OrderID, health.DescribeWait(manifest, order)))
	}
	if omittedCount := len(ledger.StuckOrders) - maxPrintedStuckOrders; omittedCount > 0 {
		problems = append(problems, fmt.Sprintf("--json lists %d more stuck orders", omittedCount))
	}
	if len(problems) > 0 {
		fmt.Fprintf(output, "\n%s:\n", manifest.DescribeLedger(ledger.Ledger))
	}
	for _, problem := range problems {
		fmt.Fprintf(output, "  %s\n", escapeText(problem))
	}
}
