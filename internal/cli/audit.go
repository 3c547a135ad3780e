package cli

import (
	"cmp"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/internal/clients/auditor"
	"github.com/tevora-clearing/tessera/internal/clients/health"
	"github.com/tevora-clearing/tessera/internal/common/connlimit"
	"github.com/tevora-clearing/tessera/proof"
)

// maxMetricsConnections bounds the metrics port. A further connection closes an earlier one.
const maxMetricsConnections = 128

func init() { registerCommand(newAuditCommand) }

func newAuditCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "audit",
		Short: "Follow all ledgers and submit evidence of double spends",
		Long: "Follows the statements that every ledger receives, and submits evidence when one ledger contradicts itself.\n" +
			"It needs an auditor certificate and runs until it is stopped.",
		Args: cobra.NoArgs,
	}
	options, flags := auditor.DefaultOptions(), command.Flags()
	flags.Uint8Var(&options.FirstReplica, "first-replica", 0, "first of the two replicas of each ledger to follow")
	flags.Uint64Var(&options.HistoryBlocks, "history-blocks", options.HistoryBlocks, "most earlier blocks of each ledger to check")
	flags.Lookup("history-blocks").DefValue = "all"
	flags.IntVar(&options.MaxReceipts, "max-receipts", options.MaxReceipts, "receipts whose exports are remembered")
	flags.StringVar(&options.StateDirectory, "state-dir", "", "`directory` of this auditor's checkpoint (default: audit/FIRST_REPLICA in the profile)")
	metricsAddress := flags.String("metrics-address", "", "serve Prometheus metrics at `HOST:PORT`/metrics")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if options.FirstReplica >= proof.ReplicaCount || options.MaxReceipts < 2 {
			return newUsageError("--first-replica is %d and --max-receipts is %d, expected less than %d and at least 2",
				options.FirstReplica, options.MaxReceipts, proof.ReplicaCount)
		}
		env.startServiceLog()
		prepareServiceHeap()
		s, err := env.openSession()
		if err != nil {
			return err
		}
		defer s.Close()
		options.StateDirectory = cmp.Or(options.StateDirectory, filepath.Join(s.profile.Directory, "audit", fmt.Sprint(options.FirstReplica)))
		registry := prometheus.NewRegistry()
		health.RegisterMetrics(registry, s.client)
		if *metricsAddress != "" {
			listener, err := net.Listen("tcp", *metricsAddress)
			if err != nil {
				return fmt.Errorf("--metrics-address: %w", err)
			}
			server := &http.Server{Handler: promhttp.HandlerFor(registry, promhttp.HandlerOpts{}), ReadHeaderTimeout: 5 * time.Second}
			server.ConnState = connlimit.NewPool(maxMetricsConnections).TrackHTTPState
			defer func() { _ = server.Close() }()
			go func() { _ = server.Serve(listener) }()
		}
		return auditor.Run(command.Context(), s.client, options, slog.New(slog.NewJSONHandler(env.stderr, nil)), registry)
	}
	return command
}
