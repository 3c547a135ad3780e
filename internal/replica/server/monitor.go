package server

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/connlimit"
	"github.com/tevora-clearing/tessera/internal/replica"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
)

const (
	// blockedLoopTimeout is the time without a finished round after which a
	// replica is not ready.
	blockedLoopTimeout = 2 * time.Second
	monitorReadTimeout = 10 * time.Second
	// maxMonitorConnections bounds the monitoring port. A further connection closes an earlier one.
	maxMonitorConnections = 128
	maxMonitorHeaderBytes = 16 << 10
)

// startMonitor serves the monitoring endpoints, if config has an address for them.
func (s *server) startMonitor(config Config) (closeMonitor func(), err error) {
	if config.MonitorAddress == "" {
		return func() {}, nil
	}
	listener, err := net.Listen("tcp", config.MonitorAddress)
	if err != nil {
		return nil, fmt.Errorf("monitor_address: %w", err)
	}
	routes := http.NewServeMux()
	routes.HandleFunc("GET /ready", s.serveReadiness)
	routes.HandleFunc("GET /status", s.serveStatus)
	routes.Handle("GET /metrics", s.newMetricsHandler(config))
	if config.Profiling {
		routes.HandleFunc("GET /debug/pprof/", pprof.Index)
		routes.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
		routes.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
		routes.HandleFunc("GET /debug/phases", s.servePhases)
	}
	monitor := &http.Server{
		Handler: routes, ReadHeaderTimeout: monitorReadTimeout, IdleTimeout: 2 * time.Minute,
		MaxHeaderBytes: maxMonitorHeaderBytes, ConnState: connlimit.NewPool(maxMonitorConnections).TrackHTTPState,
	}
	go func() { _ = monitor.Serve(listener) }() // It returns only once it is closed.
	return func() { _ = monitor.Close() }, nil
}

// serveReadiness tells an operator when to go on to the next replica, so it also waits for the history.
func (s *server) serveReadiness(response http.ResponseWriter, _ *http.Request) {
	status, _ := s.sampleReplica()
	if s.bucket != nil && status.CopyingHistory {
		status.bucketErr = s.bucket.GetStatus().Err
	}
	writeReadiness(response, &status)
}

func writeReadiness(response http.ResponseWriter, status *replicaSample) {
	switch {
	case !status.Ready:
		http.Error(response, "not ready: "+status.Cause, http.StatusServiceUnavailable)
	case status.CopyingHistory && status.bucketErr != nil:
		http.Error(response, fmt.Sprintf("not ready: the history up to block %d waits for archive_url; see the log", status.MissingHeight), http.StatusServiceUnavailable)
	case status.CopyingHistory:
		http.Error(response, fmt.Sprintf("not ready: copying the history up to block %d", status.MissingHeight), http.StatusServiceUnavailable)
	case status.isIndexIncomplete:
		http.Error(response, "not ready: rebuilding the index of the history", http.StatusServiceUnavailable)
	default:
		fmt.Fprintln(response, "ready")
	}
}

func (s *server) serveStatus(response http.ResponseWriter, _ *http.Request) {
	response.Header().Set("Content-Type", "application/json")
	sample, _ := s.sampleReplica()
	_ = json.NewEncoder(response).Encode(sample.Status) // It fails only if the client has left.
}

type replicaSample struct {
	replica.Status
	replica.Statistics
	archiveBytes      int64
	isIndexIncomplete bool
	bucketErr         error
}

// sampleReplica asks the replica through the event loop, so that a replica that
// is stuck in a disk write is not ready. Without an answer, only Cause is set.
func (s *server) sampleReplica() (sample replicaSample, isAnswered bool) {
	loop := s.loop.getStatistics()
	if loop.roundCount == 0 {
		sample.Cause = "the replica is loading its snapshot and log"
		return sample, false
	}
	if loop.roundAge < blockedLoopTimeout {
		result := make(chan replicaSample, 1)
		s.loop.submit(func(clock.Reading) {
			result <- replicaSample{s.machine.Status(), s.machine.Statistics(), s.store.ArchiveBytes(), s.store.IsIndexIncomplete(), nil}
		})
		select {
		case sample = <-result:
			return sample, true
		case <-time.After(blockedLoopTimeout):
		}
	}
	sample.Cause = fmt.Sprintf("the event loop has been blocked for over %s, probably by a disk write", blockedLoopTimeout)
	return sample, false
}
