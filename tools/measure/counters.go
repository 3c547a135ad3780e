package main

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/tevora-clearing/tessera/internal/benchmark/phases"
	"github.com/tevora-clearing/tessera/proof"
)

// scrapeTimeout keeps a blocked replica from delaying the next sample.
const scrapeTimeout = time.Second

// scrapeBusiestLedger returns the Prometheus counters of each of its replicas.
func (n *network) scrapeBusiestLedger(ctx context.Context) (result [proof.ReplicaCount]phases.Counters) {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	var scraping sync.WaitGroup
	for index := range uint8(proof.ReplicaCount) {
		config, err := n.LoadConfig(proof.ReplicaID{Ledger: busiestLedger, Index: index})
		if err == nil {
			scraping.Go(func() { result[index] = scrapeCounters(ctx, config.MonitorAddress) })
		}
	}
	scraping.Wait()
	return result
}

// scrapeCounters names a counter by its label "kind", if it has one. It returns nil if the replica does not answer.
func scrapeCounters(ctx context.Context, monitorAddress string) phases.Counters {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+monitorAddress+"/metrics", nil)
	if err != nil {
		return nil
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.LegacyValidation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil {
		return nil
	}
	result := phases.Counters{}
	for name, family := range families {
		for _, metric := range family.GetMetric() {
			for _, pair := range metric.GetLabel() {
				if pair.GetName() == "kind" {
					name = pair.GetValue()
				}
			}
			result[name] += metric.GetCounter().GetValue()
		}
	}
	return result
}
