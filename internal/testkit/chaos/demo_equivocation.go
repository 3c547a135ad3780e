package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/label"
)

// The ledgers with a role in the demo. All but demoLiar are honest.
const (
	demoIssuer label.LedgerID = iota
	demoLiar
	demoFirstBuyer
	demoSecondBuyer
	demoMinLedgerCount = int(demoSecondBuyer) + 1
)

const (
	demoTimeout        = 5 * time.Minute
	demoMaxDescendants = demoSplitSize * demoSplitSize
)

type equivocationOptions struct {
	ledgerCount, descendantCount, rate int
	liar, lie, outage                  string
	outageDuration, loadDuration       time.Duration
	hasLyingReplicas                   bool
}

// equivocationReport is what client reads showed.
type equivocationReport struct {
	DescendantCount int `json:"descendant_count"`
	TaintedCount    int `json:"tainted_count"`
	// UnrelatedCount receipts passed through the liar and were endorsed, and FalselyTaintedCount of them are tainted.
	UnrelatedCount      int `json:"unrelated_count"`
	FalselyTaintedCount int `json:"falsely_tainted_count"`
	// TaintLatencyMs runs from before the liar certifies the second version to
	// the end of the reads that showed every descendant tainted, except those of Outage.
	TaintLatencyMs int64  `json:"taint_latency_ms"`
	EvidenceKind   string `json:"evidence_kind"`
	Evidence       string `json:"evidence"`
	// These describe the transfers of the unrelated receipts during the demo.
	TransferCount int   `json:"transfer_count"`
	TransferP99Ms int64 `json:"transfer_p99_ms"`
	// These describe those of the transfers that ended after the lie began.
	IncidentTransferCount int   `json:"incident_transfer_count"`
	IncidentTransferP99Ms int64 `json:"incident_transfer_p99_ms"`
	// Outage is set with --outage. DescendantCount and TaintedCount include its counts.
	Outage *outageReport `json:"outage,omitempty"`

	lieTime time.Time
}

func init() {
	registerCommand(func(env *environment) *cobra.Command {
		command := &cobra.Command{Use: "demo", Short: "Demonstrate how a network handles a fault"}
		command.AddCommand(newEquivocationCommand(env))
		return command
	})
}

func newEquivocationCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "equivocation",
		Short: "Make a ledger sell one receipt twice, tell nobody, and time the taint",
		Long: "Make a ledger sell one receipt twice, tell nobody, and time the taint. The ledgers have require_confirmed\n" +
			"off, because under that default policy no buyer would save an intermediate ledger's second copy.",
	}
	var options equivocationOptions
	flags := command.Flags()
	flags.IntVar(&options.descendantCount, "descendants", 10_000, "receipts that descend from the first version")
	flags.StringVar(&options.liar, "liar", "issuer", "the liar's role in the receipt's history: issuer or intermediate")
	flags.StringVar(&options.lie, "lie", "fork", "how it certifies the second version: fork; double-spend, in one chain; or header-fork,\n"+
		"which has no second sale, so that only head comparison can detect it")
	flags.StringVar(&options.outage, "outage", "", "what happens to the last ledger during the lie: partition or restart")
	flags.DurationVar(&options.outageDuration, "outage-duration", 10*time.Second, "minimum duration of --outage")
	flags.IntVar(&options.ledgerCount, "ledgers", 6, "number of ledgers")
	flags.IntVar(&options.rate, "rate", 200, "transfers per second of unrelated receipts")
	flags.DurationVar(&options.loadDuration, "load-duration", 5*time.Second, "how long the unrelated transfers continue after the taint")
	flags.BoolVar(&options.hasLyingReplicas, "lying-replicas", false, "also make one replica of every ledger lie")
	command.Args = cobra.MatchAll(cobra.NoArgs, func(*cobra.Command, []string) error { return options.validate() })
	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx, cancel := context.WithTimeout(command.Context(), demoTimeout)
		defer cancel()
		return env.runWithCluster(ctx, devnet.Options{LedgerCount: options.ledgerCount}, func(cluster *Cluster) error {
			if options.hasLyingReplicas {
				if _, err := cluster.InjectFault(ctx, Fault{Kind: LyingReplica, Target: "*/1", Behavior: "all"}); err != nil {
					return err
				}
			}
			report, err := runEquivocation(ctx, cluster, options, env.stderr)
			if err != nil {
				return err
			}
			return errors.Join(env.printResult(report, report.writeText), report.checkTaint())
		}, demoLiar)
	}
	return command
}

func (o *equivocationOptions) validate() error {
	switch {
	case !slices.Contains([]string{"issuer", "intermediate"}, o.liar):
		return fmt.Errorf("--liar is %q, expected issuer or intermediate", o.liar)
	case !slices.Contains([]string{"fork", "double-spend", "header-fork"}, o.lie):
		return fmt.Errorf("--lie is %q, expected fork, double-spend or header-fork", o.lie)
	case o.descendantCount < 1 || o.descendantCount > demoMaxDescendants:
		return fmt.Errorf("--descendants is %d, expected 1 to %d", o.descendantCount, demoMaxDescendants)
	case o.ledgerCount < demoMinLedgerCount || o.ledgerCount > label.MaxLedgers:
		return fmt.Errorf("--ledgers is %d, expected %d to %d", o.ledgerCount, demoMinLedgerCount, label.MaxLedgers)
	case o.rate < 1:
		return fmt.Errorf("--rate is %d, expected at least 1", o.rate)
	case o.outage == "":
	case outageFaults[o.outage] == "":
		return fmt.Errorf("--outage is %q, expected partition or restart", o.outage)
	case o.ledgerCount == demoMinLedgerCount || o.descendantCount < o.ledgerCount:
		return fmt.Errorf("--ledgers is %d and --descendants is %d, but --outage needs over %d ledgers and a descendant per ledger",
			o.ledgerCount, o.descendantCount, demoMinLedgerCount)
	}
	return nil
}

func (r *equivocationReport) writeText(output io.Writer) {
	fmt.Fprintf(output, "%s\n\n%d of %d descendants showed the taint within %d ms.\n", r.Evidence, r.TaintedCount, r.DescendantCount, r.TaintLatencyMs)
	if outage := r.Outage; outage != nil {
		fmt.Fprintf(output, "That time excludes the %d at ledger %d, which showed it within %d ms of the end of its outage.\n",
			outage.TaintedCount, outage.Ledger, outage.TaintLatencyMs)
	}
	fmt.Fprintf(output, "%d of %d receipts that had passed through the liar and been endorsed are tainted.\n", r.FalselyTaintedCount, r.UnrelatedCount)
	fmt.Fprintf(output, "They made %d transfers meanwhile, with a p99 latency of %d ms.\n", r.TransferCount, r.TransferP99Ms)
	fmt.Fprintf(output, "%d of those ended after the lie began, with a p99 latency of %d ms.\n", r.IncidentTransferCount, r.IncidentTransferP99Ms)
}

func (r *equivocationReport) checkTaint() error {
	if r.TaintedCount != r.DescendantCount || r.FalselyTaintedCount > 0 {
		return fmt.Errorf("%d descendants and %d unrelated receipts are tainted, expected %d and 0", r.TaintedCount, r.FalselyTaintedCount, r.DescendantCount)
	}
	return nil
}
