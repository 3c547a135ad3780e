package main

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/internal/benchmark/phases"
	"github.com/tevora-clearing/tessera/internal/testkit/chaos"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

const maxScrapeDelay = time.Second

// windowCounters are the kinds of the replicas' event metrics that only a deep window, its view changes and partitioned blocks raise.
var windowCounters = []string{"blocks_executed_ahead", "deep_locks", "chains_reproposed", "blocks_reverted", "inputs_partitioned", "inputs_discarded"}

// counterTotals adds up the counters of all replicas. It misses what a process counts after its last scrape.
type counterTotals struct {
	mutex  sync.Mutex
	totals phases.Counters
}

func (t *counterTotals) startScraping(ctx context.Context, loops *loopGroup, cluster *chaos.Cluster) error {
	t.totals = phases.Counters{}
	for ledger := range label.NewRangeSet(len(cluster.Manifest.Ledgers)).All() {
		for index := range uint8(proof.ReplicaCount) {
			config, err := cluster.LoadConfig(proof.ReplicaID{Ledger: ledger, Index: index})
			if err != nil {
				return err
			}
			previous := phases.Counters{}
			loops.startLoop(maxScrapeDelay, func() error {
				t.addIncreases(previous, phases.ScrapeCounters(ctx, config.MonitorAddress))
				return nil
			})
		}
	}
	return nil
}

// addIncreases updates previous. A counter that has decreased belongs to a new process.
func (t *counterTotals) addIncreases(previous, current phases.Counters) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for name, value := range current {
		if value < previous[name] {
			previous[name] = 0
		}
		t.totals[name], previous[name] = t.totals[name]+value-previous[name], value
	}
}

// reportWindowCounters prints them. With isRequired, it returns an error for each that is 0.
func (t *counterTotals) reportWindowCounters(isRequired bool) (err error) {
	for _, name := range windowCounters {
		fmt.Printf("%10.0f %s\n", t.totals[name], name)
		if isRequired && t.totals[name] == 0 {
			err = errors.Join(err, fmt.Errorf("no replica has counted %s, which -require-window needs", name))
		}
	}
	return err
}
