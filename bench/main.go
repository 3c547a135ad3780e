// Command bench finds the highest transfer rate of Tessera and of a network of
// CometBFT ledgers, on the same cores and the same traces.
package main

import (
	"context"
	"encoding/json"
	"os"
	"os/signal"
	"runtime/debug"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"
)

// peerGCPercent trades the peer's memory for CPU time.
const peerGCPercent = 400

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newCompareCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func newCompareCommand() *cobra.Command {
	var c comparison
	command := &cobra.Command{
		Use:          "bench",
		Short:        "Find the highest rate at p99 <= 1 s of Tessera and of CometBFT",
		Args:         cobra.NoArgs,
		SilenceUsage: true,
		RunE: func(command *cobra.Command, _ []string) error {
			return c.compareSystems(command.Context(), command.OutOrStdout())
		},
	}
	flags := command.Flags()
	flags.IntVar(&c.workload.LedgerCount, "ledgers", 4, "number of ledgers, each of four nodes")
	flags.IntVar(&c.workload.ReceiptCount, "receipts", 1_000_000, "number of receipts")
	flags.IntVar(&c.workload.Seconds, "seconds", 20, "duration of each trial")
	flags.Uint64Var(&c.workload.Seed, "seed", 1, "seed of the traces")
	flags.StringToIntVar(&c.startRates, "start-rates", map[string]int{tesseraSystem: 16000, peerSystem: 4000},
		"first rate of each system's search; a system that is not listed is skipped")
	flags.IntSliceVar(&c.fixedRates, "rates", nil, "run one trial of both systems at each of these rates, instead of the search")
	flags.DurationVar(&c.trialTimeout, "timeout", 3*time.Minute, "time for a trial's set-up, backlog and final read, beyond --seconds")
	flags.StringSliceVar(&c.peerArguments, "peer-arguments", nil, "further arguments of 'bench cometbft'")
	flags.StringVar(&c.binaryPath, "binary", "", "tessera executable to measure (default: build the parent directory)")
	command.MarkFlagsMutuallyExclusive("rates", "start-rates")
	command.AddCommand(newPeerCommand())
	return command
}

func newPeerCommand() *cobra.Command {
	options := defaultPeerOptions
	command := &cobra.Command{
		Use:   peerSystem + " TRACE DIRECTORY",
		Short: "Replay one trace on CometBFT, with its data in a new DIRECTORY, and print a JSON report",
		Args:  cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			workload, err := loadPlan(arguments[0])
			if err != nil {
				return err
			}
			if workload.ledgerCount > maxSmallNetworkLedgers && !slices.ContainsFunc([]string{"commit-timeout", "gossip-sleep"}, command.Flags().Changed) {
				options.commitTimeout, options.gossipSleep = largeNetworkCommitTimeout, largeNetworkGossipSleep
			}
			debug.SetGCPercent(peerGCPercent)
			result, err := runPeer(command.Context(), workload, arguments[1], options)
			if err != nil {
				return err
			}
			return json.NewEncoder(command.OutOrStdout()).Encode(result)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.mempool, "mempool", options.mempool,
		"gossip (submit to one node), direct (to all four, without gossip) or none (the proposer reads the client's queue)")
	flags.DurationVar(&options.commitTimeout, "commit-timeout", options.commitTimeout, "consensus.timeout_commit")
	flags.DurationVar(&options.gossipSleep, "gossip-sleep", options.gossipSleep, "consensus.peer_gossip_sleep_duration")
	flags.DurationVar(&options.flushTimeout, "flush-timeout", options.flushTimeout, "p2p.flush_throttle_timeout")
	flags.BoolVar(&options.useTesseraVerifier, "tessera-verifier", false, "check owner signatures with Tessera's verifier instead of CometBFT's")
	return command
}
