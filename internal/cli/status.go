package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/clients/health"
	"github.com/tevora-clearing/tessera/proof"
)

func init() { registerCommand(newStatusCommand) }

// maxPrintedStuckOrders bounds the text output per ledger.
const maxPrintedStuckOrders = 10

// expiryWarningPeriod equals that of the certificate alerts in deploy/alerts.yml.
const expiryWarningPeriod = 30 * 24 * time.Hour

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
		report := health.NewReport(ctx, s.client, ledgers)
		err = env.printResult(report, func(output io.Writer) {
			writeHealthTable(output, s.client.Manifest(), ledgers)
			if !report.Retired.IsEmpty() {
				fmt.Fprintf(output, "\nRetired: %s\n", display.DescribeLedgers(s.client.Manifest(), report.Retired))
			}
			writeClientStatus(output, &report)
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
		if ledger.BacklogErrorCode == client.FailurePermissionDenied {
			openOrders, stuckOrders = "not permitted", "not permitted"
		}
		rows = append(rows, []string{
			strconv.Itoa(int(ledger.Ledger)), ledger.Operator, fmt.Sprintf("%d/%d", ledger.CountReadyReplicas(), proof.ReplicaCount),
			height, openOrders, stuckOrders, endorse, requireConfirmed,
			listVersions(&ledger, func(replica health.Replica) string { return replica.BinaryVersion }),
			listVersions(&ledger, func(replica health.Replica) string { return strconv.Itoa(int(*replica.RulesVersion)) }),
		})
	}
	writeTable(output, []string{"LEDGER", "OPERATOR", "READY", "HEIGHT", "OPEN ORDERS", "STUCK", "ENDORSE", "REQUIRE CONFIRMED", "BINARY", "RULES"}, rows)
}

// listVersions returns the distinct versions of the reachable replicas.
func listVersions(ledger *health.Ledger, getVersion func(health.Replica) string) string {
	var versions []string
	for _, replica := range ledger.Replicas {
		if replica.RulesVersion != nil {
			versions = append(versions, getVersion(replica))
		}
	}
	slices.Sort(versions)
	return cmp.Or(strings.Join(slices.Compact(versions), ","), "unknown")
}

func writeClientStatus(output io.Writer, report *health.Report) {
	fmt.Fprintf(output, "\nThis client: tessera %s, manifest version %d, certificate valid until %s\n",
		report.BinaryVersion, report.ManifestVersion, report.CertificateExpiry.Format(time.RFC3339))
	switch remaining := time.Until(report.CertificateExpiry); {
	case remaining < 0:
		fmt.Fprintln(output, "Warning: the client certificate has expired, so every replica refuses this client. Renew it.")
	case remaining < expiryWarningPeriod:
		fmt.Fprintf(output, "Warning: the client certificate expires in %.1f days. Renew it.\n", remaining.Hours()/24)
	}
}

func writeProblems(output io.Writer, manifest *proof.Manifest, ledger *health.Ledger, minAge time.Duration) {
	var problems []string
	if ledger.Faulty {
		problems = append(problems, "the ledger is faulty, and taints every receipt whose label names it; see 'tessera evidence list'")
	}
	if ledger.Policy != nil && !ledger.Policy.RequireConfirmed {
		problems = append(problems, fmt.Sprintf("WARNING: require_confirmed is off, so a dishonest ledger can get a second copy of a receipt SAVED here by a fast order; "+
			"the operator turns it on with 'tessera policy set --ledger %d --require-confirmed'", ledger.Ledger))
	}
	for _, replica := range ledger.Replicas {
		if !replica.Ready {
			problems = append(problems, fmt.Sprintf("replica %d is not ready: %s", replica.Index, replica.Cause))
		}
		if replica.SheddingCause != "" {
			problems = append(problems, fmt.Sprintf("replica %d admits no new orders: %.200q", replica.Index, replica.SheddingCause))
		}
		if !replica.LimitedIssuers.IsEmpty() {
			problems = append(problems, fmt.Sprintf("replica %d has no memory for more receipts of %s",
				replica.Index, display.DescribeLedgers(manifest, replica.LimitedIssuers)))
		}
		if !replica.OversizedIssuers.IsEmpty() {
			problems = append(problems, fmt.Sprintf("replica %d takes no messages from %s, whose receipts use more of its memory than stays free",
				replica.Index, display.DescribeLedgers(manifest, replica.OversizedIssuers)))
		}
		if replica.CopyingHistory {
			problems = append(problems, fmt.Sprintf("replica %d is copying the history up to block %d; replace no other disk yet", replica.Index, replica.MissingHeight))
		}
	}
	for faulty := range ledger.FaultyLedgers.All() {
		problems = append(problems, fmt.Sprintf("%s is known to be faulty", manifest.DescribeLedger(faulty)))
	}
	for disputed := range ledger.DisputedLedgers.All() {
		problems = append(problems, fmt.Sprintf("receipts whose labels name %s are disputed, because it has not answered a challenge or has exported a second copy; see 'tessera evidence list'",
			manifest.DescribeLedger(disputed)))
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
