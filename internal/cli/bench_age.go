package cli

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/benchmark/aging"
	"github.com/tevora-clearing/tessera/internal/benchmark/driver"
)

const agingProgressInterval = 5 * time.Second

func newBenchAgeCommand(env *environment) *cobra.Command {
	var ledgerName string
	var count int64
	command := &cobra.Command{
		Use:   "age",
		Short: "Make one ledger of a test network consume many receipt IDs",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if count < 1 {
				return newUsageError("--consumed-ids is %d, expected at least 1", count)
			}
			return env.ageLedger(command.Context(), ledgerName, count)
		},
	}
	command.Flags().StringVar(&ledgerName, "ledger", "0", "the ledger to age; 0 is the busiest in the standard workload")
	command.Flags().Int64Var(&count, "consumed-ids", 30_000_000, "number of IDs to consume")
	return command
}

func (env *environment) ageLedger(ctx context.Context, ledgerName string, count int64) error {
	s, err := env.openTestSession(ctx, func(*client.Config) {})
	if err != nil {
		return err
	}
	defer s.Close()
	ledger, err := s.parseLedger(ledgerName)
	if err != nil {
		return err
	}
	var consumedCount atomic.Int64
	start, finished := time.Now(), make(chan error, 1)
	go func() {
		finished <- aging.ConsumeIDs(ctx, driver.New(s.client, s.profile.Directory), ledger, count, &consumedCount)
	}()
	for {
		select {
		case <-time.After(agingProgressInterval):
			fmt.Fprintf(env.stderr, "age: %d of %d IDs consumed\n", consumedCount.Load(), count)
		case err := <-finished:
			if err != nil {
				return fmt.Errorf("after %d consumed IDs: %w", consumedCount.Load(), err)
			}
			elapsed := time.Since(start).Seconds()
			return env.printResult(map[string]any{"ledger": ledger, "consumed_ids": consumedCount.Load(), "elapsed_seconds": elapsed}, func(output io.Writer) {
				fmt.Fprintf(output, "Ledger %d consumed %d IDs in %.1f s.\n", ledger, consumedCount.Load(), elapsed)
			})
		}
	}
}
