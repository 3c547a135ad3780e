package server

import (
	"net/http"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/singleflight"

	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
)

var wordBoundary = regexp.MustCompile(`([a-z])([A-Z])`)

// collector reads a server's counters at each scrape, so that metrics cost
// nothing between scrapes.
type collector struct {
	server                          *server
	dataDirectory, archiveDirectory string
	// archiveMeasurements keeps a stalled archive volume from blocking one thread per scrape.
	archiveMeasurements *singleflight.Group
}

func (s *server) newMetricsHandler(config Config) http.Handler {
	registry := prometheus.NewRegistry()
	labels := prometheus.Labels{"ledger": strconv.Itoa(config.Ledger), "replica": strconv.Itoa(config.Replica)}
	prometheus.WrapRegistererWith(labels, registry).MustRegister(
		collector{server: s, dataDirectory: config.DataDirectory, archiveDirectory: config.getArchiveDirectory(), archiveMeasurements: new(singleflight.Group)}, s.loop.roundSeconds)
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
}

// Describe sends nothing, which makes c an unchecked collector.
func (collector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c collector) Collect(metrics chan<- prometheus.Metric) {
	output := metricWriter(metrics)
	c.collectProcessMetrics(output)
	sample, isAnswered := c.server.sampleReplica()
	output.writeFlag("ready", "Whether the replica can take part in a commit.", sample.Ready)
	if !isAnswered {
		return
	}
	output.writeFlag("leader", "Whether the replica leads its view.", sample.Leader)
	output.writeFlag("storage_shedding", "Whether the replica sheds new orders for lack of storage.", sample.SheddingCause != "")
	output.writeFlag("memory_shortage", "Whether the replica has no memory for more receipts of some issuer.", !sample.LimitedIssuers.IsEmpty())
	output.writeFlag("recovering", "Whether the replica is recovering from a lost disk.", sample.Recovering)
	output.writeFlag("copying_history", "Whether the replica is copying missing history from its peers.", sample.CopyingHistory)
	output.writeFlag("indexing_history", "Whether history queries fail because the index is being rebuilt.", sample.isIndexIncomplete)
	output.writeGauge("missing_height", "The highest block that the archive lacks, or 0.", float64(sample.MissingHeight))
	output.write("build_info", "Always 1; the label is the binary's version.", prometheus.GaugeValue, 1, prometheus.Labels{"version": sample.BinaryVersion})
	output.writeGauge("rules_version", "The version of the execution rules in effect.", float64(sample.RulesVersion))
	output.writeGauge("supported_rules_version", "The highest rules version that the binary can execute.", float64(ledger.LatestRulesVersion))
	output.writeFlag("require_confirmed", "Whether the ledger's policy has require_confirmed.", sample.RequireConfirmed)
	output.writeGauge("view", "The consensus view.", float64(sample.View))
	output.writeGauge("height", "The height of the last committed block.", float64(sample.Height))
	output.writeGauge("snapshot_height", "The height of the latest snapshot.", float64(sample.SnapshotHeight))
	output.writeGauge("pending_requests", "Requests that wait for a block.", float64(sample.PendingRequests))
	output.writeGauge("pending_bytes", "Memory held by unanswered client entries.", float64(sample.PendingBytes))
	output.writeGauge("state_bytes", "Memory held by the replicated state.", float64(sample.StateBytes))
	output.writeGauge("archive_bytes", "Disk space of the log and archive.", float64(sample.archiveBytes))
	output.writeGauge("faulty_ledgers", "Ledgers that this ledger knows to be faulty.", float64(sample.FaultyLedgerCount))
	output.writeFields("records", "Records in the ledger's tables.", prometheus.GaugeValue, sample.Records)
	output.writeFields("replica_events_total", "Client and block activity.", prometheus.CounterValue, sample.Counters)
	output.writeFields("consensus_events_total", "Consensus activity.", prometheus.CounterValue, sample.Consensus)
	output.writeFields("channel_events_total", "Channel activity.", prometheus.CounterValue, sample.Channel)
	for reason, count := range sample.SuspicionCounts {
		output.write("leader_suspicions_total", "Suspicions of the leader, by reason.", prometheus.CounterValue, float64(count), prometheus.Labels{"kind": reason})
	}
	for _, backlog := range sample.Channels {
		peer := prometheus.Labels{"peer": strconv.Itoa(int(backlog.Peer))}
		output.write("channel_backlog_bytes", "Bytes that a peer ledger has not acknowledged.", prometheus.GaugeValue, float64(backlog.Bytes), peer)
		output.write("channel_stalled_seconds", "Time since a channel's backlog last shrank.", prometheus.GaugeValue, backlog.StalledSeconds, peer)
	}
}

