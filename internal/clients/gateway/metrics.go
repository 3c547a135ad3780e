package gateway

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/tevora-clearing/tessera/internal/clients/health"
)

// newMetricsHandler serves Prometheus metrics to the holder of any token.
func (g *gateway) newMetricsHandler() http.HandlerFunc {
	registry := prometheus.NewRegistry()
	health.RegisterMetrics(registry, g.client)
	metrics := promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
	return func(response http.ResponseWriter, request *http.Request) {
		if _, err := g.authenticateRequest(request); err != nil {
			writeError(response, err)
			return
		}
		metrics.ServeHTTP(response, request)
	}
}
