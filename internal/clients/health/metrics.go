package health

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/buildinfo"
)

// RegisterMetrics adds the metrics that every long-running client exports.
func RegisterMetrics(registry prometheus.Registerer, connection *client.Client) {
	factory := promauto.With(registry)
	factory.NewGauge(prometheus.GaugeOpts{
		Name: "tessera_build_info", Help: "Always 1; the label is the binary's version.", ConstLabels: prometheus.Labels{"version": buildinfo.GetVersion()},
	}).Set(1)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tessera_certificate_expiry_timestamp_seconds", Help: "When the client certificate of this process expires.",
	}, func() float64 { return float64(connection.CertificateExpiry().Unix()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tessera_manifest_version", Help: "The version of the latest known manifest.",
	}, func() float64 { return float64(connection.Manifest().Version) })
}