// collectProcessMetrics writes what is known even while the event loop is blocked.
func (c collector) collectProcessMetrics(output metricWriter) {
	s := c.server
	loop, traffic := s.loop.getStatistics(), &s.transport.Counters
	output.write("loop_rounds_total", "Rounds of the event loop.", prometheus.CounterValue, float64(loop.roundCount), nil)
	output.write("loop_busy_seconds_total", "Time in the event loop, disk syncs included.", prometheus.CounterValue, loop.busyTime.Seconds(), nil)
	for stage := range eventloop.StageCount {
		output.write("stage_busy_seconds_total", "Time that a stage has worked on large blocks beside the event loop.", prometheus.CounterValue,
			time.Duration(s.stageNanoseconds[stage].Load()).Seconds(), prometheus.Labels{"kind": stage.String()})
	}
	syncCount, syncTime := s.disk.getTotals()
	output.write("disk_syncs_total", "File syncs in the data directory.", prometheus.CounterValue, float64(syncCount), nil)
	output.write("disk_sync_seconds_total", "Time in file syncs in the data directory.", prometheus.CounterValue, syncTime.Seconds(), nil)
	output.writeGauge("client_streams", "Open client streams.", float64(s.streams.countStreams()))
	output.writeGauge("manifest_version", "The version of the latest known manifest.", float64(s.identity.Keyring.Manifest().Version))
	for kind, counter := range map[string]*atomic.Uint64{
		"sent_frames": &traffic.SentFrames, "sent_bytes": &traffic.SentBytes, "received_frames": &traffic.ReceivedFrames,
		"received_bytes": &traffic.ReceivedBytes, "dropped_frames": &traffic.DroppedFrames, "failed_handshakes": &traffic.FailedHandshakes,
	} {
		output.write("transport_events_total", "Traffic between replicas.", prometheus.CounterValue, float64(counter.Load()), prometheus.Labels{"kind": kind})
	}
	for role, client := range s.streams.findEarliestExpiries() {
		output.write("client_certificate_expiry_timestamp_seconds", "The earliest expiry among the connected clients of a role.",
			prometheus.GaugeValue, float64(client.Expiry.Unix()), prometheus.Labels{"role": string(role), "client_key": client.PublicKey.String()})
	}
	freeBytes, _, err := measureDiskSpace(c.dataDirectory)
	if err == nil {
		output.writeGauge("disk_free_bytes", "Free space for the data directory.", float64(freeBytes))
	}
	c.writeBucketStatus(output)
	c.writeArchiveSpace(output)
}

type metricWriter chan<- prometheus.Metric

func (w metricWriter) write(name, help string, valueType prometheus.ValueType, value float64, labels prometheus.Labels) {
	w <- prometheus.MustNewConstMetric(prometheus.NewDesc("tessera_"+name, help, nil, labels), valueType, value)
}

func (w metricWriter) writeGauge(name, help string, value float64) {
	w.write(name, help, prometheus.GaugeValue, value, nil)
}

func (w metricWriter) writeFlag(name, help string, isSet bool) {
	value := 0.0
	if isSet {
		value = 1
	}
	w.writeGauge(name, help, value)
}

// writeFields writes each numeric field of a struct, with its name in snake
// case as the label "kind".
func (w metricWriter) writeFields(name, help string, valueType prometheus.ValueType, fields any) {
	for _, field := range reflect.VisibleFields(reflect.TypeOf(fields)) {
		value := reflect.ValueOf(fields).FieldByIndex(field.Index)
		if floatType := reflect.TypeFor[float64](); value.CanConvert(floatType) {
			kind := strings.ToLower(wordBoundary.ReplaceAllString(field.Name, "${1}_${2}"))
			w.write(name, help, valueType, value.Convert(floatType).Float(), prometheus.Labels{"kind": kind})
		}
	}
}
