package gateway

import (
	"bufio"
	"context"
	"io"
	"log/slog"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/timing"
)

const (
	// maxQueuedLogLines is a second at the peak. Further lines are dropped, so a stalled log stops no trade.
	maxQueuedLogLines = 1 << 15
	logBufferBytes    = 64 << 10
	logFlushInterval  = 100 * time.Millisecond
	logCloseTimeout   = time.Second
	loggedTextLength  = 16
)

// observedResponse collects what the log and the metrics record of a request.
type observedResponse struct {
	http.ResponseWriter
	logLine
}

// logLine omits the path, the query and the body: an order ID or a receipt ID in them gives access to its record.
type logLine struct {
	startedAt                                        time.Time
	duration                                         time.Duration
	status                                           int
	remote, method, route, token, keyHash, errorCode string
}

func (r *observedResponse) WriteHeader(status int) {
	r.status = status
	r.ResponseWriter.WriteHeader(status)
}

// Unwrap is for http.ResponseController.
func (r *observedResponse) Unwrap() http.ResponseWriter { return r.ResponseWriter }

func getLogLine(response http.ResponseWriter) *logLine { return &response.(*observedResponse).logLine }

type requestLog struct {
	metrics *metrics
	lines   chan *logLine
	done    chan struct{}
}

// startRequestLog writes one JSON line per request to output until ctx ends.
func startRequestLog(ctx context.Context, output io.Writer, metrics *metrics) *requestLog {
	log := &requestLog{metrics: metrics, lines: make(chan *logLine, maxQueuedLogLines), done: make(chan struct{})}
	go log.writeLines(ctx, output)
	return log
}

func (l *requestLog) observeRequest(next http.Handler, response http.ResponseWriter, request *http.Request) {
	l.metrics.requestsInProgress.Inc()
	defer l.metrics.requestsInProgress.Dec()
	observed := &observedResponse{response, logLine{startedAt: time.Now(), status: http.StatusOK, remote: request.RemoteAddr}}
	next.ServeHTTP(observed, request)
	line := observed.logLine
	line.duration, line.route = time.Since(line.startedAt), strings.TrimPrefix(request.Pattern, "GET ")
	line.method = strings.Clone(request.Method[:min(len(request.Method), loggedTextLength)])
	key := request.Header.Get("Idempotency-Key")
	if key != "" {
		line.keyHash = hashKey(parseKey(key))[:loggedTextLength]
	}
	l.metrics.requestSeconds.WithLabelValues(line.route, strconv.Itoa(line.status)).Observe(line.duration.Seconds())
	select {
	case l.lines <- &line:
	default:
		l.metrics.droppedLogLines.Inc()
	}
}

func (l *requestLog) writeLines(ctx context.Context, output io.Writer) {
	defer close(l.done)
	buffered := bufio.NewWriterSize(output, logBufferBytes)
	encoder := slog.NewJSONHandler(buffered, nil)
	for isActive := true; isActive; {
		isActive = timing.Sleep(ctx, logFlushInterval)
		for range len(l.lines) {
			line := <-l.lines
			record := slog.NewRecord(line.startedAt, slog.LevelInfo, "request", 0)
			record.AddAttrs(slog.String("remote", line.remote), slog.String("token_name", line.token), slog.String("method", line.method),
				slog.String("route", line.route), slog.Int("status", line.status), slog.String("error", line.errorCode),
				slog.Int64("duration_ms", line.duration.Milliseconds()), slog.String("key_hash", line.keyHash))
			_ = encoder.Handle(ctx, record) // Flush returns the same error.
		}
		err := buffered.Flush()
		if err != nil {
			l.metrics.droppedLogLines.Inc()
			buffered.Reset(output)
		}
	}
}

// waitUntilWritten returns soon after the log's context has ended, even if its output is stalled.
func (l *requestLog) waitUntilWritten() {
	select {
	case <-l.done:
	case <-time.After(logCloseTimeout):
	}
}
