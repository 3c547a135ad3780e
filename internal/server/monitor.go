package server

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// blockedLoopTimeout is the time without a finished round after which a
	// replica is not ready.
	blockedLoopTimeout = 2 * time.Second
	monitorReadTimeout = 10 * time.Second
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
	if config.Profiling {
		routes.HandleFunc("GET /debug/pprof/", pprof.Index)
		routes.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
		routes.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	}
	monitor := &http.Server{Handler: routes, ReadHeaderTimeout: monitorReadTimeout, IdleTimeout: 2 * time.Minute}
	go func() { _ = monitor.Serve(listener) }() // It returns only once it is closed.
	return func() { _ = monitor.Close() }, nil
}

func (s *server) serveReadiness(response http.ResponseWriter, _ *http.Request) {
	if status := s.getStatus(); !status.Ready {
		http.Error(response, "not ready: "+status.Cause, http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(response, "ready")
}

func (s *server) serveStatus(response http.ResponseWriter, _ *http.Request) {
	response.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(response).Encode(s.getStatus()) // It fails only if the client has left.
}

// getStatus asks the replica through the event loop, so that a replica that is
// stuck in a disk write is not ready.
func (s *server) getStatus() replica.Status {
	statistics := s.loop.getStatistics()
	if statistics.roundCount == 0 {
		return replica.Status{Cause: "the replica is loading its snapshot and log"}
	}
	if statistics.roundAge < blockedLoopTimeout {
		result := make(chan replica.Status, 1)
		go s.loop.submit(func(receipt.Timestamp) { result <- s.machine.Status() })
		select {
		case status := <-result:
			return status
		case <-time.After(blockedLoopTimeout):
		}
	}
	return replica.Status{Cause: fmt.Sprintf("the event loop has been blocked for over %s, probably by a disk write", blockedLoopTimeout)}
}
