package gateway

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/health"
)

type metrics struct {
	registry                        *prometheus.Registry
	requestSeconds                  *prometheus.HistogramVec
	requestsInProgress              prometheus.Gauge
	outcomes, batchTrades           *prometheus.CounterVec
	unstoredProofs, droppedLogLines prometheus.Counter
}

func newMetrics(connection *client.Client) *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	health.RegisterMetrics(registry, connection)
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("tessera_gateway_", registry))
	return &metrics{
		registry: registry,
		requestSeconds: factory.NewHistogramVec(
			prometheus.HistogramOpts{Name: "request_duration_seconds", Help: "The duration of HTTP requests."}, []string{"route", "status"}),
		requestsInProgress: factory.NewGauge(prometheus.GaugeOpts{Name: "requests_in_progress", Help: "HTTP requests without a complete response."}),
		outcomes:           factory.NewCounterVec(prometheus.CounterOpts{Name: "outcomes_total", Help: "Submissions to the ledgers."}, []string{"outcome"}),
		batchTrades:        factory.NewCounterVec(prometheus.CounterOpts{Name: "batch_trades_total", Help: "Results of trades in batches."}, []string{"outcome"}),
		unstoredProofs:     factory.NewCounter(prometheus.CounterOpts{Name: "unstored_proofs_total", Help: "Orders whose proofs could not be kept."}),
		droppedLogLines:    factory.NewCounter(prometheus.CounterOpts{Name: "dropped_log_lines_total", Help: "Requests that the log was too slow for."}),
	}
}

// newMetricsHandler serves Prometheus metrics to the holder of any token.
func (g *gateway) newMetricsHandler() http.HandlerFunc {
	exporter := promhttp.HandlerFor(g.metrics.registry, promhttp.HandlerOpts{})
	return func(response http.ResponseWriter, request *http.Request) {
		_, err := g.authenticateRequest(request)
		if err != nil {
			writeError(response, err)
			return
		}
		exporter.ServeHTTP(response, request)
	}
}
