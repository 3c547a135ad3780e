package phases

import (
	"context"
	"net/http"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

// scrapeTimeout keeps a blocked replica from delaying the next sample.
const scrapeTimeout = time.Second

// ScrapeCounters names a counter by its label "kind", if it has one. It returns nil if the replica does not answer.
func ScrapeCounters(ctx context.Context, monitorAddress string) Counters {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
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
	result := Counters{}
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
