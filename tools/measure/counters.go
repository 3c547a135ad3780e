package main

import (
	"context"
	"sync"

	"github.com/tevora-clearing/tessera/internal/benchmark/phases"
	"github.com/tevora-clearing/tessera/proof"
)

// scrapeBusiestLedger returns the Prometheus counters of each of its replicas.
func (n *network) scrapeBusiestLedger(ctx context.Context) (result [proof.ReplicaCount]phases.Counters) {
	var scraping sync.WaitGroup
	for index := range uint8(proof.ReplicaCount) {
		config, err := n.LoadConfig(proof.ReplicaID{Ledger: busiestLedger, Index: index})
		if err == nil {
			scraping.Go(func() { result[index] = phases.ScrapeCounters(ctx, config.MonitorAddress) })
		}
	}
	scraping.Wait()
	return result
}
